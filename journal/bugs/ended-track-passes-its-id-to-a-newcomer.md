# After an outage or a restore, vanished ships passed their IDs to newcomers

**Found by** the independent test of the operator's tools. Of 60 ships, 20 end after the last saved cycle, and 20 others appear 150 s later. The roots return 30 s after that.

**Symptom.** Ships up to 2.7 km from the prediction took the IDs and marks of the ended ones.

**Cause.** After a gap of over 22 s, an ended track was recognized anywhere in its reach, on the assumption that its target is still seen. That holds for a reboot or a broken local track, but not for a target that its radars dropped minutes before the new source began.

**Fix.** A source must fit the straight prediction, in position and velocity, if it began over 10 cycles after the last end. The same holds if a common radar began it over 10 cycles before the end. That covers a restore, after which a radar no longer knows the cycle of an end, and dates it to the present.

| moved IDs on real processes, layouts 1 to 3 | before | after |
|---|---|---|
| outage | 5, 5, 4 | 0, 1, 0 |
| restore | 6, 7, 4 | 0, 1, 0 |

All 40 remaining ships kept their IDs in each run. Of 150 simulated runs with frequent track breaks and outages of 35 to 70 s, 17 failed before and 16 after. The fault search fails the same 4 of 100 seeds.

**Cost.** A target that manoeuvres, and whose local track breaks during a long pause of its only radar node, can get a new ID.

**Not traced.** The restore case passed in earlier builds. The commit that exposed it was not identified.

**Open.**

- The one remaining ship lies 465 m from the prediction, and its velocity differs by 2.6 m/s, which the stated errors allow. Refusing every such source would also refuse a target whose track broke twice in the gap.
- If the radars restart in the gap too, the ends are lost with their boot, and every ship is a new source. 6 IDs move in layout 1. The expected failure is `before_a_reboot_passes_no_id`.
- By the code, the wide search also remains for a newcomer that begins within 10 cycles of the end, and after a restore for one that shares no radar with the ended track or reuses its number.

**Tests.** `passes_no_id_to_a_later_one` and `whose_sources_restarted_in_an_outage_keeps_its_id`.
