# An unidentified target got another aircraft's callsign

**Found by** the independent connector test.

**Symptom.** A track with a callsign ended during a radio outage of 4 s. The next target with its number showed
that callsign for good.

**Cause.** The merge of the radar's own partition acknowledged the withdrawal, and the global one noticed only
gaps of over 6 cycles. A node that held nothing sent nothing.

**Fix.** A report with the epoch of another merge starts a new epoch, which clears the radar's statements.
Heartbeats go on when a node holds nothing. A statement applies to a source only once its radar has reported
since that source began. Deleting a statement at the end of its source was rejected, because a late end would
delete the next source's statement for good.

**Test.** `a_withdrawal_that_another_root_merge_acknowledged_reaches_the_global_one`.
