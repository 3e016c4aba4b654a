# Two histories with equal gaps issue the same track IDs

- **Found by** the independent operator test. It recovered one station, discarded that recovery, and let the others resume after an outage exactly as long as the gap before the recovery. ID 2000006 then named two targets 47 km apart. Two restores that each lack equally many cycles do the same.
- **Cause.** `Continuity::prepare_base` skips 100,000 IDs for each missing cycle. That exceeds what those cycles issued, but not what a lost gap among them has skipped.
- **Open, and no fix was tried.** The lost history may have left no trace, so only a first ID that is a function of the time avoids it. Replicas and backups share no epoch but 1970, so each outage of over 2 cycles would give new tracks IDs of 15 digits, which officers read and type. A shorter function of the time, such as a remainder, only moves the coincidence.
- **Test.** The expected failure `two_rollbacks_with_equal_gaps_issue_no_id_again`, in `crates/sim/tests/rollback.rs`.
