# Who holds the evidence: tentative sources in place of claims and samples

## Problem

With field sensors, the first design had a violation share of 2.5 × 10⁻² on `field` (94,435 duplicate tracks), and a duplicate share of 0.23 under the independent feeder. Seven mechanisms changed bindings, and a cluster track did not say whose data it held. [association-model.md](association-model.md) has the score, and [sensor-models.md](sensor-models.md) the errors. This entry is about where decisions are made and what travels.

## Options

These were compared on paper. The sizes are calculated for `reference`.

| option | cost | why not |
|---|---|---|
| Heads accumulate scores and decide | no airtime | A corridor head owns 2 km², and about half of that is within 3 sigma of an edge, where it sees false vacancies. That caused most faults of the first design. Scores are lost when regions move. |
| All sources go to the root singly until confirmed | cold start 1.0 MB up, against 0.45 MB | Too slow at 2 Mbit/s. |
| **The same, but a head proposes new sources that have no rival as one group** | cold start about 0.62 MB | chosen |
| A tentative source has no label | simplest state at the radar | The label digest could no longer be derived from the saved picture, so every failover would cause 600 uploads, and a partition would lose the IDs of crowded tracks. |
| **Every bound source has its label, and each reply lists the numbers to send singly** | 10 bits more in 3% of the rows | chosen. The list is state, so a lost reply costs a cycle and nothing else. |

The whole state of the merge is not replicated, although the design asked for that. A score for each source would have added about 10 kB to each entry, and it decays in 15 cycles anyway. Bindings are in the picture, and tentative flags and biases are at the radars. So `restore(save(state))` makes the same decisions for confirmed sources, but starts tentative ones without their history. The cost of that was not measured on its own.

The first build held `small` on its first run. On 40 cycles of `field` it had a violation share of 2.1 × 10⁻⁵, and 1.09 root rows a track on `reference` (the first design had 1.04 without its samples, and 1.26 on `small` with them).

## Faults that the search found

`search` seeds 2000 to 2479, and `rejoin` seeds 2000 to 2039. Other work changed the checker and the radio between rows, so only the named counts compare.

| cause | sign | change | after |
|---|---|---|---|
| The gater divided by the sum of no densities, which is −0.0, and its gate became NaN whenever the query's own cell was empty | its unit test | a lower bound before the division | `search`: 26 seeds with `double` became 8 |
| An ended track and its restart were rows of one radar, so both left their groups at once | 8 of 24 `small` seeds failed to resume a broken track | coasting rows form a batch of their own | 157 of 160 held |
| Two tentative sources each prefer the other to a coasting track, so their track never resumes it | `id_changed` after reboots on 12 seeds | a second pass with whole tracks as elements | 3 seeds |
| A tentative row was matched by number, which the radar had reused inside a partition | one track held targets 17 km apart | the row's label must agree with the binding | not seen again |
| A restored source was dated at the saved picture, although its radar had been silent for 120 cycles, so its end was taken for that of an earlier track | a moved ID | dated at the radar's last request | not seen again |
| An end travelled only in the sync, 0.5 s after the report | `ended_source_listed` on 4 seeds | ends travel with the reports | 0 seeds |
| An ended track listed a name that its radar had reused | `source_listed_twice` on 30 seeds | such names are left out | 0 seeds |
| That left tracks with no source at all | `ghost` on 53 seeds, and a restore that broke an invariant | such a track is lost at once | 0 seeds |
| A track whose newest data came from a source that has ended lists only silent ones | `wrong_observation_age` on 144 seeds | the age is bounded by the listed sources | 18 seeds, before the fix for reboots |

Wrong guess: the tails were changed from 14 to 26 degrees of freedom, and judged, while the gater still had that fault.

## Resuming a track after a long gap

The first model allowed a manoeuvre with a sigma of 150 m and any velocity. In `rejoin`, where one patrol passes over the stale tracks of another, it gave stale IDs to other ships. `model/gap.rs` mixes a kept velocity with a change of course at a kept speed, and recognizes nothing beyond 300 m. The margin is what that must exceed the density of newcomers by. On 40 seeds:

| margin, nats | `double` | `track_too_old` | ambiguous cases in 10,000 checks | `id_moved` |
|---|---|---|---|---|
| the first model | 806 | 2 | 0.34 | 12 |
| 4 | 413 | 405 | 5.8 | 8 |
| 2 | 83 to 147 | 30 | 2.6 | 8 to 9 |
| 0.5 | 349 | 6 | 0.54 | 11 |

Seven or eight of those moved IDs are merges of clutter, whatever the margin. The margin is 1.5. No margin can reach zero: a boat at 2 m/s that has turned is within 300 m of its prediction and must be resumed, while at 1.1 boats a km² another boat is within that distance in a third of the cases.

A long-stale track whose end is reported on its radar's return was lost at once, after 2 cycles, or after 5. On 480 seeds that gave 8 seeds with `id_changed`, 3, and 14 (the last before other fixes). With 5, the stale track still stands when its target becomes due. With 0, a restart after a reboot has no chance to resume it.

## The states of a source

A source is confirmed once every alternative to its binding is less likely by 6 nats: by up to 5 more
against a target with the same velocity, and by 8 more against clutter in its first four cycles. One
that was confirmed by under 13 nats is tested again, at growing intervals. A source also becomes
tentative again if it is over a chi-square of 22 from the rest of its track, or if another source of
its radar would fit that track better. A source that has moved stays tentative until its radar has the new label.
While the sources of a track are far apart, the picture shows the position of their majority.

A label is valid in the scope that gave it. A source to which a partition has passed on an ID travels as
tentative until the next root merge has answered its radar. If another source of that radar has the ID in the
global picture, the label is revoked, and the source is new again. A label of the previous epoch is uploaded once, and counts only for a track that the same boot has held.
