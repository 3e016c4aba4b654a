# One panic could end every replica

**Found by** the review of crash and hang risks at c7adeaa, by reading.

**Symptom.** All replicas restore and evaluate the same saved picture, so a panic there would end all of them, and again after each restart.

**Cause.** Any panic of a worker ended the process.

**Fix.** The daemon gives merge jobs and evaluations a `PanicGuard`. A step of an evaluation that panics has no effect. A merge that panics is discarded, and starts again once a cycle: from the second failure on without the saved root state. `status` has an alarm.

**Test.** `a_root_merge_starts_again_after_panics_once_a_cycle_and_keeps_its_ids`, `a_step_that_panics_leaves_the_alarms_of_the_other_steps` and `only_a_panic_outside_a_guard_ends_the_daemon`. The panics are injected, since no input is known that causes one.

**Cost and limits.** If the saved tracks themselves make the restoration panic, the roots stay up and serve their history, but save nothing. A panic on the event loop or in the codec still ends the process.
