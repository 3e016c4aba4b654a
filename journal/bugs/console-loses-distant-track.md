# A console afloat lost a distant track that it followed

**Found by** the independent test of the console at c7adeaa, finds 16 and 17.

**Symptom.** After a reload, or a cut of 50 s, it showed "Not in this picture" and no longer followed.

**Cause.** The selection was looked up in the first picture, which has only the surroundings. During a cut the view, and so its box, stayed at the last position.

**Fix.** The selection waits for the box of the view, and the view follows the predicted position.

**Test.** `a distant track is followed after a reload`, which fails without either part.

**Cost and limits.** A track that turns during the cut can still leave the box.
