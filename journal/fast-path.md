# A fast path of three sources in a crowd

The design is in [docs/reports.md](../docs/reports.md#the-fast-path). All figures are simulated unless stated, one run each, so a p99 is the slowest
of 8 to 20 cycles. Other work moved the build, so only the rows of one table compare.

## Problem

`shared-channel` closed its cycles at 213 ms and had a p99 of 375 (seed 501). The limit is 47 ms. The load level shed sources only by the busy share of
a whole second, so a channel that was 25% busy kept 23,000 rows of the corridor ahead of the picture.

A trace of every frame and of every column of the reports, for the 21 radars of the corridor in one steady cycle:

| | kB of payload | of that |
|---|---|---|
| radars' reports, 257 messages | 89 | 46 for the 26% of the rows that had no base, most of them audits |
| heads' reports, 106 messages | 43, and they take two hops within reach | 12 for variances and 7 for members: a tentative row was predicted from the fused row of its label |

## Steps

Seed 501. Each row adds to the one above, except where it says "or".

| change | p50 / p99, ms | accuracy ratio |
|---|---|---|
| none | 227 / 375 | 0.58 |
| two sources, and audits after the picture | 180 / 501 | 0.57 |
| or three sources | 187 / 497 | 0.55 |
| or two, and heads 0.6 hops cheaper for each hop nearer to a root (not kept: a p50 of 170 against 160 on a later build) | 169 / 367 | 0.57 |
| or two, and heads flush at 97% (kept for saturated channels) | 188 / 609 | 0.53 |
| three; tentative rows and distant births follow the picture too | 234 / 595 | 0.58 |
| a staged start | 173 / 214 | 0.60 |
| a base row for each source; the rest of a backlog stays paced; the final rules of the start | 155 / 242 | 0.57 |

Seeds 502, 503 and 601 then had 143 / 215, 146 / 220 and 153 / 216. With the final threshold of a crowd, seed 602 had 158 / 265.
Seed 603 had 146 / 384 over 36 cycles: its start lasted until cycle 12, for a reason that was not traced.

- **The third source is free.** The fast path is bound by its 230 messages, at about 190 bytes of headers and acknowledgement each.
- **The p99 was the end of the cold start.** 82,000 sources in one cycle took 940 kB, and their repair lasted until cycle 12. So a crowd above one
  cycle of its channel now starts in stages. That also applies on separate channels, which gain nothing: `reference` forms in cycle 3 and not 2.
- **Staging only on a contended channel** does not work. At most 4 of 600 radars have seen contention before the first burst. Seeds 501 and 502 then
  had a p99 of 538 and 490 ms, and 19 and 6 doubles.
- **A crowd from 20 ms of airtime** raised the root input of `one-way` from 1.14 to 1.16 rows a track, and gained no time. It starts at 35 ms.
- **Wrong guess:** that the track counts in the clustering beacons measure a crowd. They count the reported tracks, so the limit undid itself.
- A repeated source costs a head's row nothing. The corridor's heads went from 4.9 to 3.1 bytes a row.

## The correction by deferred sources

A head keeps each source's residual against all sources, and subtracts the weighted residuals of the fast ones in later cycles. The gain for each age is
a regression on the differences between the fast sources, so no correlation time is assumed. It filters no position, and passes the freshness test.

| `reference`, seed 502 | accuracy ratio | kB a cycle |
|---|---|---|
| all sources | 0.477 | 4,205 |
| three | 0.547 | 4,200 |
| **three, corrected** | 0.527 | 4,187 |
| four, corrected | 0.507 | 4,323 |

The stated covariance is still that of the fast sources. Fewer sources save no bytes on `reference`: only the corridor is a crowd, and its deferred
messages cost what its rows save. 2.8 MB needs fewer copies, acknowledgements and requests.

## Deferred rows and the root

The reassociation needs the tentative rows of the cycle of its picture. It first waited for their lower quartile of seven cycles, which is too early
while a start's tentative rows grow. One run of `reference` on real processes then had 3 doubles in cycles 10 and 11. It now waits for 1.2 times
the last cycle's time. Deferred rows no longer count in the usual arrival time, so the regular deadline is earlier.

## What remains

A steady cycle of `shared-channel` closes at 110 to 150 ms: 45 to 80 until the corridor's heads flush, and 50 to 70 for their 4 hops.
One or two cycles of 15 close at 170 to 215. Each of those that was traced waited for a retry on the contended channel, where copies are off, or
for up to 10 tracks that came late or never.

Replaying the arrivals of three runs, closing with up to 20 tracks missing shortens 3 of 48 cycles by over 5 ms, two of them by over 25, and with up to 400
missing the slowest cycle by only 15 to 33 ms. Neither was built.

`failures` with its faults pressed into 100 cycles had a p99 of 312 ms, a p99.9 of 314 and a longest gap of 1,162. Of 17 cycles over 150 ms in the first 70 of a
second run, 13 closed within 7 ms of a report, or before one. So the closing rule adds little, and the tail is the repair of routes and the 110 to 140 ms until a new leader starts.

## The share at which a head flushes

After these changes `clumped` had a root input of 1.157 rows a track on seed 12, against 1.148 before and a limit of 1.15. Of its 140 extra rows a cycle, 53 are
new sources, 53 tentative ones, 28 targets at two heads, and 6 supplements. A later flush can only save supplements.

| `simulate clumped --duration-s 20`, seeds 12, 13, 14 | root input | p50, ms |
|---|---|---|
| flush at 88% | 1.157, 1.109, 1.113 | 43, 47, 49 |
| **at 90%** | 1.144, 1.105, 1.113 | 43, 44, 48 |
| at 92% | 1.153, 1.111, 1.110 | 44, 47, 45 |
| at 88%, and heads group any number of births | 1.157, 1.107, 1.111 | 43, 44, 44 |

The differences are within the noise of a changed timing. 90% was chosen because seed 12 meets the limit with it, and is no demonstrated gain.
That seed has been within 0.01 of the limit on every build, so another change of timing can cross it again.

| `clumped`, 20 cycles, fresh seeds 8001 to 8024 | root input: mean, standard deviation | seeds over 1.15 | mean p50 / p99, ms | accuracy ratio |
|---|---|---|---|---|
| 88% | 1.117, 0.020 | 2 | 44.3 / 57.2 | 0.313 |
| 90% | 1.118, 0.022 | 2 | 44.9 / 59.7 | 0.298 |

So the share does not affect the root input, and the reason for 90% was wrong. The layout of a seed decides it, and 1 seed in 12 exceeds the limit with either share.
90% lowers the error by 5%, on 23 of the 24 seeds, for 0.5 ± 0.4 ms of the p50. It stays for that.

## One introducer needs a shared channel

A radar also reached the overloaded level on separate channels, where only the nearest radar then introduced a target. `radio_roots` lacked sources
after its warm-up on 7 of 8 seeds. With three introducers on separate channels it does on 1 of 12, and 4 of those 12 break some promise.
