# After a start with the clock ahead, a radar does not start on a full disk

**Found by** the independent operator test.

**Symptom.** One start with the clock a day ahead, then a restart within that day while syncs fail: exit code 2.

**Cause.** The stored counter is above the clock's number, so only the disk can make the next number new.

**Fix for a full disk.** Only the temporary file of an atomic replacement needs space. If that fails, the counter is
overwritten in place. On a full tmpfs, the radar exited before, and now starts twice with successive boots. A
copy-on-write file system may refuse that write too.

**Test.** `a_counter_from_a_clock_ahead_advances_on_a_full_disk`.

**Open for a disk that takes no write or sync.** Two successive starts on it read the same counter, so one more than it repeats a
boot. The clock's number can equal a boot that was issued while the clock was ahead. A repeated boot lets a new target
take an old source, which is worse than a refusal. Deleting the file starts the radar, with that risk.

A random number, or the sum of the counter and the clock, would be new. But the boot after the repair would then be
smaller, and a new leader takes the largest boot in a saved picture for the current one.

No other rule exists. Without a write, the boot must rise with the clock for a fixed counter, and exceed the counter at every clock reading. So it is at least their sum,
and 32 bits would last for about 130 starts.

The expected failure is `a_counter_from_a_clock_ahead_does_not_need_a_writable_disk`.
