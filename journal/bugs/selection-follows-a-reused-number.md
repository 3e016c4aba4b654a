# The console's selection followed a reused track number

**Found by** the independent client test.

**Symptom.** In a replay at 5×, the selection of a lost track moved to a vessel 20 km away, as "Continues track 2".

**Cause.** Across a step of up to 15 s, a shared source was taken as proof of one target. ARPA radars reuse a number
within seconds.

**Fix.** A replay asks the archive, which lists every end. After a reset or a healing, where no archive can tell, the
track with the source must also be within the target's reach.

**Test.** "a reused source does not lead a selection to a distant track".
