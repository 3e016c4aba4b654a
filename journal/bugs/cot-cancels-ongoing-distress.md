# `publish` cancelled an ongoing 911 alert, and not a ceased one

**Found by** the independent test of connectors at c7adeaa, find 4, and the reading of the journal at c7adeaa, row 41.

**Symptom.** A partial picture without the track cancelled its alert. After a restart, the alert of a distress that had ceased was never cancelled.

**Cause.** Any absence counted as the end, and only the memory of the process knew what had been sent.

**Fix.** An alert lasts while its alarm is ongoing, or a partial picture does not hear its transmitter. That of a partition lasts for 15 global pictures, or until its address has another ID. A new process cancels the alert of each listed alarm that has ceased. It cannot cancel one under an ID that no alarm names any more; that would need a state file.

**Test.** `a_partial_picture_cancels_an_emergency_only_if_it_hears_the_transmitter_without_distress`, `the_emergency_of_a_partition_lasts_until_the_global_picture_has_its_transmitter`, `a_new_encoder_cancels_a_ceased_emergency_and_sends_one_from_outside_its_area`.

**Cost.** A display with `--bbox` also gets the alerts from outside it, at the position of the alarm.
