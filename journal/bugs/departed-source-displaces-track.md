# The rows of a source that had moved displaced its old track

**Found by** the independent test of the core, find 5.

**Symptom.** In a start among 16,000 ships, tracks lay 190 to 890 m from their only ship, with `accuracy_m` of 24 to 128. Most had just split off.

**Cause.** A radar uses the old label of a source for some cycles after the root has moved it, and such a row often names no source. It became the data of the old track. The associator took it for the estimate of a source without a row, which then split off to the neighbour's position.

**Fix.** A track keeps the last data of departed sources for 5 cycles. It drops a row without a source that does not fit it, and lies nearer to those. A new track that starts from such data inherits the mixing error of its parent. No track was misplaced in 6 runs, against 2 of 4 runs before.

**What failed.** Dropping only the single rows of a displaced source left 2 of 6 runs wrong, since heads also fuse rows under old labels.

**Test.** `a_fused_row_of_sources_that_have_left_does_not_move_their_old_track`. A sector whose radars get their labels a cycle late did not show the bug.

**Open.** IDs still move in that start. An unknown heading is worth more than the distance of the ships, so a track first holds two of them, with an `accuracy_m` of 300 to 1,000, and its ID can stay with the later source.
