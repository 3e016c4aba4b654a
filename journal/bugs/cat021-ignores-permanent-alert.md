# CAT021 ignored two statements of an emergency

**Found by** the developer of the sensor input, by reading the specification.

**Symptom.** A military emergency or a permanent alert in I021/200 raised no alarm.

**Cause.** Only the priority status of that item was read.

**Fix.** Both count as distress, as edition 2.4 defines them.

**Test.** The CAT021 report test of `ingest/tests/input/monosensor.rs`.

**Cost and limits.** The flag ME of I048/020 is still ignored, since a radar's statement has no field for distress.

**Regression.** An independent test found a false `emergency` before `radio_failure`, because squawk 7600 sets the permanent alert and the fix reached the root a cycle before the squawk. A fix in distress now shares a report with its emergency squawk, at about 70 more bytes. Test: `a_squawk_that_sets_the_distress_flag_shows_only_its_own_signal`.
