# A position of an inoperative positioning system counted as fresh

**Found by** the independent test of clients and connectors.

**Symptom.** A ship whose GNSS had failed was shown 360 m behind itself, fresh, with an accuracy of 15 m.

**Cause and fix.** The decoder never read the time stamp, whose value 63 states that failure. Such a message now
has no fix.

**Test.** `the_position_of_an_inoperative_positioning_system_is_no_fix`.

**Wrong at first.** This rule was too broad, and was narrowed:
[distress-beacon-loses-last-position.md](distress-beacon-loses-last-position.md).
