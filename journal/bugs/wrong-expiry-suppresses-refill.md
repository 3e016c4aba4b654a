# An expiry from a wrong clock suppressed the refill

**Found by** a review of `wrong-clocks.md`, which left it open.

**Symptom.** With such an expiry from archive version 1, a replica with a new disk never fetched history that the others still had.

**Cause.** Deletion distrusted the logged expiry, but the search for gaps believed it.

**Fix.** A replica also asks for expired history that it would not delete, until each peer has answered that it has none. That history does not count towards `history_complete`: a limit that was lifted leaves the same state, and then nobody has it.

**Test.** `an_expiry_from_a_wrong_clock_does_not_suppress_the_refill`.

**Cost.** One request to each peer after a start, if the limit was ever raised or lifted.
