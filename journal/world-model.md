# The stand-in world

## Problem

The generator, the simulator and the checker need the same ground truth without exchanging it.
It is too large to record (about 160,000 local tracks a cycle in `reference`), so each of them
regenerates it from the scenario. That has to be fast, and must not get out of step.

## Decisions

**A sensor runs whether or not its node does.** If it restarted at each boot, the generator and the
checker would have to agree on the exact cycle in which a killed process came back, which is a race
with real processes. So errors, breaks and clutter are one random stream for each radar, and the boot
only permutes the track numbers.

**Numbers are permuted within blocks of 256.** Under a permutation of all 16 bits, a restarted radar
would reuse almost none of its old numbers, which would hide bugs in the handling of boots. Small
numbers, reused after 60 s, are the harder case.

**Slow scans interpolate between steps.** Projecting each target again for each pass of a beam would
cost one geodesic for each local track instead of one for each target. A cubic between the two
neighbouring steps is within 5 cm on a straight path at 200 m/s, which a test checks.

**One queue for both directions of a radio.** The format leaves open how the two directions share the
airtime. Serving them in arrival order gives each frame its times at once, so the simulator and the
emulator use the same small object. An acknowledgement waits behind the frames that have already arrived.

**Wandering targets reflect at the edge.** Turning toward the centre would concentrate them there.
With reflection, half of them are in the middle half of the area after 15 minutes.

## Measured

`cargo run --release -p trackmesh-scenario --example time_world SCENARIO`, milliseconds a cycle, one
run each on a shared 32-core machine:

| scenario | local tracks | advance, 1 thread | advance, 8 threads | track lists, 8 threads |
|---|---|---|---|---|
| `reference` | 161,000 | 67 | 15 | 6 |
| `biased` | 130,000 | 55 | 15 | 5 |
| `scale` | 984,000 | 463 | 76 | 29 |

The aim was a few milliseconds, and this misses it. A step can be computed ahead of its cycle, so the
time is not on the critical path.

The Solent AIS file gives 91 vessels, 71 at a time on average. 3 rows repeat a time and 1 is a wild
position. The fastest interpolated speed is 36 m/s.

55 respellings of a trajectory file and 28 of a scenario gave no silent misreading. Four kinds were
refused although they are unambiguous, and are now accepted: `12 Jan 2016`, column names with other
punctuation, empty coordinates, and keywords in upper case.
