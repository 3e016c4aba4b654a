# Two ships exchange their IDs after a reboot in a long partition (open)

**Found by** the fault search, as seed 20 of the fixed batch (`stable_ids/ambiguous`). The seed passes as committed, but failed under each of three unrelated changes of timing: [saved observation bounds](failover-lowers-age-of-ended-track.md), [uploaded altitudes](uploaded-source-lacks-altitude.md) and [a request with each list](ends-lost-with-the-leader.md). So its pass depends on the timing.

**Symptom.** In the run with the saved bounds, ships 79 and 122 had each other's IDs from the first global picture after the partition. They were 1.2 km apart.

**Cause.** Their radars were cut off for 120 s and rebooted meanwhile, so no label linked the new sources to the global tracks. Both ships turned. The track of ship 122 was predicted about 590 m from ship 79, and 660 m from its own ship. The track of ship 79 was 950 m from its own, and 1,210 m from the other. The closest pair is therefore wrong, although the sum of the distances favours the right pairs. Whether the order of the reports decides was not traced.

**Failed attempt.** Postponing the doubtful resumption of a source that already has an ID did not prevent the exchange. Neither did e1555f2.

**Test.** `ships_that_turn_during_a_long_cut_exchange_no_ids_after_a_reboot` is the expected failure. Without the turns, no ID moves. A first version with the distances of seed 20 and opposite courses passed for all turns of up to 150 degrees: the score also uses the change of velocity, so distances alone do not decide. The test's geometry is one of 1,500 random ones, of which 9 moved an ID.
