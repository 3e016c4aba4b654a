# A second client made a radar serve the empty first pictures of a partition

**Found by** the independent test of recorded runs in this round, find 2.

**Symptom.** A client's tracks went 150, 0, 141.

**Cause.** Only the first area of a scope was tested for missing tracks, and an area without tracks passed.

**Fix.** Each area is tested until it has had a picture, within the first cycles of the partition.

**Test.** `an_area_without_tracks_does_not_end_the_withholding_of_another`.

**Cost.** None.
