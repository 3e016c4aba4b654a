# Commands panicked when their standard output took no write

**Found by** the independent test of the operator's tools.

**Symptom.** `root backup` and `root retention` exited 101 with their output on a full disk.

**Cause.** `println!` panics on a write error. The other `root` commands, `fleet`, `validate` and `compare` used it too.

**Fix.** They use `print_line`, so they exit 2, and ignore a closed pipe. The test of that fix showed the same panic in `eprintln!`, so a failed write to standard error is now ignored.

**Tests.** `a_failed_write_to_stdout_exits_2` and `a_failed_write_to_stderr_keeps_the_exit_code`.
