# One replica misses the dispute of two saving recoveries

**Status.** Open. No fix was tried.

**Found by** the independent test of the rules against forks, in 3 of 18 runs on real processes.

**Symptom.** Both sides of a partition run `root recover`, and then meet. One replica of the minority stays a candidate and serves the cycles of its side, although all should answer 503.

**Cause.** Not isolated. It depends on the order in which the links heal. In virtual time it occurred in 12 of 12 runs in which station 1 heard the majority at least 300 ms before station 0. It did not occur with 100 ms (3 runs), in the opposite order (15), or when all links healed at once (30).

**Tests.** The expected failure `whichever_link_heals_first`, and its control `two_saving_recoveries_report_their_dispute`.
