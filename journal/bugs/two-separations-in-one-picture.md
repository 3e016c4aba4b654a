# Two merges that ended in one picture left `hostile` on another vessel

**Found by** the independent test of the fixes of marks, find 3.

**Symptom.** B and C were merged, and then with A. The second merge was undone after B or C had left, and the mark of B stayed on A, in 4 of 24 groups.

**Cause.** The first merge lapsed in the picture of the undo. `SeparatedParts` has one record for each part, and names its holder in the previous picture, so it describes only one separation of a track.

**Fix.** A merge whose track has been separated in this picture lapses in the next.

**Test.** `the_merges_of_one_track_lapse_in_separate_pictures`.
