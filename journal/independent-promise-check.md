# An independent check of the promises

## Problem

The checker was written beside the system, and sees only the shipped client, which hides a bad
replica by changing to another. So an author who wrote neither listed the promises, and wrote
[`tools/audit`](../docs/audit.md) before reading `crates/verify`.

| promised | where | audited |
|---|---|---|
| Saved cycles are identical everywhere and never lost; cycles only increase | promise 1 | yes, on every replica and some radars |
| A picture is synced before it is served | promise 1 | only through the read-back after kills |
| A plain read is never older than what any client had | API | yes |
| Each due target appears once, within 3 cycles and 3 s, under a stable ID | promise 2 | yes; the 3 s at each replica of the majority |
| Sources are listed once; ends, ages and freshness are true | promise 3 | yes; freshness for single-source tracks |
| A client that skipped cycles learns every end, also from a restarted replica | API | yes |
| A partition serves its own picture, labelled partial | promise 4 | yes |
| Head loads are within 1.5 times the mean | promise 5 | from self-reported loads, on the connected side |
| A track's history follows merges; a replica never denies a saved cycle | API | since the second check, on random replicas during faults |
| `bbox` gives the saved tracks in the box; the JSON stream gives the same pictures | API | since the second check, `bbox` also on a radar |
| Ends and origins since `after` are the saved ones | API | since the second check |
| Targets keep their IDs in a partition, and `replaces` names a partition's ID | design | since the second check |
| `radars` tells unwatched sea from empty sea | API | since the second check |
| The binary stream | API | no; the checker's clients use it |
| Tokens, limits, operator commands | docs | no |

The audit is not part of `.ci/run` on real processes, because its time limits would measure a
two-core host. Only its tests are.

## The clients

| client | requests |
|---|---|
| `follower-N` | long polls with `after`, on every replica and on 3 random radars (`--radar-clients`). It stays with its node through faults |
| `partition-N-STEP` | the same, on a random radar of each partition that `/v1/status` reveals |
| `rotating` | long polls with `scope=global`, each on a random replica, with pauses of up to 4 s |
| `roaming` | the same on random radars, with pauses of up to 10 s, unless `--radar-clients` is 0 |
| `stream` | the JSON stream with `scope=global`, on a random replica for 3 to 15 s at a time |
| `area-N-I` | long polls with a `bbox` that changes every 7 polls: one client on a replica, and two on one radar |
| `archive` | a past cycle and a track's history twice a second, from a random replica, also while that is cut off or recovering |
| `reader-N` | reads without `after`, up to ten a second on each replica, and fewer on the random radars |
| `read-back-N` | every cycle from every replica, in the last 14 s. `reference` needs `--read-back-s 40` |
| `status` | every radar's scope and head load, once a cycle |

## Runs

All ran on real processes on one shared 32-core host, the five small scenarios at the same time.

| seeds | code | wait for a core, ms a cycle | result |
|---|---|---|---|
| 9101 to 9105 | before the fix | about 300 | Void for timing: all five broke `exactly_once`. `saved_cycles` held in all. Finding 1 showed in four. |
| 9201 to 9205 | before the fix | 22 to 28 | Finding 1 in three runs (5 cases), finding 2 in one. |
| 9301 to 9305 | with the fix | 60 to 84 | Every promise held in all five. |
| 9401, `reference-faults` | with the fix | 64 | The audit's check was stopped after 5 minutes. The checker found 4 doubles. |
| 9601 to 9605 | final | 4 to 6 | Four held. `fleet-churn` had finding 3. |
| 9501, `reference-faults` | final | 18 | Finding 4; the other five promises held. The checker disagreed: finding 5. |

No run lost or changed a saved cycle, answered a plain read with an older picture, or gave a false
global label. In `disk-faults` 9101 and 9201 and in `radio-roots` 9104, the two tools counted the same
missing and too old targets.

## Findings

1. **Fixed: a replica that caught up reset its clients instead of telling them the ends.** After a
   restart, or a pause of 2.6 s, it published its newest picture before the skipped ones were in
   its archive. A long poll with `after` then got `reset: true` within one scope. The shipped
   client had moved to another replica, so the checker never saw it. The request now waits up to 1 s
   for the archive, and otherwise answers 503. There was no case in the 11 audited runs since.
