# A withdrawn squawk stayed for the life of a track

**Found by** the independent connector test.

**Symptom.** An aircraft that switched its transponder off raised no `not_transmitting` alarm.

**Cause.** The feed only ever added to a description.

**Fix.** A squawk ends after three scans of observations without it. The callsign stays, since trackers need
not repeat it.

**Test.** `a_squawk_ends_after_three_scans_without_it`.

**Cost and limits.** A tracker that states I062/060 less often than every third scan shows it only part of the
time.
