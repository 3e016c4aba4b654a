# Where the promises needed a reading

The checker follows the stated promises. Where a sentence allowed two readings it takes the
stricter, unless no system could meet that.

## One pair of rules cannot both hold

`stable_ids` allows a new ID only after a gap in which no *running* radar held the target, or after
expiry. `exactly_once` demands that a track ends within 8 cycles after established radars ended all
its sources. And an ended ID may not return.

Let a target leave the cover of connected radar A, while cut-off radar B starts to hold it. The root
cannot know of B, so it must end the track as lost. After healing the target is due again and must
get a new ID, although a running radar held it throughout. The root sees the same inputs as when the
target has really gone, so no system can keep all three rules.

The replacement excuses exactly this case: the track ended as `lost`, **and** over 3 successive
cycles passed in which no connected radar held the target. `no_silent_drop` separately checks that
`lost` was true. A track that merely went stale during a partition must still resume its ID.

The same conflict arises when a radar reports an end and is cut off before it can report a restart.
There the ghost rule yields instead: it waits for the radar, and the new ID is a violation.

## Stated doubt, transmitters and observation ages

A field that states doubt is also a way to pass a check, so each got a bound from the other side.

| statement | bound | why |
|---|---|---|
| `observation_age_s` | The checker carries, for each ID, the newest observation that can have entered it. | The rule by listed sources forced a wrong age when the newest source ended. It also accepted an observation that a cut-off radar had never delivered, which the new rule rejects. |
| unknown age or domain | A violation where a sensor states the value. | An unknown age is never too low. |
| `probable` | Judged like `confirmed` on a wrong track, and may not last without a rival within 1 km. | It would otherwise excuse every wrong identity. |
| a silent transmitter's track | May stay until the stale limit, but only if it is stale and `silent`. | A transmitter has no end, like the source of a dead radar. |
| `time_confirmed: false` | At most 3 successive global pictures. | It would otherwise excuse every time. |
| epochs | One for each recording. | No scenario has an operator, so forced recovery is not judged here. |

At 4375386, `confirmed_early` broke in all 8 runs with transponders, in 0.4 to 1.2% of the checks. Of
the other kinds, none broke in 180 runs of 90 scenarios. Three first versions gave false alarms: the
domain of a stale track whose source number had been reused, a fix from before a partition, and
the first global picture of a new majority, whose time is true but not yet confirmed.

## Readings

| sentence | reading | why |
|---|---|---|
| "within 5 sigma in position, velocity and altitude together" | One Mahalanobis distance of at most 5, in the same domain. | Stricter than three separate tests. |
| A double needs "4 successive pictures" of a due target | The target must be due in the last of them only. | Stricter, and it matches "whole within 3 cycles" after healing. |
| A ghost counts from when "established radars ended" the sources | The radar must stay established for 3 more cycles. | A radar that is cut off just after the end cannot report it. |
| `lost` after "5 stale cycles" | The age that the track would have is at least 5. | Five cycles without data have then passed. |
| An untrue `merged` | The survivor shares no target with the ended track, and none that is confusable. | This promise has no ambiguous cases, and a merge that the sensors cannot refute is not a lie. |
| Loads "account for what was merged" | They sum to at least the number of fresh tracks. | A picture lists all sources, not those that were sent, so no higher bound is known. |
| `balance` "in a partition" | The partition's own members must also have been stable for 10 cycles. | One radar that drifts away is no change of membership for the network, but cannot have a head at once. |
| A restarted replica counts "3 cycles after it is joined" | Three successive cycles. | It cannot catch up while it is cut off again. |
| An event at a cycle boundary | Within 10 ms counts as at the boundary. | Stricter: a resume 0.1 ms late would otherwise excuse one more cycle than in simulation. |

## False alarms that real runs showed

Each was a departure of the checker from the definitions, found on fault-search seeds (70 unless stated).

