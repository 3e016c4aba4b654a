# The decision model of the association, and its floor

## The problem

One score and one solver had replaced the association rules, but the score was untuned. Its first
draft had Student-t tails with 14 degrees of freedom, then 26. `small` held on 157 and 158 of 160
seeds with those, and the failures were clutter 9 to 12 m/s from a track with a vacancy. Those
figures predate the fix of a gater bug: a NaN when the query's own cell was empty hid all candidates.
With that fixed, `harbour-restarts` held on 0 of 24 seeds and `arctic-slow-scans` on 1 of 24, and
eight tests of clutter and crowds failed.

Counts below leave out `balance`, `ghost`, `false_coverage`, `wrong_observation_age` and
`ended_source_listed`, which the association does not decide. The Solent replay is 300 cycles from
second 600 of the AIS recording, with 24 boats as radars in 27 × 22 km. A count such as 8/16 is
seeds that held.

## The floor

`--central` gives one root merge every local track singly in every cycle, with the true biases and
error scales. It uses the same score, so it separates the network and the bias estimates from the
model and the sensors. It is no bound for every possible model. Its first version dropped the
evidence of a source on confirming it, and was less pure than the network (`small`: 0.0057 against
0.0046). It now confirms nothing. With the draft it held on 0/24 of `harbour-restarts` and 1/24 of
`arctic-slow-scans`, like the network, which showed that the model was at fault.

## Wrong assumptions of the draft

| assumption | what it did | now |
|---|---|---|
| 5% of all ships are long | clutter 200 to 500 m away was a hull's end | the share is learned from confirmed sources |
| Clutter moves as targets do, at any age | slow clutter was 8 to 20 times too rare, and two false tracks were a new target | its speeds and ages are learned |
| A radar's misses count 10 nats at most | a pair that 15 radars miss was a target | 16 nats |
| A radar that lacks a track is equally likely to get it at any time | clutter filled any vacancy | a restart, an acquisition and an overlap have their own odds |
| A target beyond the range costs twice the detection odds at most | clutter joined targets just out of range | a Gaussian limit, unless the plot itself is beyond it |
| A false merge and a duplicate cost the same | a merge of one cycle already moves an ID | a young source needs 5 nats, and clutter counts 1 nat more |
| Turns are standard-rate | 20°/s in a break lost the ID | a tenth of the manoeuvres are sharp turns |
| A head finds every wrong binding | a hull or a learned error scale hid two swapped sources 170 m apart | a higher margin between targets that move together, and a later retest |
| An ID goes to the group with most of its sources | an exchange among three tracks ended an ID | an assignment of IDs to groups |

## Steps

Seeds from 100000. Each row includes those above it, unless it is marked as a trial. Most changes
were measured in groups, so their single gains are unknown.

| step | harbour: held; missing, duplicates | arctic | other |
|---|---|---|---|
| Draft (24 seeds) | 0/24; 278, 188 | 1/24 | Solent 40/48 |
| Learned clutter and hulls, vacancies, range, sharp turns | 0/16; 56, 310 | 8/16 | |
| Trial: 80 degrees of freedom | 0/16; 51, 2,316 | 8/16 | `small` with field sensors: 50 duplicates against 24 |
| Trial: misses up to 24 nats, and clutter 1 to 3 nats higher | 0/16; 34, 41,620 | 3/16 | |
| Fragments, cost of overlaps, a threshold for young sources, clutter 1.5 nats higher, 60 degrees | 2/16; 19, 92 | 11/16 | field sensors: 35 duplicates |
| Trial: clutter 3 nats higher | 0/16; 33, 1,555 | 10/16 | |
| Back to 26 degrees | 2/16; 18, 73 | 11/16 | field sensors: 5 duplicates |
| Retests, assignment of IDs, a larger share of misses | 4/16; 36, 573 | 11/16 | floor of harbour 0/8, Solent 16/16 |
| Sources of a new target do not wait, clutter 1 nat higher | 2/16; 24, 20 | 11/16 | floor of harbour 4/8 |

## What failed

- **Lighter tails.** I expected Gaussian tails to refuse more clutter. They gained nothing there and
  made duplicates among field sensors. The hull term had admitted that clutter.
- **More evidence from misses.** After all radars reboot, every target is 15 single sources, and each
  pair of them looks missed by 13 radars. No group formed, and the singles were learned as clutter.
  Two fitting single sources now lift the doubt, and the sources of a new target do not wait.
