# Passing an ID on, or stating the doubt

## The problem

The first source that reached a stale track took its ID and overwrote its prediction, so the choice was never tested
again. The checker sees little of this, since it cannot blame an ID whose sources have all ended. Counted from the true
targets, 92 of 9,230 resumptions of `harbour-restarts` went to another boat. Each rule that had been added against
one such case (`begins_outside_break`, rivals, a second assignment of ended tracks) caused the opposite error elsewhere.

## The design

The associator forms tracks of current data only; a stale track still attracts sources, and is then taken out again.
One assignment then matches whole new tracks with stale ones. The log odds of a pair are the best total with it, less
the best total without it, so rivals on both sides count. Loopy belief propagation was rejected on paper: on two boats
and two tracks with high scores, the commonest case, it converges to certainty.

## Calibration

Wrong / right pairs by their log odds in the third cycle, before `HELD_TARGET_ODDS` was added:

| scenario, and the best alternative | −3 | −1.5 | 0 | 0.75 | 1.5 | 3 | 5 |
|---|---|---|---|---|---|---|---|
| `crowd_beside_partition`, another track | 73/6 | 40/20 | 14/17 | 6/15 | 6/54 | 2/74 | 0/80 |
| `stale_ships`, a newcomer | 2/0 | 1/8 | 0/15 | 1/40 | 0/220 | 0/355 | 0/1037 |
| `long_partition`, a newcomer, over 300 m off | 50/18 | 15/48 | 3/22 | 0/16 | 0/33 | 0/46 | 0/25 |

Odds against another track are calibrated. Odds against a newcomer were about 1.5 nats too low, since the radars of a
stale track have seen its neighbours too. The last row would allow merges beyond 300 m, but only because newcomers are
rare in that scenario, so such a pair stays a hint.

## What each change gained

Violations, on the seeds that chose the parameters:

| change | scenario | before | after |
|---|---|---|---|
| The assignment alone | `harbour-restarts`, 12 seeds | 49, and 73 wrong resumptions | 174, and 8 |
| | `stale_ships`, 12 seeds | 143 | 33 |
| | `crowd_beside_partition`, 24 seeds | 43 | 163 |
| An ended track whose match stays a hint ends after 5 cycles | `harbour-restarts` | 174 | 45, and 16 wrong |
| A lead counts from odds of 0, and earlier cycles add to it | `crowd_beside_partition`, 28 seeds for 24 | 163 | 47 |
| Two plots without altitude are ranked at their implied altitude | `air-raid`, 12 seeds, doubles before cycle 70 | at least 16 | 2 |
| A lead needs 2.5 nats after a long gap, and its sum decays | `stale_ships`, 32 seeds | 72, and 11 wrong | 63, and 5 |
| &nbsp; with 4, and with 6 | | | 207 and 3; 518 and 2 |
| 8 nats for a merge at once, in place of 5 | 1,000 boats whose radars reboot in two steps | 2 moved IDs | 0 |
| 4 nats for a restart after a reboot | 500 boats, a power loss of 40 s, real processes | 500 new IDs | 248 |
| Also 5 cycles for every ended track, in place of 2 after a long gap | the same | 248, without hints | 17, all with hints |

Doubt has a price in the checker's terms. A hinted double is a violation, and a wrong merge of two close ships is at
most an ambiguous case. So `crowd_beside_partition` counts worse than before, although nearly all its violations carry a hint.

## Hints between current tracks

A track names its neighbours if each of its sources could join one at a loss of under 4 nats. At first a swap counted
too, so both tracks of every close pair had a hint, and crowded scenarios exceeded the 2%. A neighbour that shares a
radar now counts only for a single source, at 8 nats. On `harsh_sensors` 0.9% of the tracks then have a hint, and so
have 33 of 41 doubles. A loss of 8 nats for every single source gave 1.6%, so it applies only beside at most one other track.

After a long gap a hint lasts for minutes. On `long_partition`, hints from odds of −3 marked 2.2% of the tracks, from −1.5
1.7%, and from −0.5 1.5%, which is used. One seed in ten still exceeds 2%.

