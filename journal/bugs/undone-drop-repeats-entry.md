# The undo of a drop raised a second `entry`

**Found by** the second independent test with recorded runs, find 4.

**Symptom.** A vessel that had never left its zone raised another alarm.

**Cause.** `detect_entries` skipped suppressed tracks, and so removed them from the occupants.

**Fix.** A suppressed track enters no zone, and leaves one like any other.

**Test.** `the_undo_of_a_drop_inside_a_zone_raises_no_second_entry`.