- **The cost of an early merge as a higher clutter density.** It also favoured older clutter over a
  true restart that competed with it. It is now a threshold and leaves the scores alone.
- **That threshold for resumptions.** Seven IDs of one test were lost before it lapsed.
- **Clutter is never resumed.** A radar that reboots restarts its own clutter, which must keep its ID.
- **Ended tracks as movable elements.** They merged into neighbours whose sources were all tentative.
- **Ages compared bin by bin.** After a restart all targets are young, so an old track looked like
  clutter. An age is now compared with the targets that are no older.
- **A limit on tentative sources** of 5% of the tracks, and at least 24. It lowered the root input of
  the first 20 cycles of `clumped` from 1.34 to 1.14 a track (1.09 with no tentative source). On 4
  Solent seeds it raised `impure_share` from 0.175 to 0.274 and made 3 duplicates (598 with none).
  It is not in the code.

## Two tests that asked too much

- `boats_that_start_within_their_errors_are_unmixed_without_a_new_id` drew boats that were 10 and 29 m
  apart at its end, with errors of 15 to 25 m. It now draws boats that end over 60 m apart. The seed
  with a real fault, two swapped sources 170 m apart, is still among them.
- `clutter_of_two_radars_stays_apart_where_a_third_sees_nothing` had no other target, so nothing showed
  that the third radar detects anything. 16 of 20 pairs merged. It now has 30 buoys, and the same limit.

## Speed

`reference`, dev profile with assertions, on one 8-core virtual machine for each column. The draft took
2 to 4 s for the first close and about 80 ms after each picture, on a loaded host, so the comparison
is rough.

| work | 1 thread | 8 threads (two machines) |
|---|---|---|
| First close, 85,000 single sources | 2.4 s | 1.5 s |
| After each of the next three pictures, 42,000 tentative sources | 0.65 to 1.4 s | 0.4 to 1.0 s |
| Association in a steady close, 500 new sources | 7 to 9 ms | 8 to 12 ms |
| After a steady picture, 1,300 rows | 36 to 40 ms | 34 to 42 ms |

The changes were a bit mask for shared radars, a fusion without the search for the hull's centre,
loading only the six nearest tracks of each row, and scoring the rows of one radar in parallel. One
query for all agreeing sources of a track came later and was not timed. The corridor is one connected
component, so components would not run in parallel. The profile is flat: hash lookups of bindings,
copies of small vectors, and first touches of memory. Building the problem and applying it are serial,
and take 0.5 to 0.85 s of the first close. Half of the steady work after a picture is the survey.

## Result

Fresh seeds from 500000, after the last change of the model. Ambiguous cases are per million checks.
A seed counts as held here if it has no violation of the kinds that association causes.

| scenario | network: held | ambiguous | `impure_share` | floor: held | ambiguous | `impure_share` |
|---|---|---|---|---|---|---|
| `small` | 198/200 | 14 | 0.0031 | 24/24 | 9 | 0.0026 |
| Solent | 189/200 | 67 | 0.173 | 45/48 | 50 | 0.170 |
| `air-formations` | 23/24 | 3 | 0.034 | 24/24 | 0 | 0.016 |
| `arctic-slow-scans` | 26/48 | 11 | 0.0001 | 35/48 | 6 | 0.0000 |
| `harbour-restarts` | 5/24 | 113 | 0.023 | 13/24 | 30 | 0.015 |
| `small`, `detection_share` 0.9 | 11/20 | 44 | 0.0054 | 17/20 | 33 | 0.0036 |
| `small`, `detection_share` 0.8 | 1/20 | 188 | 0.0084 | 5/20 | 85 | 0.0043 |
| `small`, clutter of up to 60 s and 15 m/s | 20/20 | 11 | 0.0033 | not run | | |
| `small`, breaks of up to 10 s | 20/20 | 11 | 0.0034 | not run | | |

Seven other scenarios of the audit held on 16 of 16 seeds each, and `reference-faults` was not run.
Shortened runs held on 2/2 seeds of `reference` (40 s), 2/2 of `surge` (60 s) and 3/4 of `biased`
(40 s). The fault search held on 282 of seeds 1 to 300, against 274 with the draft, but other changes
lie between the two. The root input of `reference` was 1.13 a track in cycles 10 to 26, before the
retests were added.