| alarm | seeds | cause | correction |
|---|---|---|---|
| `wrong_age` | 24 in all, some of them true | It demanded a *listed* source with data of the claimed cycle. A new source may feed a track for 3 cycles before it must be listed. | Any radar that holds the target will do. The freshness test then uses those radars, so the claim is still tested. |
| `wrong_age` | 1 | A cut 10 ms after a boundary counted for the whole cycle, but the first frames had arrived. | The cycle before the cut counts as well. |
| `ghost` in a partition | 5 | It counted from an end before the partition existed. | It counts from the start of the partition. |
| `track_too_old` in a partition | 1 | A pause of under a second did not count as a change of the partition. | It does. |
| `loads_unaccounted` | 16 of 120, a few of them true | It applied the limit of 1.1 to cycles in which a head was paused. Its tracks are then rerouted, and it takes them in again when it resumes. | The limit applies to the cycles in which `balance` does. |
| `id_left_without_end` | 14 of 150 | The ends were in a saved picture that no client got, and the clients came back with a reset. | Not judged in exactly that case. |
| `id_left_without_end` in a partition | seed 385 | The same with a partial picture: the clients left its node for another scope, and returned with the promised reset. | The same exception. |
| a dead node counted as running | seed 14594 | One fault restarted it at the instant at which the next killed it, and the checker applied the death first. | The death of a dead node follows a start at the same instant. |
| `wrong_age` in a partition | seed 2157 | A replica that was cut off one way still heard the leader, so its partition started from newer data than its own radars could deliver. | Any directed path from the radar to the serving node counts. |

## Evidence that it can fail

The tests build a recording from an ideal system that reads the ground truth, and put in one defect
each. They assert the exact set of violation kinds, on both sides of most limits. The first ideal
system was itself wrong: it kept a track whose source had ended just before its radar was cut off,
and the checker reported the ghost.

Stone Soup agrees to five decimals on a sparse scenario (completeness 1.00000, ambiguity 1.16963,
spuriousness 0.05956). The first attempt used `small`, and failed: completeness 0.9939 against
0.9992, ambiguity 1.0094 against 1.0040. Stone Soup's associator is nearest neighbour and not one to
one, so in the dense lane it gives two tracks to one target. It also took 4 minutes for 5 cycles,
because each of its association sets is built in quadratic time.

## Independent review

The author of `tools/audit`, who wrote none of the checker, compared each departure above with the
stated promises, after finishing that tool. Each restored rule has a test with a defect that the
looser rule accepted.

| change | verdict | action |
|---|---|---|
| A new ID after `lost` while only cut-off radars held the target | The original is impossible, by the argument above. But the replacement also excused a root that ends a track at the moment of healing, or right after an outage of the majority, when the same radar is about to report the new source. Nothing forces that end. | Narrowed: the track must have stood for 5 cycles after its radars could first exchange frames with the majority. |
| `wrong_age`: any radar that holds the target will do | Sound for age 0. For a stale track it dropped the condition that the radar can deliver, so a track of a cut-off radar could claim age 1 for ever. Partial pictures never had that condition. | Restored for stale tracks, and added for partitions. |
| The sum of the loads is limited only in the cycles that `balance` covers | Looser. The stated limit has no such condition, and the change hid alarms that the table above calls true. The literal rule is impossible only for a head that is paused or cannot answer, and for a radar that cannot hear a confirmation. | Restored for every cycle, less exactly those two. Leaving out only the heads was tried first, and wrongly failed 2 of 120 seeds, with jammed radars and a one-way cut. |
| Freshness uses only connected sources | Looser, since tracks of radars between connected and cut off went untested, and also wrong: a track that rests on two such radars and one connected radar raised 4 false alarms (search seed 77109). | It uses the sources that can exchange frames. No alarm in 120 seeds. |
| Freshness scales c by the claimed accuracy, and areas use c = 0.25 | As strict. The promise asks for a test over a run; this one is per track and per area. The cap on the claim keeps it from being turned off. | None. |
| `wrong_age` counts the cycle before a cut | Needed: the frames did arrive, so the age is true. | None. |
| A ghost needs 3 more established cycles | Needed: on a link that loses 30% of its frames, no protocol is sure to deliver in one cycle. The audit applies the rule without them. | None. |
| A ghost in a partition counts from its start; a short pause changes a partition | Both are what "judged within that partition" and "unchanged" say. | None. |
| `id_left_without_end` is not judged if no client could see the end | As strict for a checker that judges what clients received: they got the reset that is promised. The audit closes the gap, since it reads `ended` from the archives. | None. |
| `balance` waits for a partition's own members | Needed: a partition that splits changes nobody's connection, yet needs new heads. | None. |
| `merged` is true if the survivor is confusable | Needed: the same sensor data can come from one target. | None. |
| The other readings | Equal or stricter. | None. |

On 120 search seeds from 77000, the restored rules on IDs and ages raised no alarm. The restored
limit on the sum failed up to 3 seeds that had passed. Those are true: connected radars delivered over
10% of the local tracks to two heads.

