# The 65th logout ended all sessions of a user

**Found by** the independent test of the clients at c7adeaa, find 11.

**Symptom.** An open session got 401 after a script had logged in and out 65 times.

**Cause.** The list of closed sessions was bounded by raising the session generation.

**Fix.** Beyond 64 for a user, all share 8,192, and a further logout is refused with its cause. An unbounded list would let any viewer grow
every checkpoint.

**Test.** `no_count_of_logouts_ends_another_session`.

**Cost.** A log entry repeats the changed user, with 15 bytes for each closed session.
