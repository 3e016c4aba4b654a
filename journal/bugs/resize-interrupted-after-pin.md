# A `root resize` that was interrupted after its pin could not be repeated

**Found by** the independent test of the operator's tools at c7adeaa, find 15.

**Symptom.** Each repetition exited 2, and nothing was saved until the operator guessed a restart.

**Cause.** The check of the pin refused the state that the command itself passes through.

**Fix.** `resize` and `recover` first restart a replica whose pin has moved on from its epoch. If that epoch has the requested members, they only print the remaining joins and wait.

**Wrong guess.** That a repetition after the first saved cycle may simply begin another epoch. The seeded test showed it asking a needed voter to leave while a member had yet to join. It now prints that member's `root join` instead.

**Test.** `a_resize_that_is_interrupted_after_its_pin_is_finished_in_the_same_epoch`, and the tests of `interruptions.rs`.
