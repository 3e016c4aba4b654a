# A track that its transponder had just carried ended as lost

**Found by** the checker, in `silent_transponders`.

**Symptom.** A ship vanished, and its track ended as `lost` at an age of 2 cycles.

**Cause.** Its transponder had jumped to a false position, and the last true fix carried the ended radar track. When that fix
became stale, `follow_jumps` marked the transponder as disagreeing, so it did not inherit the ID a cycle later.

**Fix.** A jump is not followed while the old position carries an ended track.

**Test.** `a_carried_track_is_not_lost_at_once_after_a_jump_of_its_transponder`. Of the seeds 101 to 160, 11 had such an end, and now none.

**Open.** A false position that passes within about 30 m of another vessel, with a similar velocity, is merged into it: 16 of
the seeds 1 to 100. Counting the history of tracks outside the gate left 15. A cost of 4 or 8 nats for two tracks that have
coexisted left 6 or 3, and was not kept: it would also keep a true ship from its radar track if its first fit is doubtful, as that of
a long hull is.
