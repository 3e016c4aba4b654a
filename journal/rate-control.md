# One rate control

A radar no longer lengthens its own period. [airtime-budget.md](airtime-budget.md) has what replaced that.

## Problem

Only the heads limited new sources, and only by the configured rate of the root radios. Radars sent every unlabelled track in every
cycle, and exchanged a request and a reply with the leader in each, however full the channel was. At 1 Mbit/s, and at 2 Mbit/s on
one frequency, the network never recovered from its start. One radar with 20,000 false tracks raised the p99 of all to 2.2 s.

All figures are simulated, over 22 to 60 cycles, so a p99 is the slowest cycle or two after the warm-up. Seeds differ by more than
most changes do. The mesh and the association changed during the work; only rows of one table compare.

## New tracks take turns at the radar

`narrowband`, seed 101:

| step | p99, ms | heads | worst load ratio |
|---|---|---|---|
| turns at the heads | 447 | 51 | 1.13 |
| turns at the radars | 726 | 48 | 1.37 |
| the same, with a third of the budget | 1,908 | 38 | 2.12 |
| the full budget, **one sample for 8 waiting tracks**, and a mesh that backs off | 340 | 50 | 1.19 |

Without the samples the clustering followed the tiles. At 1 Mbit/s it kept 22 heads, whose own radios then saturated.

| also tried | result |
|---|---|
| tiles of 1 and 1.5 km | 36 and 31 violations of `exactly_once` against 0 |
| new sources behind all tracks, at the heads | formed in cycle 10 against 7, and `shared-narrowband` not within 34 against 16 |
| full tracks after a burst, as before | 13 violations against 8, and 26,222 against 17,176 on `shared-narrowband`. Removed. |
| a repeat after 2 cycles | p99 of 370, 907 and 1,768 ms against 383, 306 and 908 |
| keeping the period until the channel is under 80% busy | seed 203 formed in cycle 13 or 14, against 10 when it halves in each cycle without saturation |
| no limit from the radar's own channel | seed 203: 483 violations against 202, and a p99 of 1,907 against 908 ms |
| no limit until the first totals arrive | without a backbone, seed 201 formed in cycle 12 or 13 against 7 |

## Fewer requests

A picture may show a radar as watching only if it was heard in that cycle or the last. So a radar that omits its request says so in
its report, in about 2 bytes. At a period of 3, requests and replies fell from about 440 to 220 kB a cycle, and from 3,300 to 1,700
frames. A tentative flag then lingers for up to two more cycles, so an idle channel keeps one request a cycle.

Together with fewer tentative sources, earlier omission took seeds 201 to 203 of `narrowband` from 3,925, 3,730 and 4,285 kB to 3,676,
3,420 and 3,968, and their p99 from 383, 306 and 908 ms to 332, 363 and 908. A bias now travels only after the solver has changed it.

Requests that heads collect and replies that they distribute were not built. The exchange is the one path that bypasses the heads, and
it is how a radar learns that its head has failed.

## Tentative sources last, and precision

`reference`, seeds 101 to 103, p50 and p99 in ms:

| change | p50 | p99 | kB |
|---|---|---|---|
| none | 98, 93, 101 | 123, 118, 111 | 4,475 |
| **tentative rows last** | 96, 96, 97 | 130, 116, 119 | 4,476 |
| and twice the position step | 94, 95, 96 | 119, 119, 106 | 4,413 |
| or twice the velocity step | 104, 97, 98 | 114, 117, 131 | 4,419 |

A steady cycle has only 300 tentative sources, so their order gains nothing there. It is kept for the 10,000 after a start; that
gain was not measured by itself. Coarser steps save 1.4% of the bytes, and the coarser position broke `no_silent_drop` on one seed,
so precision is not shed.

A lower update rate was not built. A row that skips a cycle has no residual, and 8.5 bytes in every second cycle are more than 2.3
in each. It needs a base that spans several cycles.

## Clutter

One radar with 1,000 false tracks a second that live 10 to 30 s, 45 cycles of seed 201: p50 and p99 of 187 and 2,161 ms before, and
113 and 209 with the filter. The first version judged by lifetimes alone. A fast swarm that crosses the edge of a radar's range has
the same lifetimes, so the root must now agree that nobody confirms the tracks.

## All changes together

Fresh seeds. p99 in ms, and the violations of all promises in brackets.

