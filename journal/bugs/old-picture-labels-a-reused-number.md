# A partition gave a ship's ID to an aircraft

**Found by** the fault search, as seed 960020 (`missing_altitude`).

**Symptom.** After a partition healed, the track of a ship listed the source of an aircraft 30 km away.

**Cause.** The partition root started from a picture that was over a minute old. The radar had long stopped repeating the end of the ship's source, and had given its number to the aircraft one cycle before the cut. Its upload lacked that number, since the aircraft had no label yet. The root took that for a missing label, and sent the ship's ID.

**Fix.** If its picture is over 10 cycles older than a radar's labels, a partition root ends each restored source that the radar's first full upload lacks.

**Cost.** A source that was new in that picture, and whose radar has no cursor of the global scope, is associated anew.

**Test.** `an_old_picture_gives_no_id_to_an_unlabelled_source_with_a_reused_number`.

**Second fix.** The independent test of the fix moved six IDs by 10 km with two plain cuts. A radar that joins a partition after 48 s starts a new scope. Its base is the partition's last picture, which is recent, but whose bindings of that radar are old. The age now counts from the cycle in which the base last heard the radar. The test is `a_number_that_a_long_absent_radar_has_reused`.
