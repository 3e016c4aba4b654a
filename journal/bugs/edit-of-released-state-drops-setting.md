# After a restore, an edit of a fleet state of c7adeaa dropped a later setting

**Found by** the independent test of the operator's tools, find 2.

**Symptom.** The fleet state of the backup was last written by c7adeaa. One edit after the restore, or the daily renewal of the key, removed a setting from all radars.

**Cause.** The first edit set `settings_horizon` to the present cycle, as if the state had seen every change up to then.

**Fix.** The leader records beside such a state the first cycle in which it has seen that revision, which after a restore is at most the last of the backup. The first edit takes that as the horizon.

**Rejected.** A horizon of 0 brings back settings that a leader of c7adeaa has removed. A new revision at the upgrade, or after the restore, would tie with a lost one of c7adeaa and replace it.

**Test.** `an_edit_of_a_restored_state_of_c7adeaa_drops_no_later_setting`.

**Cost.** One record of two fields in the root state, which c7adeaa passes on.
