# A change of a zone's filter repeated an entry alarm

**Found by** the independent test of the alarm fixes.

**Symptom.** A track on the border raised a second `entry` without an exit.

**Cause.** A new filter made a new zone, whose occupants were only the tracks strictly inside.

**Fix.** The zone keeps each occupant that passes the new filter.

**Test.** `a_change_of_the_filter_keeps_the_occupants_near_the_border`.
