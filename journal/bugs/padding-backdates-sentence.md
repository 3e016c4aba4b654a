# A NUL after a line dated the next sentence too early

**Found by** the independent test of connectors at c7adeaa, find 18.

**Symptom.** A target was stale in 10 of 30 pictures, and 60 m ahead.

**Cause.** The NUL was a fragment, whose arrival the next sentence inherited.

**Fix.** A line is dated by its start character, and NUL ends a complete sentence.

**Test.** `padding_after_a_sentence_does_not_date_the_next_one`.
