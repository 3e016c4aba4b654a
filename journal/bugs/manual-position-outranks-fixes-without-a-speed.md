# A manual position outranked fixes without a speed

**Found by** the independent test of the feed fixes.

**Symptom.** One receiver sent a manual RMC, and another only GGA. 40 s after a departure at 10 m/s, a buoy was
385 m off, and fresh.

**Cause.** Only a measured speed could refuse a manual position. GGA has none, and its positions were dropped,
because the manual sender was the selected one.

**Fix.** Measured positions are kept apart, and a manual fix over 50 m from them is ignored. The measured sender takes
over after the usual 5 s. A speed from successive GGA positions was rejected: 1 m of noise in 1 s would count as motion.

**Tests.** `a_fix_without_a_speed_replaces_a_manual_position_after_a_departure`, and
`noisy_fixes_of_a_moored_vessel_do_not_replace_a_manual_position`, which passes without the fix too.
The first limit of the departure test left out the interval between two fixes.

**Cost.** Before the takeover, the error reaches 50 m plus 6 s of motion: 110 m at 10 m/s. A receiver that is over 50 m off
for over 5 s replaces a right manual position, unless `sensor.position_sender` excludes it.