## The accuracy of mixed tracks

In the feeder's replay, 1.69% of the tracks lay over 3 `accuracy_m` off, and two thirds of those were moored boats with
a neighbour's sources. Adding the squared distance to the best rival, times its probability, gave 1.16%; all rivals
1.07%; and holding that for 10 cycles in place of 3, 0.86%. All three figures are of the one seed that CI runs.

## What failed

| attempt | result |
|---|---|
| Dissolve a whole group into its neighbours if that gains in sum | `harsh_sensors` 131 violations to 149, `harbour-restarts` 62 to 68 |
| A longer memory for settled sources (a score of 10, and at most 3 nats against it a cycle), in place of an offset for each source | `squall-line` 56 to 46, `harsh_sensors` 131 to 128 with more ambiguous cases. Only 2 of 8 traced doubles were outliers of long-bound sources, so the offset was not built |
| Confirm a source at 9 nats | 23 fewer missing targets, and 13 more doubles |
| A false merge costs 2 nats, in place of 1 | `squall-line` 56 to 86 |
| No misses count against any track in the first round of a new source | A misaligned radar in dense traffic was no longer corrected |
| Count the misses of a track that ended as evidence of clutter | The score fell so far that the pair was no hint either. It is now a condition of the merge |
| A hint to a track that has ended | Kept for 30 cycles, it put a hint on over 2% of the tracks after a long outage of all nodes. So a hint ends with its track, which an ended one does after 5 to 8 cycles |

## Causes that a second sweep found

Each row is one change, on the seeds that showed its cause.

| cause | change | before | after |
|---|---|---|---|
| A wrong plot displaces a local track for several scans, and its source leaves the ship | The radar sees the jump, and widens the stated error | `squall-line`, 10 seeds: 63 violations | 18 |
| &nbsp; That kept a track which had jumped to another target bound for over 15 cycles | Only while the displacement shrinks, and not after a change of velocity | | 26, and such a source leaves within 7 cycles |
| A restored track had the velocity error of one radar | That of the mean of up to 4 | `crowd_beside_partition`, 40 seeds: 9 violations, 171 ambiguous | 7 and 146 |
| Manoeuvres had the acceleration and the climb of a ship | Both grow with the speed | `air-raid`, 15 seeds: 25 | 17 |
| One lucky scan merged two aircraft that had been two for 45 cycles | Up to 8 nats against it, in place of 4 | `air-raid`, 10 seeds: 17; `harsh_sensors`, 20 seeds: 78 | 9; 65 |
| A track beyond the recognition radius was ended as soon as it had a hint | It stays for its 5 cycles | a distant restart had no hint | it has one, but so had 5% of the tracks after an outage of 11 minutes |
| The odds count only the best rival, and after minutes every track is one | Such a hint needs a share of the probability of all pairs | 5.0% of the tracks | 4.1% at a share of 0.35, 1.4% at 0.5, 0.3% at 0.7, each also without the odds of a reboot at the edge of the coverage. Only a share of 0.6 is used |
| Two tracks that resumed after a reboot were merged, when one had resumed with a neighbour's source | The one whose prediction fits worse becomes stale again | 2,000 boats: 26 changed IDs, 10 of them moved | 4 and 2 |
| The sources of a neighbour outvoted the one that had resumed a track, since all were equally new | For 10 cycles the ID goes to the group that fits its prediction best | 1,000 boats: 6 changed IDs | at most 4 |
| The odds of a held target also favoured a match that needs a manoeuvre | Not above a cost of 7 nats in a short gap | `stale_ships`, 30 seeds: 40 | 37, which is no clear gain |

On real processes, traces of a restart of all nodes showed two fragments of one vessel, from different radars, that
competed for its track. That looked like the cause of the moved IDs, and three rules were built against it: defer the weaker
fragment, count a resumed track as a rival, and count a track that another radar's fragment holds. Together they
gave 29 changed IDs for 26, and 7 for 4 beside the undoing. Once a radar kept its bias across a restart of the roots,
6 real runs had no changed ID with or without the first rule. The commit "Defer a fragment of a target's sources in the resumption" has it.

