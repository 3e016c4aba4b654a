# A radar whose position came late was watching with a part of its tracks

**Found by** the independent test of recordings at c7adeaa, find 6.

**Symptom.** It was shown as watching with 50 of 100 tracks.

**Cause.** The fault ended with the first located target, while the others waited for their next update.

**Fix.** The fault lasts until each target that lacked own position or motion is located, or for one scan.

**Test.** `a_radar_whose_position_arrives_late_has_a_fault_until_a_whole_scan_is_listed`.