## Second review

A third author read the four rules that the first review changed, and the two later corrections for
partial pictures. Each doubt was tested with a defect in the ideal system's recording.

| change | as strict as the promise allows? | action |
|---|---|---|
| `id_left_without_end` is not judged in a partition if every client came from another scope | Yes. Such a client is promised a reset and no ends, and a client that stayed in the scope is still owed them. | None. |
| `wrong_age` in a partition accepts any directed path | Yes by itself: the data can arrive. But the freshness test did not follow; see below. | None. |
| `wrong_age` needs a radar that can deliver | No. Reaching *any* replica counted, so a global track could claim age 0 for ever from a partition with a minority replica. The audit had the same gap. | That replica must reach the majority by the time of delivery. |
| Freshness uses the sources that can exchange frames | No. A track whose radars are all heard one way passed `wrong_age` and gave no sample. A partition that served predictions as age 0 for 58 cycles raised no `not_fresh`. | Without such a source, it uses all of them. |
| A new ID after `lost`, if the track stood for 5 cycles | No. Cycles without a majority counted, although no source can resume a track in them. This hid two real changes of ID (`arctic-slow-scans` 32002 on processes), which the audit found. | They count only once the rule against ghosts forces the end, after 8 cycles. |
| The sum of the loads is limited in every cycle, less two exceptions | No. Within 10 cycles of a change, it leaves out every head in a partition, and lets each track of a radar that reaches any replica count at every head. With 10 of 30 radars and a replica cut off, 2.5 times the true loads passed, and 3 times failed. | Left open. The ratio is not judged in these cycles, and settled cycles have the stated limit. |

The three changes raised no alarm on search seeds 33000 to 33399.

## A restart and a kill at one instant

Another author compared this rule with the stated promises, which speak of nodes that are running. It is
as strict. The rule could excuse a running node only if a death were logged for a dead node at the instant
of a start that survives. The simulator and the launcher log a death only for a live process, and the death
that the checker infers for a lost host ends all of its nodes. A kill and then a restart of a running node
still count as running. The boot of no length counts as a change of membership, as any start or death does.

## The stricter promises

The promises were revised after field-like sensors and drifting groups had shown wrong pictures that the
checker passed, and right ones that it failed. This section replaces the earlier rows on ghosts and on loads.

### Matching

The first matching kept every pair of the last picture while the gate allowed it. Two mixed tracks got an
arbitrary first pair, and a system that later unmixed them was charged with two ID changes. The new rule ranks
five criteria, so it is one maximum-weight matching with lexicographic weights.

| option | verdict |
|---|---|
| Keep the settled pairs, augment greedily, then augment through them | A maximum matching, but an augmenting path can break more settled pairs than needed, and it ignores the number of agreeing sources. |
| A dense Hungarian solver from a library, for each connected component | Cubic in the component, and a cold start in the corridor can chain thousands of mixed tracks. |
| **Shortest augmenting paths with dual prices on the sparse graph** | Exact, and a pure track costs two heap entries. 2,000 random graphs agree with an exhaustive search. Chosen. |

### Readings

Where the text allowed two readings, the stricter was taken unless no system could meet it.

| sentence | reading | why |
|---|---|---|
| Most sources "have been in 4 successive pictures" | The track need not have been paired in them. | Pairs settle sooner, so more is checked. |
| "Where one of its live sources plots it" | Only a source of that target that is held in this cycle. | The last plot of a dead radar would widen the gate without bound. |
| A coasting track "does not make its target due" | It must not coast in any of the 4 cycles. | Otherwise one lost report would break "within 3 cycles". |
| "Before any saved picture held its data" | `radars` shows the radar's age, or a track with that one source does. | A track with several sources does not say whose data it holds. The second test stops a system from earning the excuse by omitting `radars`. |
| The warm-up excuses "ID changes" | Not `id_moved`. | It excuses nothing that it does not name. |
| An ID that moves from a due target | One `id_moved`, and one `id_changed`. | Both sentences are broken. |
| "Established for 3 cycles" | From N−3 to N. | As for "cut off for 3 cycles". |
| An unrecognizable target "may get a new track" | The excuse lasts while both tracks do, although the stale one is resumed or the target turns back. It covers `track_too_old` if the new track is current and within the gate. | The stale pair is settled, so the matching keeps it, and the target would always be too old. Track age still follows the matched track. |
| `observation_age_s` against "every source" | Listed sources only, with their exact ages. | A value that is rounded down has slack to spare. |
| "Not watching in 4 successive pictures" | Established in the last of them only. | As for duplicate tracks. |
| Accuracy "over a run" | With the warm-up. | It is not among what the warm-up excuses. |
| "A majority is wrong" | Any skew other than 0 on a majority of the replicas. The checks of tracks start afresh after it. | Such a picture cannot be assigned to an instant. |
| Head load | Every delivered report counts, repeated and late ones too. | The head's own filter is part of what is checked. |

