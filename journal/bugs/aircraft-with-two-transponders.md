# An aircraft with AIS and ADS-B was duplicated

**Found by** the independent connector test.

**Symptom.** A rescue helicopter had a second track, marked `unseen`, in every picture.

**Cause and fix.** A radar track took one emitter. An air track now also takes one that sends AIS as an
aircraft. Allowing one of each kind on any track was rejected, since a helicopter over a ship would hide in the
ship's track. The track shows one of its two addresses.

**Test.** `an_aircraft_with_ais_and_adsb_is_one_track`.

**Open.** Beyond all radars it is still duplicated. Pairing an AIS aircraft with the only ADS-B emitter that fits it was
tried and undone. The independent test showed that a pair with a coasting partner never ended, which hid an aircraft with
squawk 7700; that a departing neighbour took the ID and the name; and that a partition renumbered the pair.

**Wrong at first.** The second emitter's description was dropped with its address, which hid a squawk. The
independent test of the fix found that. Both descriptions are now combined.
