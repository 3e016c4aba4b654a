# Corrected clocks leave radars in two partitions

Found by the independent time test, in two ways. Each radar showed 4 of 6 targets. Both were regressions of the rules for a time that the replicas have not confirmed.

**A stored future cycle.** A radar ran alone with its clock an hour ahead, and was restarted with a right clock. The stored cycle became an offset of 3,600 s, which its neighbour took for that of another network. Now a radar whose time is not shared drops such an offset when a neighbour's clock shows the same time and that neighbour has the confirmed offset. Cost: its cycles go back, in a new scope, as they do when it meets the replicas. Test: `a_radar_that_stored_future_cycles_joins_a_radar_with_its_time`.

**Times that no clock shows.** Two radars started apart, 8 h behind and 60 s from each other, and were corrected before they met. Only the times that nodes already had were candidates, and neither had support. Now a node in that state takes its wall clock if that has stepped forward. Cost: if both clocks step to wrong times, it follows its own. Test: `radars_whose_clocks_were_corrected_before_contact_share_the_true_time`. Two clocks that were ahead are not followed back, because that would repeat cycles.

**Later.** The first fix left that radar's running clients without pictures. It now continues their cycles, and two clocks that were ahead are followed back too: see [unconfirmed time](../unconfirmed-time.md). Test: `a_radar_that_stored_future_cycles_continues_them_only_for_a_client_that_has_had_them`.
