# `notify` omitted the alarms of a kept epoch, and stopped on a full disk

**Found by** the independent test of clients and operator tools in this round, finds 4 and 6, and that of recorded runs, find 1.

**Symptom.** After `root retire`, an open distress alarm of the kept epoch was never posted. On a full disk, one alarm was posted after each restart, and no later one.

**Cause.** The progress was a revision, which orders only the alarms of one epoch. A failed write of the state file ended the process.

**Fix.** The state file has the epoch and the listed alarms. After a change of epoch, each alarm that was not listed is posted. A failed write is a warning, and is repeated.

**Test.** `an_alarm_of_another_epoch_is_new_unless_the_last_picture_listed_it`, `a_state_file_that_cannot_be_written_stops_no_delivery_and_is_written_later`.

**Cost.** The state file grows by about 25 bytes for each listed alarm. Those of c7adeaa are read.
