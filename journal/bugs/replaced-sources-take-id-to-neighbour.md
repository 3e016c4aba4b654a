# Sources that were replaced one by one took an ID to a neighbour

**Found by** `a_reboot_of_all_radars_moves_no_id_in_a_harbour`, whose seed 4 failed after an unrelated change. Over 120 seeds, an ID moved in 6 before that change and in 6 after it.

**Cause.** When radars reboot a cycle apart, a track gets new sources before its last old one ends, so it never counts as resumed. With their bias lost, those sources can be of two boats. When the associator sorted them, they voted by ages that were all equal, so the majority took the ID.

**Fix.** A track keeps its data from before the first reboot for 10 cycles. Once all its sources are newer, the prediction from that data decides, as it does for a resumed track.

**Result.** An ID moves in 3 of 240 seeds. Those are not traced, and are an expected failure.

**Test.** `a_track_whose_sources_are_replaced_one_by_one_stays_with_its_boat`. Its four seeds moved an ID before.
