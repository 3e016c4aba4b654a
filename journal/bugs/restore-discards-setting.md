# Restored roots discarded a setting that they had confirmed

**Found by** the independent test of the operator's tools at c7adeaa, find 18.

**Symptom.** At the first contact with a radar, the settings of the higher revision replaced all others.

**Cause.** A higher revision was taken for a descendant.

**Fix.** Each setting and each removal states its cycle, and the later one [wins](../restored-credentials.md).

**Test.** `a_merge_takes_the_latest_change_of_each_setting_whatever_the_revisions`, `a_setting_whose_removal_is_forgotten_does_not_return`.

**Cost.** 6 bytes for each setting, within the same 8 KiB.
