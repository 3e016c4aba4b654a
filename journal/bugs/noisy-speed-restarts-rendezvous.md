# A noisy speed restarted the duration of a rendezvous

**Found by** the independent test of recorded runs, find 7.

**Symptom.** With two radars, 12% of the speeds at rest exceeded 3 kn, and a zone of 60 s missed 2 of 12 pairs. It now misses none.

**Cause.** A speed above the limit counted as an absence, and 6 s of that ended the episode. Loitering already tested the displacement for the same reason.

**Fix.** The episode keeps the position at which both speeds were last low. It continues, without raising its alarm, while the pair is together and within 3 kn of travel from there, plus three times `accuracy_m` and at most 100 m.

**Test.** `a_rendezvous_outlasts_a_noisy_speed_and_not_a_departure`.

**Cost.** The record of a pair has 12 fields instead of 5, and changes at each test.