Two kinds were added to enforce terms that had no violation: `wrong_cycle_offset` and `load_overstated`.
Without the second, a head could state a constant load for as long as the true loads were even.

### A wrong guess: a source is not always its newest local track

On `rejoin` the first version raised 351 `missing_altitude`. The examples showed ships' tracks that listed an
"aircraft" 18 km away. A cut-off radar had reused the track number after 60 s, which the root cannot know. The same
lookup made the stale track extra for the new target, and hid understated observation ages. A track that has
listed a source since before its reuse now keeps the earlier local track, until that radar is established. This
removed all 351, and `wrong_observation_age` in global pictures rose from 46 to 150.

### The released association under the stricter checker

Simulated, with each scenario's own seed and separate channels.

| scenario | earlier checker | stricter checker |
|---|---|---|
| `small` | Every promise held. | 126 `false_coverage` in steps 0 to 2, and nothing else. |
| `reference`, 60 s | Not compared. | 1,114 `false_coverage` in steps 0 to 2, and nothing else. |
| `failures` | Not compared. | 54 `ghost`, 2,182 `ended_source_listed`, 20 `wrong_observation_age` and 1,120 `false_coverage`. |
| `rejoin` | 23 violations of `exactly_once`, and 10 of `stable_ids`. | 28 and 16, of which 6 are `id_moved`; 247 `unrecognized`; `violation_share` 9.9 × 10⁻⁵; 153 `wrong_observation_age`; 256 `false_coverage`. |
| `field` | It could not be generated. | `violation_share` 2.5 × 10⁻², mostly 94,435 duplicate tracks; 13 `id_moved`; 761 `ended_source_listed`; 5,180 `wrong_age`; 17% of the tracks beyond 3 `accuracy_m`. |

Each mutant in `crates/verify/tests/checker` alters the ideal system's recording in one way. The ideal system
now fuses by inverse covariance and knows coasting, so that it passes `true_picture` itself.

## `lost` after a number was reused

The matching lets a track keep meaning the earlier local track when a radar that is not established reuses its number. The check of `lost` still looked the name up afresh, and excused a reuse only if it began over 5 cycles after the track's last data. In `rejoin`, other radars refresh a track long after its first radar has left. When that radar returned and reported the end, the true `lost` was called untrue: 230 cases in 40 of 40 seeds. The check now uses the matching's reading of the previous picture. A source that the matching took for the live local track still makes `lost` untrue.

## Review of the stricter promises

An author who wrote none of the checker compared the readings above, and their code, with the stated promises.

| reading | as strict as the promise? | action |
|---|---|---|
| The matching, and settling without having been paired | Yes. The weights are lexicographic in the stated order, and an earlier settling only adds checks. | None. |
| The gate around a plot uses only sources that are held in this cycle | Yes: the promise says "live". | None. |
| A track that coasts in one of the 4 cycles makes no target due | It is the looser of two literal readings, but needed: the other allows no time for the first report after a miss. | None. |
| The excuse for ghosts reads `radars` | Yes. Overstating a radar's age to earn it ends in `not_watching`. | None. |
| The warm-up does not excuse `id_moved`; a move counts twice; accuracy includes the warm-up; `not_watching`; head loads; `observation_age_s` | Equal or stricter. | None. |
| The excuse for an unrecognizable target outlasts its conditions, and covers `track_too_old` | Yes. It ends when a radar of the stale track has been established for 3 cycles, and needs a current track in the gate. | None. |
| A reused number means the earlier local track until its radar is established | Yes. The root cannot know of the reuse. | None. |
| "Best radar" included a radar under `misalign` | No. Its true sigma excludes the fault, so it ranked first with raw errors of hundreds of m/s. That raised the limit of `velocity_error`, and flattered `accuracy_ratio`, for the whole run. | Such a radar is never the best. A test adds 10 m/s to every track. |
| Any skew of a majority suspends every check of tracks | Looser than needed for a skew of a few milliseconds, and an ID that changes across the interval is not seen. The promise demands only `saved_cycles` there. | Left open. |

