# A transponder's track lost its ID at each end of a partition

- **Found by** the independent console test (a partition without a replica renumbered a marked ship) and the independent connector test (no `replaces` after healing).
- **Cause.** Radars hold the labels of their tracks, but receivers held none of their transponders.
- **Fix.** The root merge tells each receiver, also a paused one, the ID of a transponder's own track, and each fix repeats it. A partition keeps the oldest such ID unless it is in use or has ended there. The global merge names a partial one in `replaces`.
- **Rejected.** An upload after each new epoch is cheaper, but the first fixes reach a new root merge before its epoch reaches the node.
- **Tests.** `crates/fusion/tests/transponders/partitions.rs`.
- **Cost.** One byte in each fix, and 1 to 10 more if no radar holds the target. The report and its reply have a new format.
- **Radars outside the partition.** Receivers now also hold the ID of a radar track, unless its transponder disagrees, and keep it beside a wild position. A partition lists that ID although an inherited, unpublished radar track has it, and deletes that track when one of its own radars finds the target. Every fix therefore has the 1 to 10 bytes.
- **Open: another target takes a carried track.** The association knows where the transponder has carried the track, but allows for every manoeuvre since the last radar data. Of seeds 1 to 16 of `partition_with_transponders`, 9 show `transponder_id_changed` (8 before these changes).
- **Failed attempts.** Giving the radar data the age of the fix in `steer_carried_track` left 3 seeds, and no `id_moved`. But the survey then tests the track against its neighbours in every cycle, with a velocity error that grows, and in a small test it merged with a ship 300 m away. With a minimum age of 23 s, which avoids those tests, 9 seeds failed. Not tried: the age of the fix, with the survey going by the cycle of the radar data.
