# A correction stayed after the repair of its radar

**Found by** the independent tests of fusion (a repair while switched off) and of the connectors (a false correction of up to 46 km
after 25 s at 0° N 0° E).

**Cause.** A correction was never tested again. Only a jump or a whole new search could undo it.

**Fix.** Its inverse is tested every 4 cycles against the other radars, and at each close against the radar's own earlier tracks and
position (`registry/repairs.rs`). Sources that the obsolete correction has displaced are not published, and resume their tracks.

**Tests.** `a_correction_goes_after_a_repair_without_shared_targets`, `a_false_correction_goes_although_it_has_moved_the_radar_out_of_all_coverage`.

**Cost.** The root merge keeps up to 4,096 ended tracks of a corrected radar. A heading that is repaired with no earlier and no
shared target in view stays corrected, with the alarm, until two targets are shared.
