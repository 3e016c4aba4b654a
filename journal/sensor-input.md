# One path for sensor input

## The problem

25 known issues came from two assumptions: that a stream reveals its clock, scan period and
navigation mode, and that one node is one sensor. Their fixes had spread. The reuse of a number was
gated in three crates, time stamps were judged in six files, and a feed had a private associator of
370 lines that dropped tracks without a trace. Trials as a user added more: one wrong GNSS fix
duplicated every target, an AIS fix that was tagged an hour old was fresh, and nothing decoded distress.

## The design

A decoder emits `Message`s and knows no clock, table or own position. `clock/` measures one lag for
any stamp on any time base. `tracks/` is the only place that decides whether a number still names its
target, from one of four kinds of evidence. The simulator passes its lists through the same code.

A list used to end a source only by omitting its number once. It now states a generation, and the
numbers that it holds without an observation.

| property | was | is |
|---|---|---|
| time base | inferred | `utc`, `gps` or `node` date exactly. Undeclared, both readings lie within the stated error |
| scan period | the longer of declared and measured, stored across restarts | declared; a longer one raises `slow_scan` and delays only the irreversible timeout |
| primary radar | inferred | declared, or stated by a record |
| manual position | five rules on rates and contradictions | a setting, and one test against the last measured fix |
| domain | speeds and a filter with three counters | a height, a flag or the sensor's domains; else unknown |

The latency is still measured when it is undeclared. Without that, a released configuration with a
latency of two scans would have only stale tracks.

## Several senders

| option | result |
|---|---|
| A sensor index in every source | Not built. Report keys, labels, the combiner, bias and the checker all assume one source of a radar in a track |
| One `Radar` role for each sender inside a node | Not built. Resend requests, replies and detours address a radar as a node |
| Require `sender`, and one process for each | Released configurations would lose a radar |
| A second `Node` in the daemon, whose only neighbour is the first (chosen) | 85 lines, and no change to fusion or to any message |

With two TTM senders of 6 ships, 4 of them shared, the picture had 6 tracks through a restart, a lost
root and a stopped sender. A sender that appears later enters the picture after about 4 s, which its
node needs to find a route.

The costs:

- The old gate joined ships up to 355 m apart in range, whether they were one or two. The root merge
  lists two ships at 350 m as two, and joins a range bias of 250 m but not of 300 m: its bias model
  has no range term.
- **Wrong guess:** that the root merge would keep a ship apart from a drone 200 m away. With its
  priors for new radars that is 2.5 sigma, and the ship was missing in 25 of 25 pictures. Removing
  the outlier term changed nothing. A slow surface source now never joins an air source of its site.
- The sensors share their navigation errors. As two witnesses, they moved a healthy radar by 3 km to
  their own wrong position, and restored their error after its repair. Radars within 400 m of each
  other now count as one witness. Their common clock still has one vote for each.

## Whole lists in the simulator

The simulator had never run the daemon's 2 km gate. With it, a heading step of 90° ended every distant
source, and two misalignment tests failed. The daemon had always done that. Several jumps that keep
their ranges now continue their sources.

Moving the list's age out of the node also moved the moment at which a suspension is noticed, from
its detection to the next list. That list was punctual and was dropped, which failed
`suspended_radars_repeat_no_reports`. The feed now reads its clocks when a suspension is detected.

The table takes 9 µs for a list of 170 tracks and 0.65 ms for 8,000, in the development profile.

## A wrong fix

A second fix is not enough to confirm a step: RMC, GGA and GLL of one epoch all carry the error. A
step is ignored at first, makes the value unknown when it is repeated 0.5 s later, and is accepted
after 2.5 s. Targets are then stale, and not misplaced, in both worlds. Headings and velocities take
the same filter, since one wrong heading duplicates every target with a relative bearing.

## Late transponder messages

An AIS tag is UTC. BaseStation lines have local time without a zone, so a lag can be a delay, a zone or
a wrong clock.

