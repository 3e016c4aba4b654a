# The fault search

## Design

Each seed draws 3 to 40 radars, 1 to 5 roots and 2 to 8 overlapping faults (`docs/simulator.md`). A
seed takes about a second, and finds more than a shipped scenario of 5 minutes: faults start at any
phase of a cycle, and in a small network one fault can take all heads or all replicas.

The extra hazards (`Stress`: duplicated and late frames, torn writes, read probes) are on only here, so
that `simulate` stays comparable with `up`.

A run in which membership was never stable for 10 cycles checks nothing under `balance`, which counts
as a failure (3 of 300 seeds). Passing such seeds would loosen the rule. They are run for 300 s instead.

| drawn | range |
|---|---|
| network | 1, 3 or 5 roots, with or without a backbone; 3 to 40 radars, dense to barely connected, with unequal reaches; 4 origins, one at the antimeridian |
| radios | 2 or 10 Mbit/s, up to 15% loss and 10% outages; up to 5% of the frames duplicated, and 5% held back for up to 2.5 s |
| sensors and targets | scans of 1 or 2.5 s, bias, and crowds or formations that appear and vanish |
| faults | 2 to 8 of any action, overlapping, 0.2 to 15 s long. A kill tears the unsynced writes |
| drifting group, in 30% of the seeds | 1 to 8 drones that cross the sector at 60 to 250 m/s for 150 s, with a reach of 7 to 25 km; half of the groups have air targets that travel with them |
| long faults, in 35% | 1 or 2 of 20 to 120 s: a partition, kill, pause or total jam of every root, or of the west or the east of the sector |
| manoeuvres, in 50% | ships accelerate at up to 0.5 m/s², and aircraft at up to 3 m/s² and climb at up to 20 m/s |
| slow disks, in 40% | 1 to 3 times, any number of the replicas sync 10 ms to 3 s more slowly, from shortly before another fault |
| fault budget | over the whole run, only a minority of the replicas lose or roll back a disk, and only a minority have a wrong clock |

## Progress

| state | passed |
|---|---|
| first run, `nu-ftg` clustering, which breaks `balance` by design | 6 of 150 |
| ends kept across failovers; `balanced` clustering; checker corrections | 233 of 300 |
| own picture while starved; stuck reports go to another head | 277 of 300 |
| ends dated at the last list | 946 of 1,000 |
| dead heads forgotten by the root; inherited tracks limited | 957 of 1,000 |
| at the commit "Test the fixes of the fault search, and record them" | 961 of 1,000 |
| before the second round of fixes, seeds 7000 to 7999 | 947 of 1,000 |
| near its end, 700 seeds each from 40001, 41001 and 42001 | 2,068 of 2,100 |
| at its end, 700 fresh seeds each from 60001, 61001 and 62001 | 2,073 of 2,100 |

Other changes went in between these rows, so the differences are not those of one change alone.
No seed has broken `saved_cycles` or left a replica behind. Two, 52467 and 110075, gave an out-of-date read (see below).

## Causes found

| symptom | cause | fix |
|---|---|---|
| ghosts after a failover (20 of 150 seeds) | The picture is the whole replicated state, but did not say that a track's sources had ended. | `Picture::ending`. Dating re-reported ends at the last data was the alternative, and cannot help when the radar restarts with the leader. |
| doubles and new IDs after healing (8 of 150) | A radar dropped an end once a partition root had confirmed it, so the global root kept the old source and refused its successor. | Ends are kept until the global scope has them, and repeated with each upload. |
| untrue ages after healing (44 of 150) | A refused source copied the age of a stale track. Labelled data refreshed a track before its new sources were known. | No copy of older data. The first data after a gap waits one cycle for a sync. |
| a panic (1 of 300) | An election returned to the same partial scope. Its second registry issued IDs that it had just adopted from the radars. | The first registry is suspended and resumed. |
| no partial picture (12 of 300) | Noticing a lost majority, the election and the first transfer add up to over 3 s. Links with 90% loss carry beacons but no pictures. | The radar serves its own tracks once in four cycles. Doing so in every cycle would hide each larger picture that is under way. |
| a double after a pause (1 of 300) | The end was dated at the first list after the pause, so the restarted track seemed concurrent. | Ends are dated just after the last list that held the track. |
| no fresh track for 5 cycles after all heads died (10 of 1,000) | The root kept sending detours to dead heads. The radios carried ten times their load. | The root uses only heads that it heard in the last cycle. |
| ghosts in a partition (3 of 1,000) | A replica inherited tracks from an old saved picture, and could not learn their ends. | Inherited tracks over 4 cycles old are left out. |

