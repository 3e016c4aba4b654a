# Radars with corrected clocks never formed one partition

**Found by** the independent test of the clock fixes. One of two radars started 5 s off, and was corrected. They stayed two partitions. Two such radars also imposed their old time on a third.

**Cause.** Each node counted as a clock for its present time, whatever its wall clock showed. A tie was never broken.

**Fix.** A hello says separately whether the sender's wall clock shows its time, and whether two clocks do. Only wall clocks count. A tie between times at most 10 s apart goes to a radar over a replica, and then to the later time, which repeats no cycle.

Following every step of the own clock was rejected, because a lone radar cannot tell a correction from an error.

**Test.** `radars_whose_clocks_were_corrected_join_a_radar_with_a_right_clock`; `two_nodes_whose_clocks_are_seconds_apart_form_one_partition`.

**Cost.** In a tie, a node with a right clock can serve partial pictures with a `time` up to 10 s off. Times that are further apart still form two partitions.
