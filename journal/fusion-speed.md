# Speed of association without history

## Problem

One cycle of 20,000 targets and 5 radars should take at most a twentieth of a vectorised SciPy fuser,
which needs 0.36 to 0.38 s on this machine. That leaves 180 ns for each local track. The benchmark
also covers what SciPy's does not: building covariances, the change of plane, and the claims.

The machine was shared, and its load doubled these times but hardly SciPy's. Each figure is the best
of several runs; instruction counts are from callgrind, for the whole program.

| change | time | note |
|---|---|---|
| First version | 43 ms | 45% in the grid's callback, waiting for groups from memory |
| Separate loops for searching and gating | 46 ms | no gain alone: the stalls moved to the fusion |
| Sort large reports by position, inline the geodesy, and drop `array::map` from hot code | 17 ms | measured together; `array::map` was not inlined |
| Grid cells four times as high as wide, and rounding by a floating-point addition | 16 ms | 1.41 to 1.31 billion instructions; 17% fewer mispredicted branches; 20% faster in alternating runs |

## What failed

- Members in single precision (44 instead of 96 bytes) gained 3%, within the noise. After the sort
  the code is bound by instructions, about 1,300 a track, and not by memory. It was removed.
- Validating tracks in sorted order instead of input order cost 4% in cache misses.
- Copying sorted tracks to a buffer of 128 before converting them, so that the loads overlap: medians
  of 28 to 70 ms against 30 to 63 ms, in 12 alternating runs on a machine with busy neighbours. There
  the 25 MB that one cycle touches decide the time, not the instructions. It was removed.
- Thin link-time optimization with one code generation unit: 29 to 46 ms in the same runs, and 42.2
  against 43.1 s of CPU for 16 simulated cycles of `reference` (medians of 4). It is not enabled.

## Correctness

| workload | SciPy | here |
|---|---|---|
| 300 × 300 km: targets with all five tracks together | 0.9998 | 0.9999 |
| 5,000 targets in 20 × 2 km | 0.926 | 0.942 |

The second figure was 0.954 with the wide gate. The narrow gate for crowds leaves some fragments to
the root merge, which the benchmark does not run.