Two wrong guesses:

- Combining every late stuck report in place also stopped the circling, but raised the seeds with
  headless tracks from 15 to 52 of 1,000. It was taken out again.
- Leaving out all inherited tracks made the first partial picture of `reference` hold 73 tracks, which
  turns the next delta into a keyframe.

## At full size

`reference` with three of five replicas killed at 12 s, and a client on a radar:

| change | violations of `partial_label` | first picture of the partition at the client |
|---|---|---|
| own picture while starved | 167,997 | 20.8 s |
| one transfer across changes of scope, as a delta against the last global picture (62 kB, not 725 kB) | 87 | 14.6 s |
| uploads hold only the labels that a partition changed; the client no longer counts an unrequested partial picture as a stall | 0 | 14.5 s |

On healing, the radars uploaded 7,200 labels instead of 220,000. A leader killed between a save and the
next sync made its successor send 146,588 labels. With the bindings dated from the previous picture it
sends 1,307, and the next picture comes after 306 ms instead of 350 ms.

## The second round

Seeds that break a promise other than `balance`. Changes to association, clustering and the mesh went
in at the same time.

| state | seeds |
|---|---|
| start | 31 of 1,500 |
| overdue tracks bypass the heads, from the first cycle on | 22 of the same 1,500 |
| the same, but not while the network forms | 8 of the same 1,500 |
| three later builds, each on fresh seeds | 16 of 2,400, 20 of 2,400, 22 of 3,000 |
| near the end, seeds from 40001 | 23 of 2,100 |
| end, seeds from 60001 | 13 of 2,100 |

Only the first three rows compare like with like, and the fixes were made on those seeds. On fresh
seeds the rate has stayed between 0.6% and 1.1%, because each later fix removes a kind that is rare.

