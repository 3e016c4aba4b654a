# `root recover` was ignored during a refused round

**Found by** the independent test of the operator's tools.

**Symptom.** Two of five replicas recovered, and one restarted with its old `replicas`. Nothing was saved, and a second `root recover` had no effect.

**Cause.** The command was accepted without action while its replica coordinated any round. That replica proposed one unanimous round after another, and the other refused each.

**Fix.** The forced round replaces a unanimous one that is not complete.

**Test.** `root_recover_replaces_a_round_that_a_participant_refuses`.
