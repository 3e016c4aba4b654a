# One radar's wrong position mirrored the whole picture until the next failover

**Found by** the independent tests of fusion and of the connectors.

**Symptom.** A sector at 129° E was saved at 51° E. Nearer to the wrong position, no transponder bound to a track.

**Cause.** The root merge fixed its tangent plane at the first position that it was given, also that of a dead radar.

| option | verdict |
|---|---|
| One plane at the median radar, which refuses distant tracks | Of two radars, the healthy one can lose. |
| One stereographic plane | Its scale is wrong far from the origin. |
| **Several tangent planes side by side in one coordinate system** | Chosen. Nothing is refused, and gates and regions need no change. |

**Fix.** A position over 1,500 km from every origin gets its own plane (`registry/projection.rs`). After each picture the first plane
follows the median radar, and unused ones go. A radar that is far from all others, or has jumped, raises an alarm.

**Tests.** `crates/fusion/tests/wrong_positions.rs`, and `a_position_beyond_any_correction_raises_an_alarm_while_it_lasts`.

**Cost.** While there are several planes, one more pass over the tracks after each picture, and a search for the plane of each row.

**Still open.** A radar that is under 1,000 km off from its start, and overlaps no other, raises no alarm: it could be there.
