# `status` had no alarm while every node still accepted the old key

**Found by** the review of the journal at c7adeaa, row 57.

**Symptom.** An operator who left out the last step of a key change saw "No alarms".

**Cause.** The alarm compared the nodes with each other.

**Fix.** Any node with two keys raises it. A silent radar has the alarm of its silence, and this one when it returns.

**Test.** `two_radars_give_one_track_through_a_change_of_key`.
