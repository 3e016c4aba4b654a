# The outbox's retries delayed the radar's tracks

**Found by** the independent test of clients at c7adeaa, find 24.

**Symptom.** At 250 kbit/s, long notes made tracks stale, and half of 60 changes were still pending after a minute.

**Cause.** A window of 16 kB was repeated every 600 ms, and at once whenever the follower had updated a reference.

**Fix.** The period grows by 1 s for each 8 kB, and only another change or track ID is sent at once.

**Test.** `a_newer_reference_alone_does_not_repeat_the_window`. Only an independent script on real processes tests the longer period.

**Cost.** A full window of the longest notes takes 2.6 s.