Merging earlier only trades doubles for wrong IDs. On 40 seeds of `crowd_beside_partition`, a lead of 2 cycles in place
of 3 gave 120 ambiguous cases for 145, and 19 wrong merges for 13. A merge after 2 cycles at 4 nats gave 137 and 15.

## Still open

On one seed of `long_partition` with 2.0% of hints, 483 of 489 sampled hints were right. Letting them expire would only withhold true statements, so they stay.
A lone radar that enters a dense lane of stale tracks cannot tell every ship from its neighbours within 4 cycles. Most
other violations are clutter that joins a ship which its radar lacks, and tracks whose only plot is an outlier.

## The mean of all scans, and a merge that names its rivals

5 of 6 failing seeds of `tour` had a lone radar at the edge of a lane of stale tracks. A traced pair had odds of 3.8, 3.9 and −0.7 against a swap. The third
scan reset its lead, although the first scans meet the best prediction, and the ship was duplicated for the rest of the partition. And a merge at 1.5 nats named no rival.

120 seeds of `crowd_beside_partition`, with about 4,500 resumptions. Wrong ones were counted from the true targets, by a patch to the checker.

| rule | seeds that hold | violations / ambiguous cases in the partition | wrong resumptions | of those, without the right hint |
|---|---|---|---|---|
| an unbroken lead of 3 cycles, and 1.5 nats | 58 | 291 / 524 | 68 | 68 |
| the mean odds of 3 cycles or more, and 1.5 | 66 | 242 / 455 | 79 | 79 |
| &nbsp; of 2 cycles | 67 | 181 / 454 | 100 | 100 |
| &nbsp; and 0.75 | 73 | 58 / 229 | 100 | 100 |
| &nbsp; and 0 | 78 | 17 / 140 | 116 | 116 |
| **0 against other tracks, 1.5 against a newcomer, and the merged track names its rivals** | 79 | 17 / 147 | 114 | 40 |
| &nbsp; of 4 cycles | 75 | 16 / 157 | 91 of 4,200 | 38 |

So more IDs are on a neighbour for the time of a cut (80 ambiguous `id_moved` in 120 seeds, against 26 in 60), and fewer of them without a hint.
The lower limit applies only while the old sources last, because their labels take the ID back. The sources of such a track are tested again when its radars
return; without that, a source stayed on a boat 60 m away. After an end or a long gap the limits are unchanged. There, 1.5 and 0.75 in place of 2.5 gave
43 and 46 wrong resumptions for 31 on 80 seeds of `stale_ships`, and 609 and 540 cases for 937.

**A track that cannot merge does not wait.** One whose only hints need an unseen manoeuvre was withheld for two cycles, like a possible duplicate.
By then its rebooted radars were established, and the stale track counted as too old. **Wrong guess:** that the stale track ends too late. A scenario with the same reboots passed at 5 cycles, because its new tracks came in time.

`tour` then held on 44 of 48 seeds from 31000; 18 of the first 24 had before. With the later changes to the reports and the root merge it held on 34 of 50 seeds from 61000.
Eight of those fail in the first judged cycle of the partition, which none of the 48 did. In the traced one (61019), a source that began in cycle 58 was first bound in 61. The change that delays it is not identified.

## The rules of resumption and ends

One optimal assignment matches new tracks with stale and ended ones. The log odds
of a pair are those of the best assignment with it, against the best without it.

| log odds | result |
|---|---|
| 8 or more | The two are merged under the older ID. |
| above 1.5 (2.5 after 22 s without data), as the mean of 3 cycles or more. Further cycles at most double that mean | The same. |
| above 0, and 1.5 against a newcomer, if the old sources have not ended and the gap is under 22 s | The same. Their labels undo a wrong merge when they return. |
| above −3, or −0.5 after 22 s without data | The new track gets a new ID, and names the other in `possibly`. The stale track is unchanged. |

