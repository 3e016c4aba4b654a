# A distress signal that returned from silence raised no alarm

**Found by** the independent test of clients at c7adeaa, find 14.

**Symptom.** After an acknowledgement, a beacon was switched off and on. No alarm was open.

**Cause.** The track of a silent transmitter keeps its last message, which counted as an ongoing signal.

**Fix.** Only a track that is transmitting has a signal. Its label and its 911 alert stay, since silence is no evidence that the distress has ended.

**Test.** `a_beacon_that_returns_from_silence_raises_a_second_alarm`.

**Cost.** A beacon whose receivers were out of contact raises a second alarm when they return.
