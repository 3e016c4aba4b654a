# A drone was dropped as the duplicate of a ship

**Found by** the independent connector test.

**Symptom.** With two senders on one feed, the ship had the drone's callsign, and the drone no track.

**Cause.** The comparison ignored the domain.

**Fix.** A surface track matches an air track only above 40 m/s, and the air track is listed. Never matching
them would double every aircraft that a sender without altitudes also holds.

**Test.** `an_aircraft_is_not_the_duplicate_of_a_ship`.

**Cost and limits.** A slow helicopter that such a sender also holds is listed twice.

**Wrong at first.** This rule was too broad, and was narrowed:
[shared-feed-doubles-helicopter.md](shared-feed-doubles-helicopter.md).