Two suspected false alarms were real. Both changes have a test on each side of the limit, and await a review by another author.

| alarm | why no system can avoid it | replacement |
|---|---|---|
| `false_coverage` for the tracks of a boot that began after the picture's instant | The old boot was heard within the second, so the radar is rightly watching, and the new one held nothing at that instant. | That one picture is not judged for that radar. It is judged if the old boot died earlier, or if the new one began at the instant. |
| `partial_label` when two partitions meet | "Unchanged" counted from the first contact, at up to 99% loss, but "joined" means usable links. The 5 cycles could pass before any protocol could merge. | They also restart at the first usable link to each node of the other partition. The history of IDs is kept, and the time between the two events is judged. Restarting at every change of the usable links was rejected: flapping would switch the check off. |

## Review of the corrections to the stricter checker

Another author, who wrote none of the checker, compared the later changes with the stated promises. Each restored rule has a test
that fails on the checker before it.

| change | as strict as the promise? | action |
|---|---|---|
| `lost` uses the matching's reading of a reused number | Yes. A number is reused only after its local track has ended, and the reading stops when the radar is established. | It had no test. There is now one on each side. |
| A picture is not judged for a radar that restarts during its cycle | No. It also excused a boot that ran at the picture's instant, so a watching radar could lack all its tracks. | The boot that was last alive in the second up to the instant is judged. |
| The 5 cycles restart at the first usable link between two partitions | Yes. "Joined" means usable links, so that is a change of the partition, and it happens once for each contact. | None. |
| A misaligned radar is never the best | No. The promise ranks by sigma alone. A misalignment does not change altitudes, and a target that only misaligned radars held gave no sample: with a 1 m offset on every radar, errors of 10 m/s and 500 m passed. | Altitude uses every established radar. Velocity must meet the limit both with and without the misaligned ones. |
| A track with a source that plots slant range gives no evidence from angles | No. Predictions that lay 5 m beside their dead reckoning passed as fresh for 79 cycles. This replaces that rule of [freshness-test.md](freshness-test.md#slant-range-and-slow-scans). | The sample is weakened by the true slant error, as for a turn. No alarm on `field`: the ideal fusion of all sources (120 cycles), of the best two (70), and the product (60, seed 7011). |
| The coupling of the freshness test falls with a turn between slow scans | Yes. It comes from the truth, and stays above 0. | None. |
| Any skew of a majority suspends the checks of tracks | No. No clock is exact, so "wrong" needs a limit. The interval also erased the ended IDs. | A clock within 10 ms is right, as for an event at a cycle boundary. `small` holds with all replicas 10 ms ahead or behind (seed 7009). An ID that ended before the interval stays ended. A change of ID across it is not judged, since only `saved_cycles` is promised there. |
| The cycle offset may grow after a majority was *behind* | Looser than "ahead", but needed: a step back cannot be told from the end of an error ahead, after which the time must be right in 10 s. | None. The audit applies the literal rule. |
| New fields in the digest, `misalign` in external faults, the radio figures, the heading figure | Stricter, or no promise depends on them. | None. |

### Duplicates that a head discards by their headers

They are rightly no load. The promise counts *local tracks*, and a second copy of a report holds no other local track. It costs the
head no decoding and no fusion, and its airtime stays in the radio figures. A copy that reaches *another* head counts there, so
the limit of 1.1 still bounds rerouting. This replaces "repeated ones too" above, for copies that are not decoded.

The count is not independent of the node logic, before this change or after it: the head emits `ReportDelivered`, and the driver
only logs it. The checker bounds the sum by the fresh tracks and by the generator's count, but cannot see a head that
understates its own share. A count beneath the node logic would need the drivers to decode reports.

### Both checkers on simulated runs

The audit could read only its own HTTP clients. `trackmesh truth --table deliveries` now exports what the built-in clients received, and
`python3 -m tools.audit check-deliveries DIR` judges it. That leaves out `balance`, `api`, delays, read-back and `no_partial`.

The first 8 runs (commit 842660f) disagreed in these cases:

| case | cause | verdict |
|---|---|---|
| `air-formations` 7006: only the audit has a `false_coverage` | A radar was killed at 57.7 s, and picture 58 showed it as watching. | The audit was wrong, on a close reading: that radar's list is 1 s old and not yet coasting, and an age of 0 has always meant "heard within the past second". It now allows that one picture. |
| `radio-roots` 7008: only the audit has 3 `id_left_without_end` | The ends were in saved pictures that no client got, and every client got a reset. | The audit was wrong without its archive reads. Corrected. |
| `arctic-slow-scans` 7007: only the audit has an `id_changed` | A radar reported an end at 60 s, and was cut off at 60.4 s. | The audit was wrong: the root cannot know whether the cut came before 61 s, and so whether the rule against ghosts applies. Corrected. |
| 7007 and `harbour-restarts` 7003: only the checker has an untrue `merged` | The audit asked only that the survivor exists. | The audit was loose. It now finds both, and a third in the partial picture of step 65, which the checker judges from step 66: the tables count the cut at 60.4 s from step 60. |
| 7007: an `id_moved` is ambiguous only for the audit | The other target is at 5.0 sigma, and the audit's distances are 0.3% short at 82° N. | Left. |
| 7003: 2 duplicate tracks against 1 | The checker needs the target to be due only in the fourth picture, and the audit needed it in all four. | The text allows both. The audit takes the stricter now, because the other missed 6 more on seed 7203. |
| 7003: 30 ambiguous cases of `stable_ids` against 27 | Three targets left a settled pair while they were not due. The audit asked only whether the pair of the last picture was settled. | The audit was loose. It now has 30. |

The audit also gave a misaligned radar 21 cycles instead of 20, and missed the start of a second, overlapping fault. It now has the
readings for a later boot, for a meeting of partitions, and for `lost` after a reused number.

The next 12 runs (commit 7311adb) followed these corrections. Each cell has violations, then ambiguous cases.

| scenario | seed | checker | audit |
|---|---|---|---|
| `tiny` | 7101 | 0, 0 | 0, 0 |
| `small` | 7102 | 0, 4 | 0, 4 |
| `harbour-restarts` | 7103 | 4, 13 | 4, 13 |
| `strait-cuts` | 7104 | 0, 0 | 0, 0 |
| `convoy-rendezvous` | 7105 | 0, 0 | 0, 0 |
| `air-formations` | 7106 | 0, 4 | 0, 4 |
| `arctic-slow-scans` | 7107 | 0, 0 | 0, 0 |
| `radio-roots` | 7108 | 0, 0 | 0, 0 |
| `fleet-churn` | 7109 | 0, 0 | 0, 0 |
| `pauses-and-clocks` | 7110 | 0, 0 | 0, 0 |
| `disk-faults` | 7111 | 0, 0 | 0, 0 |
| `river-chain` | 7112 | 0, 0 | 0, 0 |

The traced violations of 7103 are a false track that is bound to, or merged into, the track of a vessel nearby.

A last 8 runs (commit 46c3ec1), after the audit took the stricter reading of duplicate tracks:

| scenario | seed | checker | audit | cause |
|---|---|---|---|---|
| `tiny`, `small` | 7201, 7202 | 0, 0 | 0, 0 | |
| `harbour-restarts` | 7203 | 9, 4 | 9, 4 | After all radars restart, 4 sources of radar 17 stay separate tracks (6 duplicates). After a restart, 2 false tracks do not resume their IDs (2 too old, 1 changed). |
| `strait-cuts` | 7204 | 0, 0 | 0, 0 | |
| `convoy-rendezvous` | 7205 | 0, 1 | 0, 1 | |
| `air-formations` | 7206 | 1, 0 | 1, 0 | Picture 78, just after a kill of three replicas, states `observation_age_s` 1 for a true 2.18 s. |
| `arctic-slow-scans` | 7207 | 0, 3 | 0, 3 | |
| `radio-roots` | 7208 | 0, 0 | 0, 0 | |

## Reused numbers, and meeting partitions

| case | what was wrong | now |
|---|---|---|
| Two partitions meet, and a target has the older of its two IDs (3 of 24 seeds of `rejoin`) | A reset lists no ends, so the accepted change to an older ID was not seen as one | It is accepted if the old ID is absent and the new one is older |
| A radar returns after 100 s, and has reused the number of a track's only source (1 seed in 200) | Listing that number broke `no_silent_drop`, listing none was a ghost at once, and ending the track was premature | A stale track may have no source for the 5 cycles of a resumption. Excusing the early end instead would have accepted a new ID |
| The first picture of a partition inherits a ship with a source whose number now names an aircraft | Only a stale track could mean the earlier use | So can a fresh one, if an established radar's source in it is the target of that use. Asking whether the radar could be heard failed across a one-way cut |