| scenario | seeds | before | after |
|---|---|---|---|
| `reference` | 301 to 303 | 114, 132, 121 | 118, 120, 119 |
| `narrowband` | 301 to 303 | 492 (2), 471, 373 (9) | 349, 352 (1), 396 (12) |
| the same at 1 Mbit/s | 301 | 2,907 (8,745) | 1,905 (317) |
| `shared-channel` | 301 | 305 | 268 (1) |
| `shared-narrowband`, before the last changes of the period | 201 | 10,000, accuracy ratio 2.7 | 5,907, accuracy ratio 1.08 |
| one flooded radar | 301 | 1,261 (96) | 156 |
| `reference` without a backbone | 201 to 206 | 1 of 6 hold | 3 of 6 hold, but seed 206 has 10,475 violations against 36 |
| random faults | 7000 to 7419 | 387 of 420 hold | 386 hold |

A radar with over 12 tentative or unlabelled tracks then stopped omitting requests, since its reply confirms some. That alone took
the three `narrowband` seeds to 300, 382 and 313 ms, and their violations from 0, 1 and 12 to 0, 1 and 1. Of the random seeds 8000 to
8419, 392 then held, against 395 before all changes.

On one frequency of 5 Mbit/s, seed 401 had 169 violations before and 12 after. One cycle of each of three seeds still breaks `balance`.
Shedding sources more slowly (a gain of 0.06 against 0.3) made that 5 to 7 cycles, so the shedding is not the cause.

`overload` still fails: a p99 at the cap of 10 s, a completeness of 0.85, and 39 heads.

## Recovery paths

Each was switched off by itself on the same 420 random seeds, and none has been deleted yet.

| without | seeds that hold | a track too old, missing or unlisted in the global picture | `head_overloaded` |
|---|---|---|---|
| nothing | 392 | 0 | 7 |
| the root's request to resend, leaving the reset | 392 | 1 | 10 |
| direct tracks | 396 | 2 | 4 |

## What the start of `shared-narrowband` must cost

The corridor has about 75,000 sources. An estimate for each is 9 bytes over 1.7 hops, 6 over 3 hops to the root and 3 back, or 52
bytes with retries. That is 3.9 MB in one neighbourhood that carries 250 kB a second: 16 s with no other traffic, in a warm-up of 20.
The corridor stays saturated, its tentative sources get no airtime, and their number grows to 32,000 in 60 cycles.

## The levels

Each radar smooths the [load of the busiest channel on its route](../docs/mesh.md#channel-load) into a *level* from 0 to 100. [Births](../docs/reports.md#new-tracks) and ends are never shed.

| from level | up to level | what is shed |
|---|---|---|
| 35 | 50 | Radars ask for labels in every second cycle, then in every third. In the others their report says that their last request still holds, so they stay shown as watching. A radar omits none after a request without a reply, with over 12 tentative or unlabelled tracks, or 24 from level 85, or with an unsaved end below 75. |
| 40 | 80 | Redundant sources, down to 2 for each target. |
| 45 | 75 | Heads take turns with their bias statistics, in up to 4 groups. |
| 50 | 90 | The root asks for fewer tentative sources, down to 30%. |
| 75 | | Heads batch their supplements. Over 32 ends of one list travel only in the request, ahead of tracks. Fewer are repeated in the reports until a request has brought them. |
| 82 | 88 | The second source of surface tracks. |
| 92 | 98 | The update rate: surface tracks that do not accelerate are reported in every second cycle, and show their true age. |

Aircraft, watched tracks and those in distress keep two sources in every cycle. Precision is never shed. `trackmesh status` shows under `SHEDS` what a radar left out of its last cycle.

After each picture the root chooses the sources that add the most information to each track, and prefers confirmed ones and those with an altitude. Replies carry the changes. A redundant source stays in the track's `sources`. It reports once in 11 cycles, in 33 from level 75 and in 99 from 85, to test its binding.

The root recalls one more source for each cycle that a track has missed, unless over 5% of all tracks are stale, and replaces the sources of a silent radar. A radar that changes its partition reports all its tracks again.

Rows that the picture does not wait for follow it in *deferred* messages.

| node | defers |
|---|---|
| head | Tentative rows of tracks with confirmed data, if it has 12 or more, by up to 150 ms. The only altitude of a track is never deferred. |
| radar in a crowd, below level 85 | Redundant sources, and births that three neighbours are nearer to, until the root's usual arrival time, at most 500 ms. |

In a *crowd*, all sources of a radar's targets would take over 35 ms of airtime. From 50 ms on, three sources of a target are [responsible](../docs/reports.md#reporting-responsibility). The others report together in every fifth cycle, fading out from level 50 to 70, and the head corrects the next cycles by their mean.

The root asks for at most 2,000 tentative sources a cycle for each Mbit/s of one radio, or half as many beside a backlog of new sources. Two sources of one radar that compete for a track come first, and then those whose track lacks the most radars that cover it.
