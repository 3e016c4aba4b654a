# A running radar that is cut off can be retired

**Found by** the independent check of recorded requests.

**Symptom.** `roster retire` accepts a radar that runs, but has been out of contact for 3 cycles.

**No fix is possible.** The roots receive nothing from a destroyed radar, and nothing from a cut-off one. A rule that
refuses the second refuses the first, for which the command exists. Demanding a farewell message fails for the same reason.

**What limits it.** The radar is listed again in the first picture after it is heard, so no track is lost.
