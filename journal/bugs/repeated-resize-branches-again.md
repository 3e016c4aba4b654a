# `root resize` on a second member discarded the epoch of the first

**Found by** the independent test of storage at c7adeaa, find 3.

**Symptom.** 13 of 14 saved cycles answered 404, and a confirmed mark was gone, with exit code 0.

**Cause.** A retired epoch was taken for one without a successor.

**Fix.** It refuses if it hears a replica that may continue the retired epoch. It also refuses if a member is not heard, unless the file `resizing` shows that this station has submitted the retirement.

**Rejected.** Requiring every member to be heard: an interrupted resize to the survivors could then never be finished. Naming the station in the retirement entry would be exact, but changes the log format.

**Test.** `a_resize_that_is_repeated_on_another_member_does_not_branch_again`.

**Cost.** A repetition listens for 10 s if a member is dead.
