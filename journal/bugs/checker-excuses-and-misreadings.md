# The checker excused too much, and failed some right pictures

**Found by** the independent review of the tests, and by the fault search. A reader who had not written the checker judged each case against the specification of the promises.
No node logic changed, so nothing here is a fixed bug of the product.

## The excuses

| excuse | verdict | reason |
|---|---|---|
| A new root merge of a partition answers only for the ends since the partition's last change | Kept | Ends are judged within an unchanged partition. The literal text would excuse earlier ends without a new merge too |
| `wrong_mark` needs 25 pictures, not 10 | Kept | The specification has no marks. A ship's first transmitter is overdue only after 18 s. For an aircraft, 25 is generous |
| A track with a false position is no duplicate, and its merge is not judged | **Removed** | The specification has no such excuse |
| A wrong identity beside a confusable target counts once | Kept | It reaches no specified kind, and counts in every picture once the two have parted |
| Only a fresh self-reported position is tested; a description is owed for 25 cycles | Kept | It reaches no specified kind. A track with sources must still match within 6 sigma |
| A track without sources is never spurious | **Removed** | It is now extra or spurious, unless its target exists and no established radar holds it |
| A self-reported track is exempt from ages and ghosts, and so is its next picture | **Replaced** | `self_reports.rs` tests both ages against the fixes that a receiver could deliver, and the end against the timeout. The next picture may only continue those ages |
| The three promises of a partition share one allowance of ambiguous cases | **Removed** | The checks of `no_silent_drop` inflated the base. 2 of 6 seeds of `tour` now fail through it alone |
| The cycle offset may grow after a majority was behind | Kept | If all clocks step back, no node can tell that from the correction of clocks that were ahead, after which the time must follow and the cycle must grow |
| Tracks are not judged while a majority of clocks is wrong | Kept | The fault budget promises only `saved_cycles` there, and a picture without a true time cannot be matched |
| A second copy of a report is no load | Kept | Load counts local tracks, not messages. Overdue tracks pass no message, so the driver cannot count them |

A radar that is cut off alone now gets a recording client. That changes the runs: in `radar_outages`, doubles went from 5 to 10 of 120 seeds, with other fixes in between.

## Corrected checks

| check | why the demand was wrong | what still fails | seeds |
|---|---|---|---|
| `false_coverage` after a restart in the last second | Until a frame of the new boot arrives, the root sees the same as after a death, and that picture passed. The radar is not connected, so no arrival is promised | A picture that lacks the old boot's last list, or lists a part of the new boot's. The first is now also demanded after a plain death | `brief_restarts`: 5 of 10 to 0 of 120 |
| `wrong_age` of a source that coasts in a boot's first list | It must be listed, and every age was rejected | Every age but that of the last cycle in which its observation was data | `radar_outages`: 69 to 0 of 120 |
| `wrong_age` in a first picture | An ended source of the target was accepted for 16 cycles, the length of the checker's memory | An age for which no source of the target had deliverable data | search 700020 |
| `loads_unaccounted` after a one-way split of a partition | The old head receives, no acknowledgement returns, and the radar must send to another | A third copy, a two-way split, and a second copy after 10 cycles | search 500897, 500954 |
| A reused number in a track that a partition inherits | The stale track was read as a duplicate of the number's new target | Its ages are tested against the earlier local track | search 700350 |
| `--central` | It recorded radio limits and transponders that it did not simulate | Everything about tracks | |

The allowance after a one-way split was removed again: it was looser than the promise, and nothing proved the second copy unavoidable.
Search 500897 then shows [an open bug](report-reaches-two-heads.md).

**Not the checker's.** Search 700127 is a partial picture that shows a radar as watching without any of its 5 tracks.
`loads_unaccounted` remains in search 700112 and in 1 of 120 seeds of `radar_outages`; neither was traced.

## Open bugs that now show

| scenario | seeds | what happens |
|---|---|---|
| `silent_transponders` | 32 of 100 | A track at a false position is merged into another vessel's radar track. Or a vanished ship's track ends as `lost` at an age of 2 cycles, which the old rules forbade too |
| `lone_radar` | 8 of 100 | The radar finds a target whose track has been stale for about a minute, and starts a second one beside it. The cases are ambiguous, and exceed the allowance |

**Still open.** The position of a stale track without sources is not tested. The audit has no table of receptions, and lacks the correction for a source that coasts in its first list.

## Four excuses that were withdrawn

A second independent review found these looser than the specification. Each has a mutant in `crates/verify/tests/checker`.

| excuse | now | open bug that it shows |
|---|---|---|
| The old boot's tracks cover a radar for one cycle after a restart | The newest boot is judged | `brief_restarts::false_coverage` |
| A track keeps the observation age of its last fix after its transponder falls silent | The listed sources bound it | `a_silent_transponder_leaves_its_track` |
| `age_cycles` may jump after a self-reported picture | Only to radar data that is no older than the fix. Without that exception, seeds 1 and 2 of `tour` failed with true ages | None known |
| A saved last observation is believed | A source must truly have had it | None known |

For the restart, a trial showed a radar as watching only if its report of that cycle had arrived. It took `brief_restarts` from 9 to 0 failures in 30 seeds. But a cycle closes without late reports, so 2.8% of the healthy radars were not watching in each picture of `small`, and `not_watching` rose from 0 to 13 of 30 seeds of the search. It was undone, as was [a second trial](ends-lost-with-the-leader.md). The low observation age is [still open](silent-transponder-lowers-observation-age.md).