2. **A false merge of clutter** (`disk-faults` 9201, steps 93 to 95; no fix is confirmed). One radar
   held a vessel and a clutter track 9 m apart, and then lost the vessel. Two cycles later the root
   merged the two, because `is_parted_by_break` ignores that evidence when one track has over twice the
   radars of the other. Their velocities differed by over 5 sigma, so it is not ambiguous.
3. **Fixed with finding 8: a track could end as `lost` in the first picture after an outage of the majority**
   (`fleet-churn` 9602, 1 of 65,350 checks). The only replica was down from step 66 to 72, and the
   radar's track broke from 67 to 69. The picture of step 72 ended the old ID, and that of 73 gave
   the new source a new one. The 5 cycles for resuming appear to count from the source's end, and not
   from when the root learned of it. The checker lists the same case as ambiguous, since it looks
   back to the track's last update, as the promise allows.
4. **At the limit: the first partial picture at the reference load.** A radar cut off at 36.4 s
   served it at 40.5 s, as its own partition root, and joined the replica's partition one cycle
   later. The audit fails this, because the tables mark all of step 36 as cut. Counted in whole cycles
   from step 37, it is 0.5 s within the promise. The audit was left as it is.
5. **Open: the two tools disagree in the corridor** (9501, steps 10 to 16). The checker reports 7
   missing targets and 14 doubles, and the audit none. In the first case, three tracks lie within
   10 m of three targets, but the checker has kept a pair 60 m apart, which leaves one target and one
   track over. Both keep the last cycle's pairs, so the verdict depends on earlier choices among equally
   large matchings, which the promise leaves open. The checker's verdict stands.

The review of the checker's definitions is in [checker-definitions.md](checker-definitions.md#independent-review).

## Second check

Another author who had written none of the system added the checks of the row `api`, and five
scenarios. Those were written before their first run and never changed. The system changed
throughout, so each column names its commit.

Simulated, with the built-in checker. Seeds that passed, of 20:

| scenario | 6e8ce41, seeds 31001 to 31020 | 1d9546c, the same seeds | f81f76d, new seeds 31101 to 31120 |
|---|---|---|---|
| `air-formations` | 0 | 18 | 19 |
| `arctic-slow-scans` | 7 | 5 | 4 |
| `convoy-rendezvous` | 5 | 14 | 14 |
| `harbour-restarts` | 2 | 11 | 8 |
| `river-chain` | 19 | 19 | 19 |

On real processes, five runs at a time on one 8-core virtual machine. Runs that passed, of 5:

| scenarios | seed | code | checker | audit | findings |
|---|---|---|---|---|---|
| the new five | 32001 | 78817fa | 2 | 0 | 6, 7, 10, 12 |
| | 32002 | c98ef68 | 1 | 0 | 6, 7, 8, 10 to 12 |
| | 32003 | 068d759 | 3 | 1 | 6, 9, 10 |
| | 32004 | 1d9546c | 4 | 3 | 11, and a false alarm of the audit |
| | 32005 | f81f76d | 3 | 3 | 11 |
| the first five, on a saturated host | 32011 | 068d759 | 5 | 0 | 6, 9 |
| | 32012 | 1d9546c | 5 | 4 | 13 |

No run lost or changed a saved cycle, answered a plain read with an older picture, or gave a false
global label. No answer with a `bbox`, line of the stream, end or origin differed from the archive.
Only the audit saw findings 6 to 9, and 13's ghost. It has not run at the `reference` load since these changes.

6. **Fixed: a lagging or cut-off replica gave wrong answers about the past.** It answered 404 for a
   cycle that the majority had saved, and 200 with a truncated track history (8 of 16 points). It now
   answers 503.
7. **Fixed: tracks vanished without an end or a reset.** A radar's own picture had the same scope as
   the partition whose root that radar became in the same cycle.
