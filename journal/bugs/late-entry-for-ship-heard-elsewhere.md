# A cut raised an entry for a transmitting ship in a `not_transmitting` zone

**Found by** the independent test of the fixes of alarms, find 2. It was a regression of the [late alarms](../late-alarms.md).

**Symptom.** A radar was cut off for 20 s, and the node that heard a moored ship was not. The upload raised an `entry`.

**Cause.** The partition lacks the other side's receivers, so the replay took the ship for a dark one.

**Fix.** The replay omits such an entry if the global picture at the end of the segment shows that track as transmitting. A picture from before an outage of the roots is no evidence.

**Test.** `a_ship_that_only_the_global_picture_hears_is_no_dark_ship`.

**Limit.** A ship that the radar first finds during the partition has another ID than its transponder, and still raises the alarm.
