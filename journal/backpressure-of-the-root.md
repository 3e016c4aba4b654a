# Backpressure of the root

The design is in [docs/reports.md](../docs/reports.md#new-tracks). It follows [scaling-the-root.md](scaling-the-root.md).

## Problem

On 32 machines `capacity` never formed: a picture every 3 s, with every track stale. The leader's log showed why. A close took 1.2 s, the requests 0.3 and the work
after the picture 1.4. By then the next close was overdue, and an overdue close skipped the queued reports. So the merge took in one batch of reports in 3 s, and
stale tracks made both jobs slow.

**Wrong guess:** that the association of new sources kept the root busy. From cycle 30 on it bound almost none.

## Method

A tenth of `capacity` without corridors (98 radars, 30,000 targets), with the counts of the merge scaled by a temporary patch, at a compute factor of 20 or 28.
That stands for 2 or 2.8 on the whole scenario. The machines of the cluster were at about 2.5. One seed and one run each.

| factor 20 | formed in | tracks too old | without a picture of under 3 s |
|---|---|---|---|
| before | 17 | 55,092 | until 6.6 s, and all tracks stale until cycle 19 |
| **an overdue close takes its reports** | 14 | 2 | until 16.4 s |
| that, and each radar's count of new sources follows the merge's time, with a goal of 0.9 s a picture | 22 | 1,082 | until 8.7 s |
| the same with a goal of 1.44 s | 18 | 11 | until 10.6 s |

At factor 28 the first change alone left pictures 4 to 6 s apart and about 50 extra tracks, and had a timely picture after 33 s. With the goal of 1.44 s, that was after 20 s.
So backpressure costs formation time on a root that nearly keeps up, and is needed on a slower one. The goal is 1.25 s, which was not measured against its neighbours.

## A count, or tiles

A count of sources ends at another tile for each radar. At a sixth of the nominal rate a radar sends about two tiles a cycle, so the sources of most targets came
in different cycles. Their tracks were held and associated again in every close, and 10,000 were published with one source. So the reply now states a position in the
common order of the tiles. The version with counts is not in the history: it multiplied `Credit`'s rate by a percentage in the reply.

| `capacity`, seed 51001, factor 2.5, 24 cycles | formed in | new tracks that wait for sources | missing targets from cycle 20 |
|---|---|---|---|
| counts | not by 26 | 9,000 to 12,000, for 8,000 published a cycle | 123,144 |
| **tiles** | 17 | 1,300 to 6,000, for up to 160,000 | 37 |

On `scale` (seed 41002) the first picture holds back 2,699 tracks instead of 7,376.

That run renewed the credit by two steps after a late picture, and one close then took 3.4 s. It now renews one. That was not measured by itself.

## Tests that never end

With 900 targets at factor 400, the first change alone made a new stable state. Each test of 2,000 tentative sources took 5 s, and tests with such gaps confirm nothing.
The old code had escaped it by starving those rows. The time of the work after a picture now limits the next request of tentative sources, and three seeds
had timely pictures again from cycle 31 to 42. Without that limit, two did in cycles 38 and 43, and one not by 45.

## On 32 machines

`capacity`, 50 cycles, one run, with the same admission as commit 073c94ce:

| | before | after |
|---|---|---|
| formed in cycle | never | 16 |
| a picture in every cycle | never | from 18 |
| track age p50 / p99, ms | 3,300 and more | 859 / 1,924 |
| violations | not checked | 15,630 tracks too old until cycle 20, 56 missing targets until 24, 293,888 unlisted sources until 27, 86 doubles until 32, 31 late pictures or gaps until 45, 2 wrong ages in cycle 22, 3 overloaded heads |

A steady cycle has its last report at 300 to 350 ms, closes at 590 to 660, is fused 60 later and saved at 800. The limit is 143. The 300 ms before the close are
the largest part, and are not traced. Neither are the two wrong ages.

## Still open

- The first two cycles are admitted at the nominal rate, before any measurement. A backlog whose primary sources fit in one nominal cycle gets no credit at all.
- Claims and the remaining sources ignore the merge's time, apart from following the tiles.
- 290,000 sources of `capacity` are tentative after its start, and at most 20,000 are tested in a cycle. That is the probable reason why doubles last.
- The cost of an association is unchanged.
