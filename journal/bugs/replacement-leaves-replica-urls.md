# The procedure for replacing a station omitted `api.replica_urls`

**Found by** the independent operator test.

**Symptom.** After the last step, `status` raised an alarm for the URL of the old station.

**Cause.** The nodes still listed that URL. The alarm is right: consoles would fail over to it, and never to the new station.

**Fix.** The procedure has a step that updates the key and restarts the nodes one at a time. No code changed.

**Test.** By hand on real processes: the alarm remains after editing the files, and ends after the restarts.
