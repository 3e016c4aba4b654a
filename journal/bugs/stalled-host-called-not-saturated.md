# `up` called a host with stalls not saturated

**Found by** the independent test of files and arguments at c7adeaa, find 7.

**Symptom.** The tour on shared cores had seven stalls and 532 stale tracks, and printed "The host was not saturated".

**Cause.** The verdict used only means over all nodes and cycles, which a few long waits barely move.

**Fix.** One wait for a core, or one handover, of over 100 ms counts too. That is the duration from which a node logs a stall. The summary states the worst wait.

**Test.** `one_long_delay_among_many_short_ones_counts_as_saturation`.
