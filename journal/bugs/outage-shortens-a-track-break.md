# A track that broke just after a long outage got a new ID

**Found by** the fault search, as seed 970042 (`id_changed`).

**Symptom.** The roots were jammed for 20 s. A ship's only source ended in the first cycle after that, and restarted 3 cycles later. Its track had already ended as `lost`.

**Cause.** A track whose data is over 22 s old ends 2 cycles after its source, because a restart of a source that ended so long ago is in the radar's first report. But old data does not show that the source ended long ago.

**Fix.** The 22 s count from the newest observation that a request proves, if that is after the data.

**Wrong guess.** The cycle of the end cannot replace that of the data: after a pause, a radar dates its ends to the first new list.

**Cost.** Such a track stands for the usual 5 cycles.

**Test.** `a_track_that_breaks_just_after_a_long_cut_keeps_its_id`.