8. **Fixed: new IDs after a pause of the majority.** The first picture after the pause ended tracks
   as `lost` before their radars were heard. The checker
   [wrongly excused it](checker-definitions.md#second-review).
9. **Fixed: the first fix of 8 made ghosts**, 145 cases in one run, because a track waited for its radar
   without a limit. The checker saw none, since it asks for 3 more established cycles. A limit of 7
   cycles was a wrong guess, and cost IDs on 4 of 20 seeds; 8 is right.
10. **Mostly fixed: doubles and new IDs for targets that turn hard**, when slow scans or a restart of
    all radars leave data of different ages. `harbour-restarts` still has a `double` on 5 of 20 seeds,
    and `track_too_old` on 2.
11. **Open: `head_overloaded` for 1 to 3 cycles**, on 6 of 20 seeds of `convoy-rendezvous` and 1 of
    `river-chain`. Most cases are while a flotilla and its crowd drift out of reach.
12. **Open: false merges of clutter hide a target.** `missing_target` breaks on 16 of 20 seeds of
    `arctic-slow-scans`, and 9 of `harbour-restarts`. In the cases that were read, a young single-radar
    track was joined to another target's, 17 to 250 m away, with a different velocity. Such merges also
    give an untrue `merged` (4 seeds), and probably the `wrong_age` of 3 seeds.
13. **Open: an end just before an outage of the majority.** The ID changes on 2 of 20 seeds of
    `arctic-slow-scans`. In `disk-faults` 32012, a track stood 2 cycles too long after a kill of all replicas.

The audit itself raised four false alarms, which are corrected:

| alarm | cause |
|---|---|
| `picture_gap` | It counted a replica with a full disk as part of the majority. |
| `wrong_radar_age` | Frames wait in a paused replica's socket, and the age counts whole seconds. |
| `wrong_age` | A coasting track need not list the ended source of its last data. |
| `id_changed` | The rule against ghosts [forced the end](checker-definitions.md#one-pair-of-rules-cannot-both-hold). The audit now excuses that only if no connected radar held the target for all 8 cycles. |

## On ten machines

The audit also recorded `reference` on ten machines (commit `ce3d511`), while one root's machine was cut
off, one was paused, and three lost power. `exactly_once`, `stable_ids`, `balance` and the API checks held.

| cases | kind | cause |
|---|---|---|
| 226 | `not_read_back` | The audit's read-back ran out of its 14 s after 371 pictures. The checker's complete read-back passed. |
| 9 | `no_partial` | The audit's client was on the other side of the real cut. |
| 210 | `wrong_age` | I blamed the times in the fault file. A repeat showed that [the recording dated a power loss too early](harness.md#the-time-of-a-power-loss). |
| 1 | `end_not_delivered` | Real, and fixed: a client that skipped a replica's partial pictures got a reset in place of the ends. |

## Third check

At commit `67360c6`, the ten small scenarios ran on real processes with seed 72001, three or four at a time on
8 cores. All ten passed both the audit and the checker. One seed flatters: in simulation, the five newer
scenarios hold on 76 of 100 runs.

`reference` ran again on ten machines, with the same faults and the audit on an eleventh. The checker found no
violation. The audit's check of those 150 cycles had not finished after 16 minutes and 18 GB, and gave no verdict.

## The stricter promises, and a verdict on `reference`

The audit held one Python tuple for each local track and cycle (22 million in 150 cycles), parsed every answer's copy of a
picture, and compared each suspect target with all others. It now keeps the truth in NumPy arrays under dense indices, shares
equal track lists between answers, and searches neighbours by latitude.

One 150-cycle run of `reference` on one saturated host degraded from step 110, which made it a good test:

| `check` | time | memory |
|---|---|---|
| before, on the ten-machine run | no verdict after 16 minutes | 18 GB |
| arrays and shared track lists, under the profiler | 333 s: 51 for the answers, 68 for the truth, 214 for the checks, of which 85 for 56,481 neighbour scans | 4.1 GB |
| with the sorted neighbour search, without the profiler | 264 s | 4.1 GB |

The audit's rules were written from the promises, not from the checker. Their counts on the same runs, as audit / checker:

| run | agreement |
|---|---|
| `reference` | `source_unlisted` 7,691 / 7,691; `ended_source_listed` 1,244 / 1,244; `missing_target` 66 / 66; duplicate tracks 13 / 13; `ghost` 3 / 3; `id_changed` 1 / 1; `track_too_old` 56,401 / 56,400 and 1 ambiguous |
| `pauses-and-clocks`, `disk-faults`, `harbour-restarts` | `false_coverage` 147 / 147, 80 / 80 and 99 / 99, from cold starts and restarts |
| 24 radars with field sensors and a misalignment | duplicate tracks 3,160 / 3,232; `wrong_observation_age` 2,424 / 2,428; `id_changed` 3 / 7; `track_too_old` 0 / 4 |

Two differences were faults of the audit, and are corrected. It ignored the latency before a radar's first list (20 / 34
cases of `false_coverage`). And it excused an observation age that had only grown since the last picture, although that age was
already wrong (1,043 / 1,927 on `harbour-restarts`, now 1,681; it still accepts the age of a source that the track listed earlier). In the
remaining ID changes, a target had two single-source tracks from the start, so the promises leave its first pair open.

### Detecting a few predicted tracks

The regression on new noise cannot: its slope falls only from 0.98 to 0.93 when 5% of the tracks are predicted. The audit also counts
the fresh tracks within 2 m and 0.1 m/s of the last picture's dead reckoning. Their share in 37 pictures of `reference`:

| tracks counted | honest | 2.5% predicted (500 tracks) | 5% predicted |
|---|---|---|---|
| most sources drew over 5 m of noise | 0.62 to 0.96% | 3.05 to 3.50% | 5.4 to 6.2% |
| the weighted mean of that noise is over 5 m (chosen) | 0.25 to 0.53% | 2.53 to 3.20% | 5.0 to 5.8% |

The limit is 1.5%. The first row would approach it where many sources average their noise away. A system that fuses only the
best two sources was not measured.

## Fourth check

A further author who had written none of the system reviewed the checks, wrote five scenarios before their first run, and repeated
the audit. The first table still lists the promises, with these additions:

| promised | where | audited |
|---|---|---|
| Unwatched sea never looks watched; velocity, altitude and accuracy are true | `true_picture` | yes |
| A radar tells its clients every end, also after its replica restarts | API | yes; its reset is no longer exempt, and no run had a case |
| A transponder is on its target's track, with a true mark | identity | by the checker only |
| Annotations and the roster are replicated | API | no; only their own tests cover them |
| Released archives, backups and configurations open whole | changelog | yes, below |

### Review of the checks since commit 7434967

No limit, seed or workload of an existing test became looser. Three lists of known failures and exceptions are gone. Two tests of
the root tier changed their timing, and still assert their preconditions.

| change | judgement |
|---|---|
| No freshness sample after a prediction of over 3 cycles | **Too loose, and corrected.** A mutant predicts 1,000 tracks for 5 cycles and calls the sixth prediction fresh. It passed. Only the angle is void after a long prediction, so the evidence of dead reckoning counts again. The mutant now fails, and the random seeds 1 to 1,200 raise no alarm. |
| Another partition root answers only for the ends since the partition last changed | Accepted, because the promise judges ends "within that partition". The node states its own scope, so a root that only renames it gets the same excuse. That delays a ghost's verdict to 8 cycles after the change, and no further. |
| Self-reported tracks are exempt from ages and ghosts | The audit exempted them even in a scenario without transponders, which is corrected. **Open:** neither tool limits how long a silent track without sources stands, or tests its `age_cycles`. |

### Runs

Real processes on a shared 32-core host, five to ten runs at a time. Violations by the audit, with `duplicate_track` as "dup.":

| scenario | 82001, 5a90338 | 82002, 5a90338 | 82004, 9624af8 | 82005, 8a5c40f |
|---|---|---|---|---|
| `ferry-lanes` | 3 dup., 1 unlisted | 5 dup., 9 missing, 3 IDs, 6 unlisted | 3 dup. | 1 dup. |
| `fjord-patrol` | held | held | held | held |
| `squall-line` | 9 dup. | 7 dup. | 13 dup. | 11 dup. |
| `air-raid` | 5 dup., 5 unlisted | 12 dup., 26 unlisted | 24 dup., 7 too old, 4 IDs | 10 dup., 2 too old |
| `island-relay` | 2 `wrong_age`, 4 unlisted in a partition | held | 1 dup., 1 `no_partial` | 3 dup., 1 `no_partial`, finding 20 |

The checker had the same counts, except where it called cases ambiguous or excused them (`ferry-lanes` 82002, `air-raid` 82004), and in partitions,
where the two have other clients. It alone saw one `transponder_id_changed`. `no_partial` is the audit's stricter count of finding 4.
Two runs of 82004 were saturated, but simulation gives the same kinds.

`reference-faults` 83001 held every promise in both tools, on a saturated host. Of the first ten scenarios, with seed 85001, nine held, and
`harbour-restarts` broke (finding 21). The simulated seeds were 84001 to 84016.

Seven runs (seed 82003, and two repeats of 82002) are void. All their processes, the audit's included, stopped at the same instant for 24 s. The audit then slept
24 s too long and missed its read-back, so the host's monotonic clock had apparently stood still. The checker's `saved_cycles` held in all seven.
In four, the next pictures continued the old time for about 4 s, with data of the new time. No scenario has such a suspension of every node.

### Findings

14. **Fixed: a restarted radar made duplicates** (`island-relay`, steps 47 to 49, 9 of 10 seeds). Its first list held sources that were
    already coasting. The rule that two tracks which long had data together are distinct vetoed every candidate, although the root had never
    compared them. The duplicates of those seeds fell from 42 to 1, and 283 of 300 random seeds passed before and after.
15. **Fixed: an aircraft above a radar without altitude lost that source for a cycle** (`air-raid` 82002, 26 `source_unlisted`, then 0). Its plot
    changes sides by up to twice its altitude, which the native feed took for a reused number. Only real processes use that feed. My first guess,
    the wait of new tracks in a backlog, was wrong. The gate of CAT062 and TTM is unchanged.
16. **Open: duplicates from single sources**, the most frequent kind. In `squall-line` 81003, the cases that were read are plots 350 to 830 m off, which
    heavy tails cause, and coasting ones. In `air-raid` 81003 they are slant plots in a formation or a swarm.
17. **Open: two aircraft 16 to 20 km apart were merged** (`island-relay` 81005 step 59 and 81008 step 58, at 5a90338), in the first cycles after the replicas returned.
    In the traced case, one track's data was a single slant plot. Fits that put that plot nearly overhead give it a velocity sigma of 2,200 m/s, so that the velocity
    is no evidence, and score −24 to −27 against distant plots. That is the probable cause: the fit of the merge itself was not found.
18. **Open: a formation gets new IDs after its radars were down for 12 s** (`air-raid` 82004 and 82005, step 71, `track_too_old`). The stale tracks stand beside the new ones.
19. **Open: coasting sources.** A new partition root does not list a track whose only source coasts (`island-relay` 81009, step 56). Sending
    such sources again on a change of scope changed nothing on 16 seeds, and was dropped. And a source that coasts in a new boot's first list gets an
    `age_cycles` that names a cycle in which its radar was dead (82001, step 44, `wrong_age`). Its observation age is true.
20. **Open: a radar fell back to its own picture in a settled partition** (`island-relay` 82005, step 56: 2,245 `source_unlisted`, 249 `missing_target`). It
    still had the partition's scope, but its client had got no picture from that root for 4 s. Why the pull failed is not known.
21. **Open: `harbour-restarts`** (85001). Two seconds after all radars restarted, 19 were shown as watching with most of their tracks unlisted (step 70). The next picture had
    2,024 tracks for about 490 targets, and 54 duplicates lasted to step 77. The cause is not known. In simulation it fails 12 of 12 seeds, before and after finding 14's fix.

### The speed of the audit

`check` takes 63 to 64 s and 2.3 GB on `reference-faults`, and took 161 s on the saturated host. Under the profiler, `check-deliveries` spends 40% on the checks, 34% on the answers and 25% on
the truth, with no single hot spot. Reading the truth in a second process gave 56 to 57 s and 2.8 GB in three simultaneous pairs, which was not worth the memory.

### The released version

Three replicas and a radar of commit 74a94ca saved 23 cycles and a backup. The new program returned all 23 with every old member unchanged: from the same disks, from the old backup, and from
that backup after it had been continued. The old manual's configurations, scenarios, fleet file, Python examples and commands ran, with loopback addresses. No option, metric or JSON member is gone.
The package, several hosts, `root replace` and TLS were not run. The breaks are the binary stream, the further columns of CSV, and `true_picture` on an old recording.

## Fifth check: deployed nodes, officers and operators

The earlier checks ran under `up`, which cannot replace a root or restore a tier, and they read only pictures. A further author who had
written none of the system therefore built a rig that shares no code with it or with `tools/audit`. The rig is not in the repository.

### What is promised

| area | promise | page |
|---|---|---|
| Saved cycles | A global picture is identical for every client, ashore and afloat, and on every replica. None is lost. A plain read is never older than one that any client had. The timeline lists exactly the saved cycles | promises, api |
| Cursors | Cycles increase. A reset comes exactly with a change of scope, partition or epoch; otherwise the client gets every end | api |
| Tracks | Each due target is there once, at most 3 cycles old, under a stable ID. Each source is listed once. Ends, ages, coverage and confirmed transponders are true | promises |
| Delay | A client that reaches the majority waits at most 3 s, also on a radar | promises |
| Partitions | A cut-off node serves a complete partial picture, and no global one | promises |
| Balance | The largest head load is at most 1.5 times the mean | promises |
| The past | A history equals the saved pictures, and a search lists exactly the tracks that matched | api |
| Marks and zones | 200 means saved in that cycle, and kept. A refusal changes nothing, `expected` holds, and nothing takes effect twice. A crew's change outlasts a partition and a restart | marks, crews |
| Corrections | The next picture shows the effect, and an undo ends it | corrections |
| Users | A confirmed user can log in on every root. A revoked one is refused within 10 s. A viewer changes nothing | users |
| Audit log | Each change has one record with its author, and a refused one none. All replicas have the same log, without gaps | users |
| Alarms | An entry or a distress signal raises one alarm, which is open until it is acknowledged, and reaches the webhook | marks, alerts |
| Operations | Released data opens whole. A revoked radar is locked out. A station can be replaced. A restore loses only what followed the backup | changelog, fleet, root-tier |

### Method

Unmodified `trackmesh root` and `trackmesh radar` processes run on loopback, from configuration files. A preloaded library drops their
datagrams by distance, with the loss and the outages of `reference`. A NumPy generator sends the native feed and AIS: 600 moving radars,
5 roots, 20,000 targets of which 5,000 are in a corridor, and 130,000 to 160,000 local tracks.

Clients follow every root and 19 radars by cursor, roam between nodes, run `watch` and `notify`, replay, search, edit marks, correct tracks,
acknowledge alarms, and create and revoke users. Three crews edit marks. In 5 minutes the run does this, in order:

1. It starts on 4375386, upgrades all nodes together, adds users and unit keys, and changes the group key.
2. It kills the leader, and pauses the next with two heads. It kills the busiest head and 30 radars, which return on old, empty and intact disks.
3. It cuts off a fifth of the fleet with one root for 25 s, and restarts a crew's radar there.
4. One root returns on an old disk, and another on an empty one. A radar is revoked, and the leader is cut off.
5. It kills all roots. It replaces a dead station. It cuts off a group without a root, and kills the leader meanwhile.
6. It backs up, removes every root disk, restores, recovers, and kills the new leader.

Then it reads every cycle from every replica, and again from the removed disks. The check takes 43 s. It detects each of 36 corruptions
of the record of seed 11, such as a lost cycle, a swapped ID, a vanished mark, a missing audit record or a served revoked user.

### Results

Commit ba41cf69, release build, on a 32-core host that was about 30% busy. Violations, and in brackets the checks:

| | seed 11 | seed 12 |
|---|---|---|
| Global pictures that differ from the saved one, or are lost | 0 (9,097, of which 4,863 afloat) | 0 (9,086, of which 4,872 afloat) |
| Cycles that differ between replicas; older reads | 0 (523); 0 (2,316) | 0 (519); 0 (2,311) |
| Cursors: order, resets, ends | 0 (6,937) | 0 (6,933) |
| Histories; searches | 0 (293); 0 (324) | 0 (290); 0 (327) |
| Marks with their audit records; corrections; revoked users; zone entries | 0 (1,420); 0 (311); 0 (531); 0 (183) | 0 (1,443); 0 (310); 0 (527); 0 (185) |
| Partial pictures: false label; unlisted sources | 0 (167); 0 (403,978) | 0 (161); 0 (430,548) |
| Waits of over 3 s afloat | 0 (4,777) | 0 (4,766) |
| Waits of over 3 s ashore | **1**, of 7.2 s (finding 22) | **1**, of 4.9 s (finding 22) |
| Missing targets; duplicates; changed or moved IDs (4.3 million) | **1** (finding 22); 0; 0 | **1** (finding 22); **1** (finding 23); 0 |
| Ambiguous ID changes, of about 2,100 allowed | 33 | 68 |
| Unlisted sources; ghosts | **11**; **14** (finding 22) | **7** (finding 22); 0 |
| Overloaded head (44 samples) | **2**, the first at 1.63 (finding 22) | 0 |

Seed 12 shared the host with several small test fleets. An earlier run of 35e80780 at this size had a load average of 500. It broke most promises about
tracks and delays, and still lost or changed no saved cycle, mark, user, audit record or alarm.

| also at ba41cf69 | result |
|---|---|
| Upgrade of a running tier, and a total restore of its backup and of the continued backup: 2adfe39, 74a94ca, aedcfb8, 4375386 (1 and 5 roots) and 35e80780 | Every member of every cycle, the annotations and the roster are kept. The first two printed speeds with one decimal, and now get two. The upgrade keeps every ID |
| The console in Chromium, on 5 roots with TLS and users: 15 steps from the login to a revocation, with a failover, a crew's mark in a partition, and both answers to a hint | All hold |
| Prometheus with the shipped rules and the dashboard's queries; `publish` in four formats to a TLS server that requires a client certificate | All hold. Dead and cut-off roots, a silent radar and a lost majority raise their alerts, which then end |
| Accept, reject and undo of a hint, each with a failover | All hold |
| The regression scripts of earlier bugs | All 113 pass |
| The regression cases: 36 of feeds, and 23 of links, load and sensors, with 17 controls | All pass. Three with clients on radars fail on a saturated host, at 073c94ce and 35e80780 alike |
| Three regression scenarios, simulated on seeds 1, 6 and 15 | 8 of 9 hold (finding 25) |

Twelve scripts follow procedures that no longer exist. Their replacements keep every assertion. Eleven were checked by this author, who wrote
the twelfth: `export` now writes an unnamed file, so the old script's signal came too late. That one and the one about an old AIS fix still show their bugs at aedcfb8.

### Findings

22. **Open: a gap of 5 to 7 s after the upgrade,** in both runs. It begins about 4 s after all nodes have restarted. In seed 11 the leader stayed the same, and the first pictures
    after the gap lacked one new target in the corridor and kept 14 ended tracks. The cause is not traced. The merge threads use 1 to 2 cores in those seconds. Without clients and zones,
    the same upgrade leaves at most one cycle in a row unsaved (two runs), and at 35e80780 two (two runs), so that test does not reproduce it.
23. **Open: a duplicate in the corridor,** for 4 pictures, once in 8.5 million checks. In a traced case at 35e80780, two neighbours had exchanged two of their nine sources, and
    one track stayed on such a source when its own target vanished.
24. **Open: most hints name two tracks that one radar holds both of** (382 of 702). The console offers **One target** for them, which is refused with the advice to drop the
    false one, although both can be real. Some of these pairs may have exchanged sources, which the check does not tell apart.
25. **Open: `wrong_age` in the first picture after an outage of 200 s,** for two tracks on one simulated seed. 35e80780 has three.
26. **Known: a restore renumbers most aircraft if all radars have restarted since the backup.** 77% of all IDs remained after the `recover` of three or five roots, and 100% with
    one root, whose outage is shorter.
27. **Fixed: a hint did not return after the undo of its answer.** It now did in 4 of 4 cases.
28. **Not shown: a full status for a revoked token file on a starting root.** My first test counted every answer 200, also the brief status that the manual allows.
    The corrected test passes before and after the change that followed my report, so that change rests on its author's reading of a race.

### Wrong guesses

- The first checker called a stale track beside an unrecognizable aircraft a duplicate, blamed the system for a split whose undo the restore had lost, and missed that a drop can lapse.
- It also excused gaps in the 10 s after the upgrade, which no promise does. That hid finding 22.
- I took the failed cases with clients on radars for a regression, believing that they were simulated. They ran real processes on a saturated host, and pass on a quiet one.
- b9e17d3 and c76c4ea introduced archives 1 and 2, but are no releases. The first has no `root` command, and a checkpoint of the second is not readable.

### Not covered

- The radio has no delay, contention or collisions beyond the node's own rate limit. Sensors have no bias, clutter or misses, and scan once a second.
- Wrong clocks, full and slow disks, one-way cuts and roots without a backbone occur only in the regression scripts. Data was on tmpfs, so no power cut lost an unsynced write.
- Velocity, altitude, `accuracy_m`, `observation_age_s`, origins and the freshness of age 0 beyond the presence of data are not judged. Partial pictures are judged only by their sources, ends and coverage.
- Head loads are those that the leader's status states. Track age is not measured.
- The large run has no merge or rebinding by hand, no alert trigger, no ADS-B, and no rolling upgrade between two protocols. Grafana and a real TAK server were not run.
