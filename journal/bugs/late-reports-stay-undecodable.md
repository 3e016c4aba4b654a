# A radar whose reports were a cycle late never recovered from a lost base

**Found by** a count of the messages at each stage of `saturated_channel`. Up to 62% of those that reached a head
lacked their base.

**Cause.** A head asked for a resend only within the cycle of the message. Each report is the base of the next, so
after one loss all later reports of that radar took airtime and were dropped.

**Fix.** The head always asks. After the cycle, the radar resends nothing, and sends its next report in full.

**Test.** `reports_that_arrive_a_cycle_late_recover_from_a_lost_base`.

**Result.** The airtime to the root is then the limit, so the gain by itself is small: on seeds 11 to 18 the mean p50
fell from 3,775 to 3,400 ms. [overload-mixes-targets.md](overload-mixes-targets.md) has the sweeps.

**Failed.** Full tracks whenever a queue exceeds 300 ms (p50 4,025 ms against 3,275), and sending the oldest cycle
first, so that no report overtakes its base (4,400).
