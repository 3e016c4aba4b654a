# Playback stalled in a gap while no majority ran

**Found by** the independent tests of the confirmed time lookup, as its regression.

**Symptom.** On a replica without a majority, playback stopped at the start of an old outage of 13 s.

**Cause.** A time in a gap now gets 503 there, and playback waited for an answer for each time.

**Fix.** Playback continues through a gap that the timeline lists. It still says that no replica can tell.

**Test.** "replay crosses a gap that no majority confirms", in `web/tests/replay.test.ts`.