A merged track names the rivals of its match until all its radars are heard.
A pair stays a hint while one radar holds both tracks, if the old one was probably clutter, or if after 22 s the new track is over about 300 m from the straight prediction.
Such a distant pair is a hint only with 60% of the probability of the new track's pairs. An ended track whose best other match is still a hint after 5 cycles ends as `lost`.
A current track also names the neighbours that all its sources could join at a loss of under 4 nats. A source that leaves its track after 15 cycles, for no other, names it for 15 more.

IDs go to the groups by an optimal assignment, in which each source votes by its age and that of its
binding. If two IDs fall to one group, the older survives and the other ends as `merged`, into
the track that has its listed sources at the next picture. A group without an ID gets a new one, and names `split_from` if its sources had another. Two tracks that one radar held until its reboot are not merged in the 10 cycles after they resume: the one whose prediction fits worse becomes stale again.

| a track | ends |
|---|---|
| whose sources have all ended | as `lost` after 5 cycles, or after 8 if a restart may be under way. These count from the report of a late end, or from the end of a root outage. It stays stale until each of its radars has stated the 3 cycles after the end, or 3 cycles of a new boot, and has reported the sources that began in them; and while a new boot holds its number without a position. It waits for no rebooted radar that is out of range, or that another has refuted. Probable clutter, which one radar held for under 10 cycles, waits for nothing beyond 8 cycles. |
| that is stale beyond the limit | as `expired`, but not in the first 10 cycles of a root merge. So a root outage of any length renumbers no target that its radars held throughout. |