What remains:

- Clutter within 2 to 4 sigma of a target whose track has just broken, or that is at the edge of a
  range. Errors that are correlated over 5 to 20 s give little more than one sample before it is due.
- With missed targets, a lane that two or three radars cover has pairs of targets that no radar holds
  together. The floor merges them too, but has a ninth to a fifth of the missing cases.
- Six of the eleven Solent failures are `accuracy_optimistic`, among moored boats whose sources mix.
- An old single-sensor track can merge on weak evidence, since it is neither clutter nor a likely
  target. In `biased` (seed 500000) one joined an aircraft 660 m away, and its ID moved. Counting the
  cycles in which a younger track was no candidate against it did not prevent that, and was dropped.

## The terms of the score

The score is the log-likelihood ratio that a source is a track's target, against another target or clutter.

| term | from |
|---|---|
| fit | A nearly normal density of the differences in position, velocity and altitude, mixed with one for an outlier, one for a long hull, and two for a manoeuvre since the older observation. The shares of outliers and long hulls are learned. A manoeuvre displaces a target along its change of velocity. |
| prior | The density of targets like it: that of its radar's tracks, and that of the neighbouring tracks. So plots 250 m apart with one velocity are one ship in open sea, and two in a crowd. |
| misses | A radar that covers a target and lacks it is evidence, by its learned detection probability, up to 16 nats in all, and never a veto. Each radar's clutter share is learned too, as are the ages and speeds of clutter. |
| breaks | A restart within 10 cycles of an end has the detection odds of its radar, and a first detection has even odds. An overlap with an ended source of the same radar costs 2.5 nats a cycle, and 7 more if that source is older. If the time of the end is unknown, the overlap counts only up to the radar's last request. In its first 4 cycles such a source may be clutter, and costs 25 nats. A track whose prediction no radar covers is resumed at even odds. |
| history | Earlier cycles count with a small weight, because errors are correlated in time. A track that only passes by scores below one that has always fitted, and two tracks that have long stayed two need up to 8 nats more to merge. For those, only the observed share of long hulls counts, without its prior. |

A manoeuvre must fit into the gap between the last data of one track and the first data of the other.
After 22 s without data, a target may have manoeuvred several times, and can be anywhere in its reach.

One solver changes bindings. Its elements are the tentative sources, and the confirmed rest of each
track that may be a duplicate: a young track, or one that lacks many radars that cover it. For a bounded
number of rounds, it reassigns each radar's elements optimally to the groups of the other radars. An element that scores below zero
everywhere forms its own group. A stale track attracts sources, but is merged only by [resumption](../docs/fusion.md#resumption-and-doubt).

| when | elements |
|---|---|
| a third, a ninth, … of the tracks are missing, if there are 64 new sources | new sources whose neighbours all have their data. Only a binding to a published track is kept |
| the cycle closes | the other new sources, and tracks whose data has resumed after over 10 cycles |
| after the picture | all tentative sources and possible duplicates |

A new source that may be a duplicate or a restart waits up to two cycles for its first picture. In that
time it needs 5 nats to join an established track. A withheld source that fits poorly needs them for two cycles from its arrival, for any track.

The root cuts the plane into up to 32 regions with equally many such tracks, and associates them in
parallel. Tracks at a cut follow in a second pass with other cuts, and the rest in a third. Queued reports and
requests use all cores too. Beyond 16,000, suspects take turns.

## Open: merges on one scan, and doubles of formations

In seed 8800004 two published tracks, 2 cycles old, merge at a score of 1.8 and a cost of 10.5. Requiring 5 nats for 4 cycles of
a track with an ID that fits poorly did not prevent that, nor a merge of clutter that jumps towards a ship. Why not is untraced, and the rule is not in the code.

Of seeds 802 to 837 of `air-raid`, 4 had doubles and 1 a missing target:

| seeds | what the tracks show |
|---|---|
| 812 | New sources of trackers that lag by 3 s are 70 m/s off in a turn, and agree with each other. A new source has no observed acceleration that would widen it. Their track then cannot merge, since it shares a radar with the right one. |
| 836 | The tracks of two such radars are 45 m/s off, and rebooted radars form second ones. |
| 815, 825 | Only radars without altitude hold a formation, and sources of two neighbours are exchanged. |
| 831 | A drone of a swarm keeps a single source apart for 5 cycles. |
