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