The saved picture holds every binding, and its [root state](../docs/archive-format.md#root-state) the births, the
prefix of each log, and the errors and vacancies of stale tracks. Each radar holds its labels, which of its sources are
tentative, its bias, and the last states of the tracks that it has just lost. A new leader or a
partition root starts from those. It lacks the histories and the detection rates, which form again within about
15 cycles, and the errors of fresh tracks until their next report. A picture that a radar has fetched
has no root state, so any end of a track number ends the source that it lists.

## No ID beside a rival without a match

The rule above gave a held track its best match despite any rival. A match now needs 1.5 nats if a plausible rival (over −1.5) has no match of its own,
and is otherwise a new ID with `possibly`. 80 seeds of `crowd_beside_partition` from 1000:

| rule | seeds that hold | violations / ambiguous cases | wrong resumptions of about 2,800 |
|---|---|---|---|
| the best match | 59 | 0 / 53 | 60 |
| 1.5 nats for every match | 54 | 152 / 178 | 38 |
| **1.5 nats beside a rival without a match**, in a first version that tested only the stale rivals | 59 | 0 / 53 | 60 |

**Wrong guess:** that this would remove many wrong IDs. Nearly every weak match in a lane is a permutation: one radar has found both ships. Of the 73 merges under 1.5 nats,
20 were wrong. The two worlds of a permutation give the same reports, and the errors stay correlated for longer than the 3 pictures that a double may last. A picture then has three choices:

| choice | consequence |
|---|---|
| new IDs beside the stale tracks | four tracks for two ships, which the promise never excuses while one radar holds both |
| new IDs, and the stale tracks end | an untrue end, no link to the old IDs and their marks, and 53 right IDs lost to avoid 20 wrong ones (not built) |
| the likelier permutation, and each names the other | the right number of tracks, and a stated doubt |

So the last stays, for permutations only. Keeping the stale prediction to revise a merge was not built: each revision is a further change of two IDs, and the labels make it anyway on healing.

## Causes in `tour` and `rejoin`

At 35e80780, `tour` held on 27 of 32 seeds from 71000, and `rejoin` on 26 of 32 from 72000. Each change was first tested on the seed that showed its cause.

| seed | cause | change |
|---|---|---|
| 71006, a moved ID | Two sources were confirmed on each other's boats by 7 and 9 nats, and the leader failed before their retest. A head takes 90 m for a hull | The root state lists the tracks with a pending retest |
| 71011, 71025 | A source was tentatively on a neighbour when the partition formed. Its data replaced the prediction, so no test was left | A partition treats such a source of under 10 cycles as new |
| 71011 | Two new tracks of one ship merged, and the evidence for its stale track began again | The survivor keeps the longer evidence |
| 71002 | After healing, self-reported tracks omitted the sources of a radar that was shown as watching | They count as unlisted |
| 72022, 72023 | A source that was never published stayed a candidate for minutes, and joined a ship after its radar had reused the number | It is none after 10 cycles |
| 73006, a moved ID | Radars that did not yet cover a ship counted as missing it, so the ship 320 m behind merged with it at 0.6 nats | The cost of the range applies to several sources too. This seed was not rerun, since other changes had altered its timing |
| 71029 | A radar left a lane as another reached it, and its tracks were 80 m off | Open |
| 72015, 74002, 74016 | Published clutter merged with a ship, in the traced case at about 1 nat | Open |
| 72012, 72020, 74004, 74008, 74012 | In the traced one, two groups parted at 119 s and their root was heard until 122 s. The first picture of the new root, at 125 s, lacked most radars and said so | Open |

The first two changes and the rule on rivals took a copy of the lane of `tour` from 33 to 35 of 40 seeds, and from 78 to 48 ambiguous cases.

**Fresh seeds show no gain.** Against 35e80780, with all changes below and those to other parts in between, both builds fail 2 of 36 seeds of `tour` from 75000, and 10 of 160 random seeds from 7600000.
Each cause has only a few seeds in a hundred. `rejoin` held on 24 of 28 and on 18 of 24 seeds with parts of the changes. One of those seeds of `tour` has a `confirmed_early` in both builds, which is not traced.

**Wrong guess** for 73006: that a resumption had hidden the overlap of one radar's two sources. Counting it changed nothing, and was taken out.

## Newcomers after a long gap

The score assumes that the lost radars had seen the neighbours of their tracks. That holds where they covered the whole area, and not where they passed through it.
Wrong / all merges after over 60 s, from the true targets, by their total log odds:

| scenario | under 3 | 3 to 4 | 4 to 5 | more |
|---|---|---|---|---|
| `stale_ships`, 24 seeds | 0/73 | 2/135 | 1/192 | 0/1,914 |
| `rejoin`, 28 seeds from 73000 | 10/46 | 0/45 | 0/67 | 0/469 |
| `rejoin`, 24 from 74000 | 4/29 | 1/41 | 2/63 | 0/422 |
| the same, with the learned share | 2/37 | 3/61 | 0/72 | 0/349 |

The root now learns the share of newcomers among the new tracks in the reach of such tracks. It only ever lowers a score: by about 1 nat in `rejoin`, while the merges of `stale_ships` stay as they were.
The gain is small, 5 wrong merges for 7, and at least one more seed has a hinted double. A higher limit for all would cost `stale_ships` right merges for nothing.
For gaps of 22 to 60 s the count called 13 to 18 merges of about 120 wrong, many with nearly perfect fits. That is probably an error of the count, by reused track numbers, and was not traced.

## The accuracy of a ship that is seen from one side

A 400 m ship whose radars all face one end is plotted 100 m off, and no plot shows it. The mean square over all such ships gave 28 m, so each long one was an outlier.
Share of the tracks beyond 3 `accuracy_m` in the feeder's replay, against a limit of 1%:

| change | seed 2 | 3 | 4 | 5 |
|---|---|---|---|---|
| none | 1.44% | 2.09% | 1.22% | 0.88% |
| The probability of one end follows from the known course | 1.43% | 1.92% | 1.14% | |
| &nbsp; and the covariance covers the 99th percentile | 0.94% | 1.35% | 1.01% | |
| Only `accuracy_m` covers it, at the root, from a learned share of long hulls of 1% | 0.38% | 0.69% | 0.58% | 0.29% |
| **The same, from a share of 5%** | 0.38% | 1.04% | 0.58% | |

A wider covariance would also loosen the association, although every radar on that side sees the same end. From a share of 1%, a small sector without any long ship had an accuracy of 44 m,
because the estimate leaves its prior of 5% slowly. So the share must exceed that prior. Seeds 1, 6 and 7 then have 0.75%, 0.52% and 0.55%. Many remaining outliers are aircraft in a steady turn, which all trackers trail alike.
