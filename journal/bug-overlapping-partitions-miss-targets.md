# A second partition lacks targets after 5 cycles (open)

**Found by** the fault search, as seed 960036. Seed 960395 has the same kinds, during a long jam.

**Symptom.** The first judged picture of a partition lacks 22 targets and 405 sources. The next one has them.

**The cause is not traced**, and no fix was tried.

**Tests.** `overlapping_partitions::`, expected failures. The scenario fails on 3 of 12 seeds.
