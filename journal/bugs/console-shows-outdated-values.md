# The console showed outdated values as current

Found by the independent console test. A reopened network panel named the old leader. A dead radar kept its figures, and a tag its age under FEED LOST. The ruler had two readings. A click between a picture and its drawing put old values under the new time.

**Cause.** Each value was kept, or advanced, without the time that it belongs to.

**Fix.** Closing the panel clears its answers, a silent radar has no figures, tags add the picture's age, both readings are of the picture's time, and a click follows on to the newest picture. That last window is one animation frame, and has no test.

**Test.** `web/tests/readings.test.ts`, "a reopened network panel shows nothing…", which fails without the fix.
