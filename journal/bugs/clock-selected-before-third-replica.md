# Two replicas selected a wrong clock without waiting for the third

**Found by** the independent test of the clock fixes. One replica and one radar started first with the same wrong clock. In some starts the cycle offset then grew by the error for good.

**Cause.** The timeout for the third clock could date from the start of the process. Also, a radar that had adopted the wrong time against its own clock counted as a vote for it.

**Fix.** The timeout starts when the disagreement is first seen. Such a radar votes against that time.

**Test.** `one_replica_and_one_radar_that_start_first_do_not_set_the_time`.

**Cost.** Replicas whose clocks disagree always wait 1 s before their first global picture.
