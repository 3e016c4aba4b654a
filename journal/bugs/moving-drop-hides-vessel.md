# A dropped moving echo hid the vessel that took its source

**Found by** the review of the journal at c7adeaa, row 14.

**Symptom.** The vessel turned into an alarm zone and raised no alarm.

**Cause.** The drop of a moving track lapsed only with a new source.

**Fix.** It also lapses once the track has another velocity, and has left its dead reckoning by 100 m and 3 accuracies.

**Test.** `the_drop_of_a_moving_echo_lapses_when_its_source_turns`.

**Cost.** A false echo that turns is shown again. A vessel that has the position and the velocity of the dropped echo stays hidden, since its radar data equals that of the echo.