| lag | reading | wrong if |
|---|---|---|
| up to 61 minutes | a delay | the zone is UTC−1, or the clock is behind. Tracks are then stale |
| a whole hour plus up to 5 minutes | a zone and a delay | the first lines are hours old. `clock = "utc"` decides |
| any other | a wrong clock; only growth of the lag is a delay | the same |

Zones in steps of 30 minutes took one wrong clock in six for a delay, and whole hours take one in twelve.

A line takes 2 µs to decode. The rate limit therefore applies after decoding, where it can spare
distress signals, and only a flood of four times that rate is dropped unread.

A beacon transmits before its first fix. Drawing it at the receiver would be a false position, so it
raises an alarm in `status` and has no track.

## TCP

One unanswered keepalive probe closed a connection, so that no retransmitted line could pass as
fresh. Two probes survive an isolated loss, and admit lines of up to 3 s. Reading `TCP_INFO` to keep the
connection through an outage was rejected: the next burst must be discarded either way.

## The limits for own ship

| input | use |
|---|---|
| a position, velocity or heading that no motion explains | ignored. If it is repeated the value is unknown, and after 2.5 s it is accepted |
| a fix that has been repeated unchanged for 1.5 s | ignored, unless its sender has never stated a motion or another time stamp, as on a fixed site |
| a fix that is over three scans plus `latency_s` old | ignored with `clock` `utc` or `gps`, or if its sender has fallen over 5 s behind while the targets have not. Otherwise a clock may be wrong: it is dated by its arrival, and a delay of up to 10 minutes widens `accuracy_m` |
| a manual position (mode M, or GGA quality 7), as a `fallback` | used without a measured one, unless the last speed exceeds 1 m/s, or the last fix since its entry is over 100 m away. A water log counts, so a vessel that is moored in a current needs the set and drift in OSD, or `always` |
| a manual speed | used if it is within 0.5 m/s of what the measured positions show |

A line after such an outage was still dated by its arrival. The node now reads `TCP_INFO` when a probe's answer is due: a silence of
over 1.2 s plus the round trip is an outage, and what arrives next may date from its start. An outage of under 1 s between two probes
shows nothing, and Linux then retransmits within 1.4 s.

## Guesses that passed as facts

In each case two situations give the same input. Only the kept options were built.

| input | rejected | kept |
|---|---|---|
| A stamp that fits the network time, on a node whose clock is up to 15 s ahead; a line after a TCP outage | The middle of both times: the age would be too low by half. `SourceState::Undated`: it applies only to stale data. | The state is taken back to the earliest time, as a coasting one is, and the measured latency rises to match. The position is exact if the data was current, the age is an upper bound, and the track stays fresh. |
| The same, up to 10 minutes ahead | The earliest time: fusion predicts over 33 s at most, so a wrong node clock would make every track stale. | The warning `clock_in_doubt` in `radars`. |
| BaseStation lines that are over 61 minutes behind from the first | Refusing them: that is every receiver on local time in the Americas. `is_inoperative`: such a fix moves no track. | One more flag of the fix, which gives `observation_age_s: null`. |
| The first fix or heading after a start | A wide `accuracy_m`: a wrong fix has no bound. | The node reports only the track numbers, as before its first fix, until two successive values agree. That costs one interval between fixes. After a disagreement the positions so far are discarded, and the numbers kept. |
| A number that continues beside its prediction after lost input | A new generation from a smaller distance on: the root merge resumes a lone track anyway. A new ID with `possibly`: every manoeuvre in an outage would lose a mark. | The warning `number_in_doubt` for 60 s, beyond twice the RMS error. It names the radar and not the track. Within that error, the sensor's own tracker could not tell either. |
| A slow aircraft at a surface track of its site | A hint from the associator: it never scores this pair. | A pass in the idle half, only where a radar does not watch the air. |
| A sender that starts as another stops | Handing over the sensor at once: a failed radar would be hidden by a new one. | No change. Each radar ID claims only its own coverage, which is true of a standby and of two sensors. |
