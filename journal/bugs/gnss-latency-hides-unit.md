# The latency of a GNSS receiver hid its unit

**Found by** the independent test of the sensor fixes. It was a regression of [an earlier fix](own-position-ignores-stated-facts.md).

**Symptom.** 13 of 14 units with time-stamped fixes had no track, or a frozen velocity.

**Cause.** A fix was overdue once its age exceeded the interval between fixes, and that age includes the latency. An overdue fix gave no velocity, and a unit without one has no track.

**Fix.** A fix is overdue once none has arrived for that interval and 0.3 s. Every fix counts for the velocity, at its own time.

**Test.** `the_constant_latency_of_a_receiver_makes_no_fix_overdue`, `fixes_that_are_overdue_in_every_list_give_a_velocity`.

**Cost.** The age of a unit can be too low by one interval, the latency and 0.3 s.
