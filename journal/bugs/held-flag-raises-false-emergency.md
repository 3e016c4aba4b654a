# A held emergency flag raised a false `emergency`

**Found by** the independent test of distress signals.

**Symptom.** After squawk 7600 had ended, or beside it for an aircraft without a position, a second alarm named an emergency.

**Cause.** A receiver that decodes no squawk repeats the flag for 60 s, and the root took each repetition for a new message.

**Fix.** Reports state [when the flag was last received](../distress-sources.md).

**Test.** `the_flag_of_a_receiver_without_squawks_is_an_emergency_only_after_the_squawk_that_set_it`, `a_held_emergency_flag_states_its_age`.

**Cost.** An emergency that follows such a squawk needs one more message with the flag. A receiver of c7adeaa states no time, so its flag counts as new.
