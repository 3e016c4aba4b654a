# Another aircraft resumes a track that a transponder carries

**Found by** a sweep of `tour`, as seed 960019 (`transponder_id_changed`).

**Symptom.** An aircraft left the radars' range, and ADS-B carried its track with a fix every second. After 6 s, the new source of
an aircraft on the opposite course, 2.4 km away, resumed that track and took its ID. The first aircraft got a new one.

**Cause.** The transponder steered the prediction of the radar track, but left its observation age. The score so allowed for a sharp
turn of 6 s, which the fixes ruled out.

**Fix.** In an association, a carried track has the age of the fix, and the fix's errors in addition to its own. The ages in the
picture are unchanged. So is the rule after 22 s, which has its own model.

**Limit.** A transponder carries a track only from its third cycle without data. In the test, a fix that was 3 s old still let an
aircraft resume the track 890 m away, after a turn of 80°.

**Tests.** `another_aircraft_does_not_resume_a_track_that_a_transponder_carries`, and as its control
`a_turning_aircraft_resumes_the_track_that_its_transponder_carries`.

**Independent test.** With two aircraft on one path and turns of 12 to 20° a second, the other one took the ID in 95 of 180 cases, against 166
before, and always after a gap of 2 s (`takes_no_id_before_a_transponder`). The fix has a cost: of 480 boats that turned by 15 to 20° a
second in a radar gap, 105 were duplicated, against 98.

**Fix of that cost.** The fix of each traced boat fell into its turn, and the score took it for the start of a straight leg. The acceleration between the
radars' last velocity and that of the fix now widens the prediction. 91 of the 480 boats are duplicated
(`a_fix_in_a_turn_does_not_rule_out_the_rest_of_that_turn`). A single boat did not show the bug, which needs the prior of a busy sea.

**Open.** Until its next fix, a boat that has turned unseen gives the same input as another one that appears beside it. It is duplicated, since a
false merge would end an ID (`turns_sharply_between_two_fixes`).

**Failed attempts at the moved ID.** Each trades it for doubles of the aircraft itself. In a sector without a radio, 1,152 aircraft turned by 12 or 20° a second
in a gap of 1 to 5 s. The doubles are all among the 720 whose ADS-B was late by 0.6 to 1 s, or had a velocity only every 5 s.

| | the other aircraft takes the ID | the same aircraft is duplicated | pictures with such a double |
|---|---|---|---|
| unchanged | 764 | 13 | 168 |
| each fix steers the track on its arrival | 581 | 16 | 223 |
| and limits the manoeuvre before the track is carried | 367 | 19 | 265 |
