# `root retention` exited 0, and the setting was dropped

**Found by** the independent operator test. Reading the code added the leader that missed a pending limit.

**Symptom.** On the one full replica of three, the command printed the new limit, and all had the old one later. `--off` was confirmed while an earlier limit still waited for its commit, and that one won.

**Cause.** A replica that cannot write knows no leader, so it made the limit pending. A pending limit was dropped as soon as another replica led. The command and the leader compared only with the applied limit.

**Fix.** A replica finds the leader by its status, and the command waits until that shows the limit committed with no other on its way. A limit becomes pending only on a majority, travels in the status, and stays until a leader has logged it or a later one. Its index orders it against log entries and other pending limits, so the file format is unchanged.

**What failed.** Comparing the newest limit in the log with the applied one confirmed `--off` while both it and the limit before it were uncommitted.

**Test.** `a_limit_that_is_set_on_the_one_full_replica_is_logged_by_the_others`, `a_leader_that_missed_the_last_pending_limit_logs_it`, `a_full_replica_that_reaches_no_majority_takes_no_limit`, `a_limit_is_not_confirmed_while_an_earlier_one_waits_for_its_commit`.

**Cost.** A full replica that reaches no majority deletes nothing, and the command exits 2 there.
