# A lifted retention limit came back

**Found by** the independent test of the membership fixes.

**Symptom.** With all disks full, `--days 1` was pending. One replica stopped, and `--off` exited 0. When that replica returned, the tier committed one day. The limit of a command that had exited 2 could return in the same way. This was a regression of the fix in `retention-setting-is-dropped.md`.

**Cause.** Only a later entry supersedes a pending limit, and a limit that equalled the saved one got no entry.

**Fix.** A pending limit ends only with an entry whose index is above its own, and the leader logs it until then. A command is confirmed only after an entry of its own. Each new command raises the pending index, and at equal indexes the limit that deletes less wins. An index that a forced recovery left far ahead of the log is clamped.

**Test.** `a_pending_limit_on_an_absent_replica_does_not_undo_a_return_to_the_saved_limit`, `the_pending_limit_of_an_unconfirmed_command_does_not_undo_its_opposite`.

**Cost.** An entry of a few bytes for each command.

**Limit.** By the code, an absent replica whose log was longer than all others can hold the limit of an unconfirmed command at a higher index than its pending opposite. An opposite that is committed past that index supersedes it.
