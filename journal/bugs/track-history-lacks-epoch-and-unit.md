# The history of a track lacked its epoch and its unit

**Found by** the independent test of exports and searches.

**Symptom.** `export --id` stated epoch 0, and no `unit`.

**Cause.** The history holds one track, and the pictures built from it had neither the epoch nor any radar.

**Fix.** It keeps the epoch of each cycle, and the radar whose platform the track is. The radars are decoded only for a track with the source number of a unit.

**Test.** `the_history_of_a_track_states_the_epoch_of_its_pictures`, `the_history_of_a_track_has_its_epochs_and_the_radar_of_its_unit`.

**Cost.** None.
