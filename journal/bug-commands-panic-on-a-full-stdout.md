# Commands panicked when their standard output took no write

**Found by** the independent test of the operator's tools.

**Symptom.** `root backup` and `root retention` exited 101 with their output on a full disk.

**Cause.** `println!` panics on a write error. The other `root` commands, `fleet`, `validate` and `compare` used it too.

**Fix.** They use `print_line`, so they exit 2, and ignore a closed pipe.

**Test.** `a_failed_write_to_stdout_exits_2`.
