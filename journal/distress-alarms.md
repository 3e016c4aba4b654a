# Distress alarms

An active AIS-SART outside every zone raised no alarm, and was drawn like a false transmitter.

## One alarm for each signal

The alarm must not repeat after an acknowledgement, a merge or a failover.

| where the state lives | verdict |
|---|---|
| Nowhere: no alarm if the list has one for the track | Acknowledged alarms are dropped after 100, so the alarm would return. A second emergency of one aircraft would raise none |
| A table of the tracks in distress | A further table in the saved picture, which has to follow merges too |
| A flag in the alarm: the signal is ongoing | Chosen. Alarms already follow merges. An ongoing alarm is exempt from the limits of the list, and has its own |

A beacon is in distress unless it states a test. The opposite rule would lose the alarm of a beacon whose
navigation status is not decoded, and a false alarm costs less.

## In a partition

A partition saves nothing, so its root cannot keep the state, and annotations that it changed would pass for
the newest saved ones at every node that pulls its pictures. The serving node therefore adds the alarms to
the pictures of its own clients, and to nothing else. Their IDs come from the last quarter of the cycle's
revisions, so that an acknowledgement which reaches the root tier later names no saved alarm.

The console took an alarm as new if its ID exceeded the last. Alarms that were saved during a partition
arrive with lower IDs than its own, so it now keeps the set of those that it has seen.

## Masks

A cut-off radar applied an old mask without the newer marks, and hid a hostile, watched ship. Stating the
age of the annotations would leave the ship hidden. No node in a partition can know that its marks are
current, so no mask applies to a partial picture.
