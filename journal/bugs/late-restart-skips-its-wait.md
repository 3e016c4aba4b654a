# A restart whose first row was late got a second ID at once

**Found by** the independent test of the fusion fixes, find 6.

**Symptom.** On a full radio, a ship had a new ID beside its stale track for two pictures, and was then merged into the old one.

**Cause.** A resumption that is not certain needs two more cycles of evidence, and the new track waits as long for its first picture. That wait counted from the
birth of the source, and the evidence from its first row.

**Fix.** A new track whose first row was 2 cycles late, and that probably continues another, waits from the first comparison, for at most 4 cycles from that row.

**Wrong at first.** The wait also applied to timely rows. That left sources unlisted on 7 of 24 seeds of `stale_ships`.

**Test.** `a_restart_whose_first_row_is_late_gets_no_second_id_while_its_evidence_is_collected`.

**Cost.** Such a source is listed up to 2 cycles later.
