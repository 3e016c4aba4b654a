# Speed of association without history

The mechanism of this entry is gone. [association-protocol.md](association-protocol.md) and [association-model.md](association-model.md) have what replaced it.

## Problem

One cycle of 20,000 targets and 5 radars should take at most a twentieth of a vectorised SciPy fuser,
which needs 0.21 to 0.38 s on this machine. That leaves 100 ns for each local track. The benchmark
also covers what SciPy's does not: building covariances, the change of plane, and the claims.

The machine was shared, and its load doubled these times but hardly SciPy's. Each figure is the best
of several runs; instruction counts are from callgrind, for the whole program.

| change | time | note |
|---|---|---|
| First version | 43 ms | 45% in the grid's callback, waiting for groups from memory |
| Separate loops for searching and gating | 46 ms | no gain alone: the stalls moved to the fusion |
| Sort large reports by position, inline the geodesy, and drop `array::map` from hot code | 17 ms | measured together; `array::map` was not inlined |
| Grid cells four times as high as wide, and rounding by a floating-point addition | 16 ms | 1.41 to 1.31 billion instructions; 17% fewer mispredicted branches; 20% faster in alternating runs |

## Blocks and SIMD

That version was 12 to 14 times as fast as SciPy. Timers showed 6 of its 15 ms in the search, and
under load the gate and the fusion each waited for the same groups from memory.

The table gives the best and the median of 25 alternating runs on a busy machine with AVX-512. Each
run reports the median of its repeats. The best figures repeat within about 10%, the medians within 30%.

| version | best | median | worst |
|---|---|---|---|
| SciPy | 207 ms | 311 ms | 370 ms |
| Before | 14.8 | 22.3 | 36.4 |
| Now | 7.7 | 11.2 | 16.9 |
| Without queries in blocks of 64 (`grid/block.rs`) | 12.0 | 18.2 | 25.7 |
| Without the conversion in SIMD lanes (`combiner/convert.rs`) | 8.6 | 13.9 | 21.5 |
| Without fusing uncontested pairs before the solver | 8.3 | 15.5 | 37.5 |
| Without merging the index levels before 2,048 or more queries | 7.8 | 13.6 | 22.6 |
| Limited to AVX2 | 8.6 | 17.4 | 26.5 |
| Limited to SSE2 | 10.2 | 15.1 | 29.3 |

- That is 27 times SciPy. In the worst series, of 10 runs of an almost equal version, it was 19 times
  (16.4 against 314 ms).
- `fearless_simd` selects the instruction set at run time. No step uses a fused multiply-add, so all
  sets give the same bits.
- Merging the levels saves 8% of the instructions on seed 1, where one group is added late, and nothing
  on seeds 2 and 3. It alone changes results, because it indexes the fused positions.
- The reports of 15 simulations are identical before and after, byte for byte.
- Crowds gain little, because their queries overflow the blocks: 74 to 56 ms for 5,000 targets in
  20 × 2 km, 24 to 25 ms for 2,000 in 8 × 2 km, and 188 to 201 ms for 2,000 in 1 km².
- A whole simulation of `air-formations` takes the same time. The combiner is under 2% of it.

A cycle reads 11 MB, writes 13 MB and reads it back, and writes 6 MB of results. One core streams
about 15 GB/s here, so memory allows about 3 ms. The rest is 950 instructions a track with AVX2
(1,250 before), with no step above a quarter of them.

## What failed

- Members in single precision (44 instead of 96 bytes) gained 3%, within the noise. After the sort
  the code is bound by instructions, about 1,300 a track, and not by memory. It was removed.
- Validating tracks in sorted order instead of input order cost 4% in cache misses.
- Copying sorted tracks to a buffer of 128 before converting them, so that the loads overlap: medians
  of 28 to 70 ms against 30 to 63 ms, in 12 alternating runs on a machine with busy neighbours. There
  the 25 MB that one cycle touches decide the time, not the instructions. It was removed.
- Thin link-time optimization with one code generation unit: 29 to 46 ms in the same runs, and 42.2
  against 43.1 s of CPU for 16 simulated cycles of `reference` (medians of 4). It is not enabled.
- Converting a report in its own allocation, unsorted: 25 against 16 ms, from random access to groups.
- Sorting chunks of 4,096 tracks that fit in the L2 cache, and merging their order at the flush:
  9.6 against 8.0 ms. The later steps then read five interleaved streams for each radar.
- SIMD within a single query: 2.3 ms for the search, against 1.5 ms in blocks.
- Prefetching groups by a loop of loads: 9.4 against 8.9 ms. Prefetch instructions for the groups and
  the reported tracks: no difference.
- Validating and collecting positions in one pass: 8.0 against 7.4 ms. The following gather was slower.
- AVX for the scalar gate and fusion, sorting in the plane of the batch, and mimalloc 2: each within the
  noise of 50 runs. mimalloc 3 takes a slow path, about 140 instructions more, for each list of claims.

## Correctness

The share of targets with all five tracks together, on seeds 11 to 15. The two programs draw different
targets from a seed.

| workload | SciPy | here |
|---|---|---|
| 20,000 targets in 300 × 300 km | 0.9995 to 0.9998, mean 0.99972 | 0.9996 to 0.9999, mean 0.99976 |
| 5,000 targets in 20 × 2 km | 0.920 to 0.937 | 0.916 to 0.928 |

The second figure is the same before and after the blocks. It was 0.954 with the wide gate. The narrow
gate for crowds leaves some fragments to the root merge, which the benchmark does not run.
