# A silent transponder left its track a low observation age

**Found by** the checker, once it [excused this no longer](bug-checker-excuses-and-misreadings.md).

**Symptom.** A track that a transponder had carried kept the age of the last fix when that fell silent. It was then not
self-reported, and up to minutes younger than every source that it listed.

**Cause and fix.** `carry_track` replaced the ages whatever the status. Such a track now states the age of its sources, and the
picture saves the time of the fix as its last observation, for sightings and for the next leader.

**Test.** `a_silent_transponder_leaves_its_track_the_observation_age_of_the_sources`.
