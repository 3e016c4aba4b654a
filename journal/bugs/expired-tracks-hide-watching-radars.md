# Expired coasting tracks made radars show as not watching

**Found by** the independent fusion test.

**Symptom.** With 5 of 49 tracks beyond the stale limit, no radar was watching.

**Cause.** Their sources counted as tracks that had not arrived.

**Fix.** The root merge remembers the sources that it has dropped for their age, and leaves them out of that
count.

**Test.** `a_radar_stays_watching_while_it_lists_expired_tracks`.

**First attempt.** It passed the test, but on real processes a third of the pictures still failed: the radar
uploads its old labels, which binds the sources again for one picture. That repeated upload remains.
