# A resumed track confirmed the identity of a vanished ship

**Found by** the independent check of the promises, find 6.

**Symptom.** After an outage of the radars, 39 of 60 ships with AIS were `unseen`, and their echoes `confirmed` as a vanished neighbour.

**Cause.** Mostly that of [find 4](vanished-ship-merges-into-ais-neighbour.md), whose fix left 1 of 60. A bond and the evidence against a neighbour also outlasted a resumption, which can change the target of a track.

**Fix.** A track that has resumed since the last fix of its transmitter is `probable` once the next fix is overdue. Another transmitter whose fixes fit it clearly then takes its radar sources.

**Test.** `a_resumed_track_whose_transponder_has_stopped_is_unconfirmed_and_yields_its_echo`, `a_bond_is_probable_after_a_gap_of_its_radars_until_a_fix_tests_it`.

**Cost.** None.
