# The clutter filter withheld real targets, without an alarm

**Found by** the independent test at the limits at c7adeaa, finds 3 and 6.

**Symptom.** A radar that had been alone stayed flooded after a second one confirmed its tracks. The second then lacked confirmation
too, and the picture ended empty, with "No alarms". After a restart, a radar withheld every new target for a minute.

**Cause.** Withholding removes the evidence for the flood, since the root then counts few unconfirmed tracks. So the filter latched, and
nothing could release it while tracks ended. It also dated the tracks of its first list from its own start, so all their ends were short lives.

**Fix.** The root states when other radars confirm most of a sample of the withheld tracks, which releases the latch. The sample is
one in 32 cells of a common grid. Tracks of the first scan of a node or of a sensor have no age. `status` and the console raise an alarm.

| option | verdict |
|---|---|
| Release if other radars hold tracks that this one lacks | Two flooded radars hold none, and a neighbour's clutter releases a true flood |
| Release for a few lists now and then | Each trial is the flood that the filter prevents |
| No latch, and a root that counts the withheld tracks as unconfirmed | The first version. Under a leader of c7adeaa, an upgraded radar let the flood through |
| A sample by track number | Two flooded radars would select different targets |

**Tests.** `two_flooded_radars_report_the_same_sample_and_all_once_that_is_confirmed`, `the_ends_of_tracks_from_before_a_restart_are_no_flood`
and `crates/fusion/tests/label_exchange/floods.rs`. `a_flood_is_withheld_until_it_ends_and_a_lasting_track_is_not` now
allows the sample, and runs four lists longer.

**Cost.** About 5% of a flood passes (calculated). A flood that is there at a start is recognized one clutter lifetime and one scan later. A leader of c7adeaa releases no latch.
