# A withdrawn callsign stayed for the life of the track

**Found by** the independent connector test.

**Symptom.** A tracker moved a callsign to another aircraft, and both kept it.

**Cause.** Only the squawk expired, because some trackers send a callsign rarely, or only after a change.

**Fix.** A callsign that has been repeated four times ends after three of its longest intervals without it. One that
was never repeated stays, since its absence then says nothing.

**Test.** `a_callsign_ends_after_three_of_its_intervals_unless_it_was_never_repeated_regularly`.
