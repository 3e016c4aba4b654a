# CAT048's military emergency raised no alarm

**Found by** the fix of the independent test of edges at c7adeaa, by reading.

**Cause.** A radar's statement has a squawk and no distress field, so the decoder ignored ME.

**Fix.** ME without a distress code is stated as squawk 7700. A field of its own needs a new picture encoding, which c7adeaa could not read during an upgrade.

**Test.** `a_military_emergency_changes_the_description_of_its_track`.

**Cost.** The code of I048/070 is not shown while ME is set.
