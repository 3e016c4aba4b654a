# A pending limit was confirmed although no disk held it

**Found by** the independent test of the membership fixes.

**Symptom.** On read-only disks `retention --off` exited 0, and the restart for the repair brought the old limit back.

**Cause.** The status showed the value in memory. A failed write was only logged.

**Fix.** The status says whether the limit is stored, and the command needs that of a majority. Each step of maintenance repeats a failed write.

**Test.** `a_pending_limit_is_confirmed_only_if_a_majority_has_stored_it`.

**Cost.** One byte in a status with a pending limit. With a majority of read-only disks the command exits 2 after 60 s.
