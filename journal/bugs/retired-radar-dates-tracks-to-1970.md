# A failover dated the tracks of a retired radar to 1970

**Found by** the independent check of recorded requests.

**Symptom.** Their `observation_age_s` was the Unix time, their last sightings were kilometres off, and after a second
failover they lost their IDs.

**Cause.** A new leader restored only the listed radars, so a retired one had last been heard in cycle 0.

**Fix.** It restores the retired ones too.

**Test.** `the_tracks_of_a_retired_radar_keep_their_ages_through_a_failover`.
