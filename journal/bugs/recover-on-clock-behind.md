# `root recover` on a clock that was behind let cycles fall

**Found by** a reading of the journal at c7adeaa, where it was a conceded limit.

**Symptom.** Without `--min-cycle`, cycles and track IDs of the lost history could be issued again.

**Cause.** The new epoch takes its cycles from the clock, and nothing compared that with the archive.

**Fix.** If the clock is behind the newest saved picture, `recover` requires `--min-cycle`, and an only member's `restore` warns. Otherwise the risks name the clock.

**Tried and undone.** Having that `restore` leave its epoch to `recover`. An archive that was saved on a clock that was ahead looks the same, and `a_root_continues_an_archive_that_is_ahead_with_the_true_time` failed.

**Limit.** A clock that is after the backup, but before the end of the lost history, cannot be recognized on the station. A correct clock after an earlier loss gives it the same files and the same time. `a_recovery_on_a_clock_between_the_backup_and_the_loss_repeats_no_cycle` is an expected failure.

**Test.** `a_recovery_on_a_clock_behind_the_archive_needs_a_min_cycle`.
