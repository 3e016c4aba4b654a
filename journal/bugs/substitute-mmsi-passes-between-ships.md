# A substitute MMSI passed between ships

**Found by** the independent test of connectors at c7adeaa, find 8.

**Symptom.** After 4 s of coasting a ship had a second MMSI, and 10 s later its first named a ship 10 km away.

**Cause.** AIS used the numbers of TLL, which are freed 5 pictures after a track is stale, although AIS cannot end a target. A restart also numbered from 1.

**Fix.** The number is the track ID modulo a million, or another one if that is in use. It stays reserved for 1,800 pictures after the track has left.

**Test.** `a_substitute_mmsi_stays_with_its_track_and_passes_to_no_other`.

**Limit.** A vessel whose track ID changes, as in a partition, or that gets its own MMSI, is on the plotter twice until its timeout.
