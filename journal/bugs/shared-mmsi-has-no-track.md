# Two ships with one MMSI had no track at all

**Found by** the independent connector test.

**Symptom.** If two positions of an address came before either had a track, none appeared for three fixes.

**Cause and fix.** Each position was suspect because of the other. Now only one that has a track, or more fixes,
makes another wait.

**Test.** `an_address_that_first_comes_from_two_positions_gets_a_track_at_once`.