| symptom | cause | fix |
|---|---|---|
| A radar delivers nothing for four cycles after its heads pause or die. | Reports are acknowledged hop by hop, so they can expire without the radar noticing. | [Overdue tracks](overdue-tracks.md) |
| a new ID after an outage of the majority | The 5 cycles for resuming counted from the end, not from when the root learned of it. | They count from then, and are 8 while the radar is not heard. |
| A stale track never merges with a fresh one. | A restart was published before its radar had reported the old end, and then its data stopped. | A new track waits up to 3 cycles for the ends, and is compared again before its first picture. One that is already coasting is not published. |
| a double after a failover | The new leader dated every source at cycle 0, so a restart seemed concurrent with the track that it resumed. | The sources of a track that is new in the last saved picture are dated at the picture before. |
| doubles after a failover just after healing | Radars dropped a partition's ends before the global scope had saved them. | They keep them until then. |
| A client on a radar gets a reset in place of ends. | A late picture was not served, which broke the chain of changes. | The node passes on the ends of each picture that it skips. |
| an out-of-date read, once in over 15,000 seeds | A replica that had just rejoined got a confirmation from another one, and then answered a remote client from its own older pictures. | It answers only if its own newest picture is the one that it has published. |
| an old list taken as fresh | Two pauses of equal length looked like a steady clock error, and a step of the clock hid a pause. | `crates/node/src/list_age.rs` |
| a gap after a one-way cut of the leader | Followers waited a whole lease for a leader that had stepped down. | Its status ends the lease. |
| late pictures after a failover at full size | Each late track postponed the closing of the cycle. | Under 3% of the missing tracks do not. In short runs at the reference load, the longest gap fell from 1,403-1,788 ms to 1,338-1,519 ms. |
| incomplete pictures for as long as the leader is jammed | It heard enough followers to keep its lease, but few tracks. | [It steps down.](partition-roots.md#a-jammed-leader) |
| missing targets in a partition | several | [Partition roots](partition-roots.md) |

At full size, simulated shortly before the last few fixes:

| scenario | seeds | runs without a violation | longest gap, ms | p99 track age, ms |
|---|---|---|---|---|
| `failures` | its own, 401 to 403, 405, 406 | 6 of 6 | 1,353 to 1,478 | 230 to 314 |
| `blackout` | the same | 5 of 6; seed 403 misses one target of the corridor once | 1,258 to 1,652 | 264 to 449 |

A later build passed both with their own seed, 411 and 412.

Two more wrong guesses:

- Waiting without a limit for a radar that is not heard kept the IDs, and left ghosts. 7 cycles was one too few.
- After a head dies, an aircraft's only data can be that of a slow radar, 400 m off. Fusing such data
  with the last precise estimate removed both known cases. But `air-formations` then failed on 11 of 48
  seeds instead of 7, so it was taken out.

## The third round

**The failure rate on fresh seeds did not measurably fall.** Each traced kind had about one seed in
1,000 to 5,000, and each batch showed new kinds. With about 8 failures in a batch, differences of
under 5 mean little. Changes to association and to the cold start went in between the rows.

| build | seeds | failed |
|---|---|---|
| start | 21000 to 22999 | 18 of 2,000; 6 in the first 1,000 |
| fallback head, jammed partition roots | 100000 to 100999 | 14 |
| joined tables, detours for overdue tracks, postponed ends | 110000 to 110999 | 10 |
| link estimate, open cycle for substitutes | 120000 to 120999 | 12 |
| pauses, late ends, last samples | 130000 to 130999 | 8 |
| end | 21000 to 21999 | 7, of which 2 also failed at the start |
| end | 140000 to 140999 | 7 |

A failing seed was rerun with three timings, by adding 0.03% steps to its share of duplicated frames.
That tells a fix from luck, but favours the build that did not select the seeds. The first two fixes
below, with those of the client and of the isolated radar, raised 18 such seeds from 12 to 33 passes
of 54. No fix was measured alone on fresh seeds.

| symptom | cause | fix |
|---|---|---|
| All tracks bypass the heads (22382, 22620). | Every head was jammed or behind a marginal link, so the replica combined the reports. | A radar becomes the fallback head. Jammed heads are replaced sooner. |
| A partition has old tracks for 15 s (22329). | Its root was jammed, but still heard. | It gives up its claim. |
| an out-of-date read (110075) | A partition root confirmed a read. The replica returned to the global scope, and answered it with its old global picture. | Only a global reply confirms a read of a global picture. |
| Tracks are too old without a fault (110788). | Long runs of lost beacons counted as outages, so 85% loss was estimated as about 69%. That link cost about as much as a usable route of six hops. | On a lossy link a gap counts up to 2.5 mean gaps. |
| The reports of one head vanish (120559). | It had the only link to the sink, and retried through a neighbour behind it. The packet could not return to its origin. | It may once it is stuck. In the mesh test, 100 of 100 packets arrive instead of 97. |
| Tracks are too old after all heads die (110121). | Stale tracks are not awaited, so the cycle closed before the substitute had reported. | It stays open for up to 420 ms. |
| Two tables of a zone merge, and a head is overloaded (100793). | The heavier table took all load at once. | The lighter side waits for a table that is cut for both. |
| Overdue tracks bypass the heads (100893). | Their detour went to a jammed head, or they had no label and so no detour. | A second head after 200 ms, and a detour for unlabelled tracks. |
| A zone that has ended returns (`one-way`). | An outdated record made its coordinator withdraw the end. | The end stays advertised. |
| The loads sum to over 1.1 (22322, 22540). | A jammed radar became its own root, and combined reports that its heads had received. | It drops those of that cycle. |
| a new ID after a cut (22688, 40456) | The root learned of an end, and the radar was cut off before the restart. | **Reverted.** Waiting for that radar (`c2c4d5d`) kept the ID, but also every track that had really ended. The checker excuses those; the promise and the [audit](independent-promise-check.md#second-check) call them ghosts. |
| a partition's ID after a track break (41256, 100447, 120230) | The new root had no data of the old track. | Radars send the last samples of ended tracks. |
| doubles after a pause (120570) | The first request preceded the first list, but counted as a report of all ends. | Not while its feed is silent. |
| a ghost (120428) | Lost requests delayed the end by two cycles. | The track ends 8 cycles after the true end if the radar has no unbound track. |
| no partial picture (21829) | The client counted 2 s from the arrival of a late global picture. | It also compares cycles. |
| missing targets after a change of the partition root (22534, 42396) | The first picture lacked the reports of the joining radars. | A radar withholds up to two pictures that lack its tracks. |

What failed:

- A fallback head without a limit congested radios of 2 Mbit/s, and caused duplicates (100199). It now
  gets 40 ms of airtime in a cycle, and nothing more after one timeout.
- A jammed replica that joined a radar's partition got no pictures for its clients. It now keeps its own.
- Restarting all 5 cycles of a postponed end left a ghost after 3 s of lost requests.
- A head now sends its overdue tracks by 250 ms. That was a wrong guess for 120559, and its gain is unmeasured.

At the end, `failures` and `blackout` kept every promise with their own seeds. Their longest gaps were
1,389 and 1,593 ms, and their p99 track ages 285 and 425 ms.

## Still open

The goal that 1,000 seeds pass is missed: about 7 fail. Most break one promise for a cycle or two.

- `head_overloaded` in networks of two to five heads, when radars that are jammed or behind a marginal
  link come and go (21236, 21743, 21875). A fallback head with a few tracks beside a working head is one such case.
- Every head lies behind a marginal link and works, so the root's part has none (21420).
- Every radar is jammed, so no fallback head can be reached, and the replica combines the reports (120288, 130349).
- All radars restart, and the first picture of a crowd lists only the anchors of sources that are already due (130350).
- Association: false merges and doubles of tracks with one or two radars (21989, 140393, 140878).
- A partition root inherits a track whose radar never joins it, and so cannot learn its end (41169).
- A failover without a backbone can take over 3 s (130970).
- A radar that restarts with a wrong clock roots a partition whose cycles are too old for clients (130631).
- No radar ever has a usable link to a replica, so nothing is checked (62662).
- A jammed radar is its own root for a cycle, labels 136 tracks, and rejoins a partition that has other
  IDs for them (140382). The build at the start of the third round passes this seed with three timings.
- Not traced: 21796, 21958, 140166, 140411, 140725, 140913.

A seed shows its failure only with the build that found it, because any change of timing changes the run.

## After the rewrite of the association

| build | seeds | passed |
|---|---|---|
| before the fixes below | 1 to 240 | 221 of 240 |
| with the first | 1001 to 1240 | 220 of 240 |
| with all but the last | 5001 to 5300 | 275 of 300 |

Each fix removes its failure from the listed seeds, but the pass rate did not measurably change: the
failures are spread over about 20 kinds, none above 2% of the seeds. No seed broke `saved_cycles`.

| symptom | cause | fix |
|---|---|---|
| `wrong_observation_age` of a fresh track (13) | A reboot removed a source whose data of that cycle was already fused. | The bound on the age also applies to fresh tracks. |
| the same (1204) | A track got the estimate of a proposal, but only some of its members. | Its data counts as unlisted. |
| the same, of an ended track (187) | A late end made it forget earlier ends, and the rest looked complete. | It records that it has forgotten some. |
| `false_coverage` after healing (78, 83, 1116, 1196) | Sources bound since the last request offset unpublished ones. | Unbound and unpublished sources are added. |
| `not_watching` of a fast radar (1078, 1232) | Sources that a report had ended counted as unbound until the next request. | They leave the stated count. |
| `wrong_observation_age` after a long cut (5003, 5191) | The first report ended a later source with the same number, and that end dated the last observation of the old one. | A report proves a source alive only until the last request. |

Still open:

- `ghost` and `ended_source_listed` in a partition (15, 187, 237). The radar reported the end to an
  earlier partition of the serving node, and never joins the present root, which has the track from a
  saved picture. The checker keeps such ends across changes of the partition, although the promise
  judges them within it. Counting from the last change removes these violations. Leaving out inherited
  tracks should too, but would empty the picture of a replica that is cut off from all radars.
- `id_changed` after a reboot within a long cut (21, 1191, 1199). The ships had slowed down unseen, and
  `RECOGNITION_MARGIN` also applies to a track that has ended and so can hide no target. A margin of -2
  for such tracks passes 21 and 1191, and leaves 2 of the 3 changes of 1199. On seeds 7001 to 7160,
  margins of 1.5, -2 and -4 all pass the same 149. On 8 seeds of `rejoin` all pass 1, and -2 lowers the
  ambiguous cases of `exactly_once` from 712 to 676.
- Doubles and ambiguous cases beside tracks that have been stale for over 22 s (78, 83, 134, 139, 177).
- `id_moved` to an aircraft on the opposite course, 1.7 km away after a gap of 6 s (46).
- `wrong_observation_age` of a fresh track that lists only sources of radars which have not synced yet (5242, 5295).
- `false_coverage` in the first picture of a fast radar, whose new tracks offset missing ones (1050).
- Not traced: `head_overloaded` (88, 96, 111, 136), `wrong_age` (1102, 5106, 5295), 5105, 5246.

All three tests below are restored since: see [manoeuvres-and-gaps.md](manoeuvres-and-gaps.md) and
[clustering-head-placement.md](clustering-head-placement.md). What follows is the state before that.

Neither of the two changes above is made. Counting from the last change of a partition would also forgive the ends that an
unchanged root merge has learned, and the margin of -2 was chosen on the failing seeds and gains nothing on fresh ones. So the
test of seeds 1 to 32 names the failures of seeds 15 and 21 as known, and allows no other.

Three more tests tolerate defects, and are to be restored:

- Root input has grown, because tentative sources travel singly: 1.32 on `clumped` and 1.16 on `one-way` in runs of 20 and 25
  cycles. Their former limit of 1.15 was right.
- The test of long uploads has 4 ambiguous changes of ID after a reboot within a long gap, where the promise allows 2. It allows
  those 4. They resemble seed 21, but are not traced.

Another author reviewed these changes, and found that they and the two known seeds are unmet promises or regressions, not wrong
tests. The same review of other changed tests:

| test | verdict |
|---|---|
| A stalled merge finishes 5 or 6 consecutive cycles, instead of exactly 5 | Sound: the count depends on where the window ends. |
| The pure layers may use `rayon` | Sound in principle. The test across thread counts is probably too small to split the survey's chunks. |
| Boats that start within their errors end over 60 m apart | 10 m asked too much, but 30 to 60 m is now untested. |
| Clutter of two radars, with buoys | Its warm-up also grew from 5 to 20 cycles. A sparse or new sector, where 16 of 20 pairs merged, is now untested. |

## Seeds traced at 63ddf41

| seed | kind | cause |
|---|---|---|
| 970042 | `id_changed` | [A track break after a long outage](bugs/outage-shortens-a-track-break.md). Fixed. |
| 960020 | `missing_altitude` | [An old picture labelled a reused number](bugs/old-picture-labels-a-reused-number.md). Fixed. |
| 970387 | `wrong_age` | [An error of the checker](bugs/checker-rejects-age-after-a-gap.md). Fixed. |
| 970337 | `ended_source_listed` | Two ends missed a picture as their head died, and the next picture was not saved. One radar was then paused for 120 s. Open, as [`unsaved_ends`](bugs/ends-lost-with-the-leader.md). |
| 970153 | `false_coverage` | Radars restarted 0.16 s before a cycle, and their first requests arrived 7 ms after its picture. Open, as `brief_restarts`. |
| 970149 | `wrong_observation_age` | The report of a source that a partition had added arrived 30 ms before its upload. Open, as `a_source_that_a_partition_has_added`. |
| 970091 | `source_unlisted` | A head died on a shared channel of 2 Mbit/s. Four cycles closed at their deadline, and the failing one lacked 218 of 535 tracks. Open, as `saturated_channel`. |
| 970000 of `island-relay` | `missing_altitude` | Open, as [an upload without an altitude](bugs/uploaded-source-lacks-altitude.md). |
| 960011 of `tour` | `head_overloaded` | A radar with an overdue track was a head with a load of 1, beside the only other head of its partition. Open, with the networks of few heads. |
| 960024 of `tour` | `double` | Open, as [`crowd_beside_partition`](bugs/crowd-beside-partition.md). |

On top of 9c8777f, these fixes and [that of overdue tracks](bugs/lost-request-ends-wait-for-overdue-track.md) take the seeds 970000 to 970099 from 97 to 99 passes, and none fails anew. One of the two is 970091, which passes only because its timing changed.

## Causes at 720449a9

41 of the seeds 300000 to 300799 failed. No traced cause has over 3 of them.

| class | seeds | causes |
|---|---|---|
| `head_overloaded`, for 1 to 3 cycles | 8 | A [moved site](clustering-marginal-links.md#a-site-that-moves-at-the-moment-of-contact) (372, fixed). Zones that change their head counts in different cycles, or for a zone that withdraws (174, 081, 507). A departing group (292), a head in an outage (373), a lone radar that rejoins (136). 756 is not traced |
| other `balance` | 5 | Loads that count twice, and a few tracks without a head. Not traced |
| incomplete or late partial pictures | 6 | Not traced |
| `false_coverage` | 4 | A list that was pending at a pause counted as new, since its age ran from when it was handled (703, fixed; 368 looks the same). A restart just before a picture (712, 713) |
| `hinted_share` | 3, with 368 | Half of the radars are away for 120 s. In three later seeds all 78 sampled hints were right, so the picture is true and the limit of 2% is what fails |
| targets after a long gap | 4 | [A withheld first picture](resumption-and-doubt.md#the-mean-of-all-scans-and-a-merge-that-names-its-rivals) (143, fixed; 009 looks the same). 452 and 491 are not traced |
| `ghost` | 2 | The radar or the roots fail within 4 cycles of an end, so the restart window is never stated |
| `id_moved` | 1 | In the first cycles, a lone source is confirmed for lack of a rival. Its neighbour's sources take its track, and the swap follows a cycle later (534) |
| others | 9 | Gaps, doubles and ages, one each |

The feeder's replay moved no ID on seeds 1 to 4. Seeds 2 to 4 have 1.35% to 2.0% of the tracks beyond 3 `accuracy_m`, against a limit of 1%. Most are
long moored ships that every radar plots 60 to 130 m towards one side.

## Causes at 35e80780

15 of about 290 seeds from 7100000 failed. None moved an ID beyond the allowance of ambiguous cases, and none of these is fixed.

| class | seeds |
|---|---|
| Half of the radars are away for 35 to 120 s: over 2% of hints, or too many ambiguous doubles and changed IDs | 6 |
| `balance`, for one cycle or a few, each in another situation | 5 |
| An incomplete partial picture, a restart just before a picture, a late end, a velocity error | 1 each |

The first class needs a change of the promise. It requires a hint for 80% of the targets that cannot be recognized, and allows hints on 2% of the tracks, however many those targets are.
