# A jump of a radar's position was forgotten, or grew with its travel

**Found by** the independent test of fusion at c7adeaa, finds 13, 15 and 18.

**Symptom.** A radar that was displaced by 32 km lost its alarm at a second jump sideways, and one displaced by 100 km after a long
cut. Their fresh tracks then had `accuracy_m` 27. A moving radar's `accuracy_m` grew to 24,756 after a jump of 3 km.

**Cause.** The state was the start of the jump. Its length was the distance from there, which includes travel. Any position that
300 m/s could have reached since counted as a return. `remove_obsolete_state` also cleared it with the radar's sources.

**Fix.** The saved position now follows each step that is no jump, so the difference is the vector of the error, and the format stays. A
jump is a return only if it lands at that position. A step after a gap is one if it removes nine tenths of the error. Silence clears nothing.

| option | verdict |
|---|---|
| Accept a return anywhere that the radar can have reached during a frozen false fix | The old rule: after two minutes it accepts 36 km |
| Keep what a return leaves as an error | Chosen. A boat that has moved during a frozen fix keeps an alarm until it shares four targets, or its error is declared |

**Not decidable.** A position that is wrong from the start, by under 1,000 km and without overlap, looks exactly like a right one.

**Tests.** `crates/fusion/tests/alignment/displacement.rs`. The last of its four guards the way out of a wrong length, and passed before.
