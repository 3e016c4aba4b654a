# A track crossed an alarm zone without an alarm

**Found by** the independent client test and the independent record check.

**Symptom.** With a 5 s scan, a boat's position was corrected across a zone in one picture. An aircraft
crossed one while it was stale for two. Neither raised `entry`. A change of a zone's far border let a boat
raise a second one without an exit.

**Cause.** The evaluation sees one picture, so it took the path from the velocity. Every correction left a
stretch untested, and a turn could test one that was never travelled. A changed zone lost its occupants.

**Fix.** The leader has both pictures when it continues the annotations. It tests the line between the last
two fresh positions there, and saves the crossings for the evaluation. A stale track near a border keeps its
last fresh position for 5 cycles. A changed zone keeps its bit and its occupants.

| option | verdict |
|---|---|
| Give the evaluation the previous picture | After a restart of all replicas, nobody has it in memory |
| Reckon the fresh position back from the age | Wrong for a track whose reports are late in successive cycles |
| Save the fresh position of every stale track | About 360 kB when 20,000 tracks go stale at once (calculated) |

Writing the tests showed two more misses. A path through two vertices crossed no edge. And a track that had
crossed and was far outside still counted as an occupant for a cycle, so a return in that cycle was lost.

**Tests.** `crates/node/src/annotations/tests/paths.rs`. Five failed before; the one about merges guards the
new code against a false alarm.

**Cost.** With alarm zones, the test lies on the way to the client. For 20,000 tracks that step took 0.1 ms
with 10 zones and takes 6 ms; with 64 zones of 100 vertices, 0.6 and 14 ms; if each covers half the
sector, 1.2 and 191 ms (`annotation_cost`, on a busy host).

**Wrong at first.** A zone also kept its occupants when its filter changed, so a track inside raised nothing on
first passing the new one. The independent test of the fix found that
(`a_track_inside_raises_an_alarm_when_it_first_passes_a_changed_filter`).
