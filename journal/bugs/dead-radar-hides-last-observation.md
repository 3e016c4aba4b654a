# A dead radar's source hid the last observation of another radar

**Found by** the independent record check.

**Symptom.** Two radars held an aircraft, and one died. When the other lost it 40 s later, the alarm's sighting was
4.9 km and 41 s back. In a second case a 25 s old ADS-B fix replaced 3 s old radar data, and the aircraft lost its ID.

**Cause.** `observation_age_s` is bounded by the listed sources, and only the dead radar's remained. Sightings, the
comparison with a fix and a new leader all took it for the age of the track's data.

**Fix.** The control state saves the cycle of the last observation of a stale track whose age is raised by over 3 s.
A smaller excess is that of any scan, and moves a sighting only along the target's path.

**Test.** `the_source_of_a_dead_radar_does_not_hide_the_last_observation_of_another`.

**Remains.** Clients still read the raised `observation_age_s`.
