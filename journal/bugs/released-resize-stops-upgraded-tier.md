# `root resize` of c7adeaa stopped an upgraded tier

**Found by** the independent test of the fixes of the root commands, find 4.

**Symptom.** On a station whose program was rolled back but not restarted, it retired the epoch and then exited 2.

**Cause.** The request that begins an epoch had got a second field, as a tuple.

**Fix.** That field is optional. The replica begins an epoch without the mark of a recovery only from a retired log, so `root recover` of c7adeaa, which would suspend no user, is still refused.

**Test.** `a_request_of_c7adeaa_for_an_epoch_is_read_and_needs_a_retired_log`.
