# One sender of a feed hid the squawk or the altitude of another

**Found by** the independent connector test.

**Symptoms.** With two CAT062 senders on one feed, a callsign from one hid the other's 7700, and a sender without
altitudes that was heard first left `alt_m` null.

**Cause.** One sender's track stood for the pair as a whole.

**Fix.** Descriptions are combined field by field, and the listed track takes a missing altitude from its duplicate.
Listing the track with the altitude instead would change the source each time that the altitude drops out.

**Test.** `a_target_of_two_senders_has_the_squawk_the_callsign_and_the_altitude_of_either`.
