# An ID passed to a ship that was out of reach

**Found by** the independent test of storage at c7adeaa, find 7.

**Symptom.** After a root outage of 12 s, the ID and the mark of an ended ship at 3 m/s went to a newcomer 600 m ahead.

**Cause.** The score has heavy tails, and is relative to the density of targets. On an empty sea, an equal velocity made it positive at any distance. Only gaps of over 22 s had a limit.

**Fix.** A pair is merged only if the target can have travelled from its last observation: the higher of the two speeds plus a change of speed, 200 m for the ends of a hull, and three sigmas. Otherwise it stays a hint. Slant plots are exempt, since their altitude can displace them by kilometres.

**Test.** `an_outage_of_the_root_passes_no_id_to_a_ship_that_is_out_of_reach`, which failed before.

**Left.** A newcomer within that reach still resumes the ID, and nothing can tell it from a restart.
