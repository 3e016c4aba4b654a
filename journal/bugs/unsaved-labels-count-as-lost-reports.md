# After a start without a backbone, tracks bypassed the heads

**Found by** the expected failure `radio_roots`, as `headless_tracks` in cycles 10 to 12.

**Cause.** The root asks for no bypass while the labels of a backlog are under way, and assumed that they take two cycles. But labels leave
only with a saved picture, and on slow radios saving lagged by up to three cycles. Radars held back the tracks that waited for a label,
and the root took their silence for lost reports. Up to 1,000 tracks a cycle then bypassed the heads.

**Fix.** The two cycles count in saved pictures.

**Test.** `no_track_bypasses_the_heads_while_the_labels_of_a_backlog_are_unsaved`.

| `radio_roots`, 16 cycles, seeds 101 to 140 | pass | `headless_tracks` | `track_too_old` | `picture_gap` | `source_unlisted` |
|---|---|---|---|---|---|
| before | 16 | 23 | 2 | 3 | 1 |
| after | 34 | 4 | 2 | 1 | 1 |

**Wrong guesses.** Data that had arrived but was not yet fused does not count as missing. A radar that ignores its missing labels while a reply
is incomplete removed only a part: the root also asked for tracks that it had bound.

**Cost.** After a backlog, a lost report is noticed as much later as saving lags.

**Open** (`radio_roots`). The 4 remaining seeds were not traced.

## A birth had no slack

After the commit "Shed by one load level, and let radars claim announced labels", `radio_roots` failed on 26 of 72 seeds instead of 11.
Most added failures were one to four tracks that were too old in cycles 9 to 12.

**Cause** (seed 22). Entries of 16 to 29 kB take over a second to commit, so every second picture is skipped and a label takes four
cycles. A paced birth was repeated only in its third cycle. If that one report missed its picture, the track was four cycles old.

**Fix.** A radar sends up to 10 ordinary births in every cycle until their labels arrive.

**Test.** `a_few_ordinary_births_are_sent_in_every_cycle_until_their_labels_arrive`.

| 16 cycles, seeds 1 to 48 | pass | `track_too_old` | `source_unlisted` | `picture_gap` |
|---|---|---|---|---|
| before | 30 | 11 | 2 | 4 |
| every primary source is repeated after 2 cycles | 33 | 9 | 6 | 5 |
| **ordinary births in every cycle** (without the limit of 10) | 36 | 3 | 6 | 3 |
| that, and every overdue primary source | 35 | 4 | 6 | 5 |

With the fix and other changes of the same day, 11 of 72 full runs fail, which equals the budget. `source_unlisted` (7, budget 2) and
`not_watching` (5, budget 0) are still over theirs.

**Wrong guess.** The halved update rate: with the level capped at 85, 16 of 24 seeds passed against 17.

**Open.** The other failures are starts that end just after the warm-up, and commits of over 3 s. On seed 6, once, a replica never caught up. A later search did not repeat that: on seeds 1 to 40 no replica lagged by over 5 entries, and on 12 seeds one that was paused for 20 s caught up.
