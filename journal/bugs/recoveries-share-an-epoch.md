# Two forced recoveries chose one term, and an earlier backup never joined

**Found by** the independent operator test.

**Symptom.** Two `recover` runs on different replicas reach the same epoch. When the sides meet, one appends to the log of the other, whose pictures no longer decode. Conversely, a backup from before a `recover` is refused although it is a prefix of the history.

**Cause.** An epoch was a counter, and was compared without the index at which it began.

**Fix.** Epochs are gone. [Random terms and their first indexes](../history-identity.md) tell a prefix from a fork. Of two sides that both save, one stops when they meet.

**Tests.** `only_one_side_of_a_forced_recovery_saves_once_they_meet` and `a_backup_from_before_a_forced_recovery_and_many_terms_joins`.

**Cost.** A majority that kept running during a `recover` stops when it hears the recovered side.
