# After its delay had risen to 350 ms, a backbone counted as cut for good

**Found by** the independent test of the core with delayed frames.

**Symptom.** No global picture from the step on. The same delay from the start did no harm.

**Cause.** The link's timeout took the age of an arriving frame for the round trip. That age includes only the least delay that the way back has ever had, so it
was 352 ms for a round trip of 700.

**Fix.** The timeout follows the round trip of the newest echo. A round trip of over 1 s counts as a cut. Before, a tier that started on
such links took them for working, and never elected a leader.

**Wrong at first.** The limit was 800 ms, the longest lease, on the assumption that no leader lasts beyond it. The independent test of the fix raised the round trip to 820 ms on real processes:
1 of 30 pictures came, against 30 before the fix, which worked up to 960 ms. With 1 s that run passes. It has no automated test, and a tier still does not start on such links.

**Test.** `every_cycle_is_saved_again_after_the_delay_has_risen_to_350_ms`.

**Open.** The step still often deposes the leader, which costs one gap of about 3.6 s. Postponing the quorum check until 480 ms after the last status left such a
gap in 6 of 12 seeds at 300 ms and in 8 at 350, and was not kept. In one traced seed an entry was overdue before the tick had adapted. A longer wait would delay
the replacement of a deaf leader.
