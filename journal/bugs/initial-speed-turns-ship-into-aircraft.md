# A wrong initial speed turned a ship into an aircraft

**Found by** the independent test of the tools, as a regression of [the rule for aircraft without an altitude](primary-only-aircraft-stands-twice.md).

**Symptom.** After one first record at 45 m/s, a ship was an air track for 7 pictures, with a false alarm. After three it stayed one.

**Cause.** The rule took the fastest ship, 40 m/s, for the highest speed that a tracker states for a ship. A new track can exceed that.

**Fix.** The rule is undone up to 80 m/s. That margin is a judgement, and no measurement. A slower aircraft without an altitude is again
a surface track, unless `sensor.domain` is `air`.

**Rejected without a run.** Waiting until the positions confirm the speed would start every such aircraft as a ship, and a change of domain starts a new source.

**Test.** `initial_speeds_of_up_to_80_mps_leave_a_ship_a_surface_track`.

**Second fix.** Three wrong speeds over 80 m/s still confirmed an aircraft for good. A speed now confirms one only if the positions show at least half
of it, so the ship is a surface track again after three slow records (`stated_speeds_confirm_an_aircraft_only_if_its_positions_agree`).
One case of `one_record_does_not_make_a_ship_an_aircraft` had expected a lasting aircraft from a record that never moved. Its record now moves, and a new case has the old input.

**Open.** Until then the ship is an air track (`an_initial_speed_over_80_mps_leaves_a_ship_a_surface_track`). Its first record equals that of a jet,
so no rule gets both right, and withholding a record for a scan of over 3 s would leave the jet missing. Ending the air track at its first
slow record would turn a new jet into a ship on one wrong record.

**The second fix is incomplete,** as the independent test of fusion found. With scans of 1 s and 25 m of position noise, 28 of 60 ships with four
speeds of 85 m/s stayed air tracks, against 30 of 30 before it. Half of that speed is 42 m in one scan, which the noise alone often gives
(the expected failure `position_noise_at_scans_of_1_s_does_not_confirm_an_aircraft`). No further fix was tried. The displacement
along the stated velocity, summed over several scans, would be less sensitive to noise.
