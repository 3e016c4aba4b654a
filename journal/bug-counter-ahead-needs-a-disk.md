# After a start with the clock ahead, a radar does not start on a full disk

**Found by** the independent operator test.

**Symptom.** One start with the clock a day ahead, then a restart within that day while syncs fail: exit code 2.

**Cause.** The stored counter is above the clock's number, so only the disk can make the next number new.

**Open; no safe rule exists.** Two successive starts on that disk read the same counter, so one more than it repeats a
boot. The clock's number can equal a boot that was issued while the clock was ahead. A repeated boot lets a new target
take an old source, which is worse than a refusal. Deleting the file starts the radar, with that risk.

**Test.** `a_counter_from_a_clock_ahead_does_not_need_a_writable_disk`, an expected failure.
