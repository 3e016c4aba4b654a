# A restart renumbered the targets of a radar that scans slower than configured

**Found by** the independent test of the clock fixes. With a scan of 10 s that was configured as 4 s, 12 of 40 aircraft got new IDs.

**Cause.** The time until the first list came from the configured period alone.

**Fix.** The radar stores the observed period with its cycle, and waits for the longer of the two.

Waiting for the second update of any track was rejected, because it would delay every restart by 2 s.

**Test.** `the_first_list_after_a_restart_waits_for_most_of_the_observed_scan`.

**Cost.** The file `cycle_offset` has a third line. Files without it are read.
