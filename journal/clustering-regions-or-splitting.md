# Regions, or whole radars with splitting

## Problem

Whole-radar clusters give one head most of the corridor. There are two cures. Heads can own regions,
which costs hops and handovers. Or radars can keep joining a neighbour, and overloaded clusters can be
split by position, which leaves duplicates between clusters to the root.

## Options

All six are built, and `trackmesh compare --policies` runs them. Simulated `reference`, seed 1, 60
cycles, one run each. Simulated age leaves out computing time. The `heed` and `leach` rows are from a
few commits later than the others.

| policy | heads | worst max/mean | head change share | root input per target | MB on air | age p50 (ms) | age p99 (ms) |
|---|---|---|---|---|---|---|---|
| **`balanced`** | 50 | **1.18** | **0.000** | **1.05** | 4.6 | **104** | **166** |
| `nu-ftg-split` | 87 | 2.15 | 0.005 | 1.76 | 4.0 | 109 | 224 |
| `nu-ftg-least-loaded` | 65 | 9.2 | 0.006 | 3.09 | 4.5 | 131 | 180 |
| `nu-ftg` | 64 | 33.4 | 0.005 | 1.72 | **3.6** | 222 | 381 |
| `heed` | 69 | 24.9 | 0.069 | 2.43 | 4.4 | 158 | 252 |
| `leach` | 27 | 15.1 | 0.080 | 1.52 | 4.1 | 245 | 1,285 |

## Decision

`balanced` is the default. It alone keeps the `balance` promise. Splitting caps the largest load and
comes within 5 ms at the median, with 14% fewer bytes on air, but its light heads keep the ratio above
2, and the root has 68% more tracks to merge, for which a simulation does not charge.

Of the two NU-FTG join rules, the least loaded head gives the lower age and the higher root input.

## Other seeds of `balanced`

| scenario | seeds | `balance` violations | worst ratio | head change share |
|---|---|---|---|---|
| `small` | 101 to 120 | 0 | 1.18 | 0 |
| `reference` | 101 to 108 | 0 | 1.21 | 0 |
| `storm` | 101 to 104 | 0 | 1.35 | up to 0.0005 |
| `surge` | 101 to 104 | 2, both in seed 101 | 1.60 | 0.008 to 0.010, surges included |
| `travelling-crowd` | 101 to 103 | 0 | 1.30 | up to 0.002 |
| `sudden-crowd` | 101 to 103 | 0 | 1.15 | 0.03 to 0.06, surges included |

In `surge` the ratio was under 1.5 by the time the corridor had filled, and from the third cycle after
it emptied.

## What failed

- **`surge` seed 101.** One head, 40 km from the corridor, got almost none of its range in some cycles,
  while its load reports seem to have arrived. Its range was spread over others in 64 slices of keys,
  and I infer that a corner of the corridor fell into one or two of them: a substitute reached 1.6.
  Slices are now at most about 400 m wide. The first 100 cycles of that seed then passed, but other
  changes had landed too, and why the radars lost their route to that head is not known.
- **Replacing a head that takes in far less than its range holds** would cure the cause. A first
  attempt made the ratio swing between 1.1 and 1.9 every three cycles in the model, and was dropped.
- **HEED looked twice as bad as it is** (ratio 53), because a radar that was elected in mid-cycle
  counted as an idle head of that cycle. The role is now fixed at the start of the cycle.
