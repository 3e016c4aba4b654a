# A wrong initial speed turned a ship into an aircraft

**Found by** the independent test of the tools, as a regression of [the rule for aircraft without an altitude](bug-primary-only-aircraft-stands-twice.md).

**Symptom.** After one first record at 45 m/s, a ship was an air track for 7 pictures, with a false alarm. After three it stayed one.

**Cause.** The rule took the fastest ship, 40 m/s, for the highest speed that a tracker states for a ship. A new track can exceed that.

**Fix.** The rule is undone up to 80 m/s. That margin is a judgement, and no measurement. A slower aircraft without an altitude is again
a surface track, unless `sensor.domain` is `air`.

**Rejected without a run.** Waiting until the positions confirm the speed would start every such aircraft as a ship, and a change of domain starts a new source.

**Test.** `initial_speeds_of_up_to_80_mps_leave_a_ship_a_surface_track`.

**Open.** A wrong speed over 80 m/s has the same effect (`an_initial_speed_over_80_mps_leaves_a_ship_a_surface_track`).
Without the rule, every jet without an altitude would stand twice for good, which is worse.
