# The time that a large picture takes to form

It follows [backpressure-of-the-root.md](backpressure-of-the-root.md). The design is in [docs/reports.md](../docs/reports.md#new-tracks).

## What bounds it

At b0aae58e on 26 machines, `scale` formed in cycle 6 and `capacity` in 18.

| case | bound | measurement |
|---|---|---|
| `scale` | The last 0.6% of the targets, and not the volume | Picture 3 has 99.4% on every platform. Nearly all others are bound, but held with one or two sources until claims or repeats arrive, two or three cycles later |
| `scale` on one host | The host | Cycles 4 to 10 use 26 to 31 of 32 cores. The root's registry has under 1, association at radars and heads up to 5, clients up to 6, and page faults up to 7 |
| `capacity` | The leader, with work that could wait | Pictures 2 and 3 add 60,000 targets each, in closes of 260 and 380 ms. Then the claims and tests of those targets begin. Picture 5 adds 32,000, and picture 7 takes 2.2 s to fuse and 2.4 s to replicate |

Replayed on 7 threads, the first 60,000 targets cost the leader about 110 ms of intake, 180 ms for the close, and 270 ms after the picture.

## Changes

1. **Targets first.** If the primary sources need over two cycles, announcements wait for the last tiles. They then pass over the tiles at the nominal rate, and the
   remaining sources follow. A shorter backlog has left before its first labels return, so nothing changes there.
2. **Few tests meanwhile.** The work after such a picture tests at most 1,000 requested sources and 1,000 suspects. It had tested 39,000 rows, on the data that the close had just associated.
3. **A pair without a rival is published at once.** The hold is for tracks that later sources regroup. It now applies to single sources, and to tracks with a doubt or a rival.
4. **No search for a misalignment of a radar that withholds sources**, unless others contradict it. With a change of the suspects that was not kept, that halved the processor time after the first picture, from 1.6 to 0.8 s.

A tenth of `capacity` with a short corridor, simulated, with the counts of the merge scaled by a temporary patch. One seed for each figure. Factor 25 stands for 2.5 on the whole scenario.
These builds made no test at all in place of 1,000, and also published single sources without a rival.

| formed in cycle; cycles 2 to 12 without a picture | factor 16 | factor 25 |
|---|---|---|
| before | 11; 4 | 20 and 19; 10 |
| change 1 alone, with claims at 2.5 times the share | | 16; 7 |
| 1, 3 and 4 | 9; 3 | 13, with the change of the suspects; 7 |
| **1 to 4** | 9; 0 | 12 and 13; 6 and 9 |

The whole of `capacity`, simulated at factor 1 on seed 7101, against b0aae58e. Other work on the merge lies between the two.

| | formed in | missing targets in cycles 6 to 10 | delay of the pictures of cycles 4 to 6, s |
|---|---|---|---|
| b0aae58e | 10 | 5,619, 1,850, 1,148, 414, 61 | 1.6, 1.6, 1.6 |
| all four changes | 8 | 1,018, 338, 229, 102, 59 | 1.3, 1.4, 1.4 |

Change 3 by itself, on the recording of `scale`: picture 3 has 99,785 tracks for 99,424. On 20 seeds of one corridor it left 192 targets missing in cycle 3 for 357, with no double
for 2, and 22 ambiguous changes of IDs for 17. Publishing single sources too gave 183 and 27.

## What failed

| trial | result |
|---|---|
| Postponing claims in every backlog | `up scale` on a saturated host, three alternating pairs: formed in 8, 6, 9 against 9, 6, 6, and the cycles after the warm-up were slower in two pairs. Late pictures delayed the claims, with nothing to gain |
| Claims at the share of the primary sources | That share falls to its minimum once no new targets come, so 99,000 sources were unlisted after the warm-up, against 1,300 at the nominal rate |
| Proposals of a head that share a radar with all their neighbours skip the associator | 15,900 rows for 67,700, and the simulator formed in 8 and 10 for 13. But its model charges the whole close to the rows. On real cores the close gained 15%, since the filter needs the same spatial queries. Removed |
| Five parallel passes before the serial one | 12 ms of a close. It moved IDs on two seeds of the harbour tests. Removed |
| Only complete radars make a track a suspect | Formed in 9 at factor 16, with 3 skipped cycles. Change 2 covers it |
| A goal of 1.9 s for the jobs of a picture | 13 and 12 against 12 and 13 |

## Still open

- No gain is shown on real processes. `capacity` needs several machines, and the host of the last comparison of `scale` was itself short of cores. Its least disturbed run formed in cycle 7.
- The credit is renewed only by a picture. After one of 3 s the next has no new targets, which costs a slow root a cycle each time.
- During a backlog each cycle closes at 900 ms, although the last report of `scale` arrives at 370 to 560.
- `scale` has 90,000 tentative sources in cycle 6. About 20,000 are tested in a cycle and a quarter of those confirmed, so the leader has that work until cycle 25.
