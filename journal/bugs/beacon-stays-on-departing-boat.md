# A distress beacon stayed on the boat that sailed on

**Found by** the independent test of clients and connectors. A man-overboard beacon was `confirmed` up to 670 m from the casualty, which no track showed.

**Cause.** A transponder was assumed to be fixed to its vessel. A misfit counted as a false position while the velocities agreed within
their errors, and the history of the first burst outweighed it. A beacon's own track also merged into a rescuer that stopped beside it.

**Fix.** A beacon is bound only while its position fits, without credit for a history or a long hull. Between its bursts, a track that is 200 m away
`disagrees`. It joins no track that was elsewhere at its previous fix.

**Rejected.** Never binding a beacon would show each vessel twice that has one aboard.

**Incomplete at first.** A beacon 100 m from its ship's echo split off and merged again 55 times in 20 runs. It now does not rejoin a track that it has left.

With one radar, a fix 230 m from the boat still had a positive score. Beyond 200 m, the fit must now be clear.

**Cost.** Such a beacon, and one that a rescuer takes aboard, keeps a track of its own. Up to 40 m from the echo, none of 240 runs had a split.

**Tests.** `a_distress_beacon_does_not_stay_on_the_boat_that_sails_on`, `a_rescuer_that_stops_at_a_distress_beacon_does_not_end_its_track`,
`a_distress_beacon_that_has_left_a_vessel_keeps_its_id_when_that_returns`, and as a control `a_vessel_with_a_distress_beacon_aboard_is_one_track`.

**Open.** Until the second burst, the distance is within the errors of a single radar. The beacon was `confirmed` beyond 200 m in 13 pictures, up to 240 m,
against 148 before (`one_radar_does_not_confirm_a_beacon_200_m_from_the_boat`).

**Regressions, open,** found by the independent test of fusion. [A radar error split a beacon from its vessel for good](radar-error-excludes-a-track-for-good.md).

Still open: a true beacon `disagrees` in about 10 pictures, if its vessel gets under way at 8 m/s between two bursts
(`a_beacon_on_a_vessel_that_gets_under_way_does_not_disagree`). The inputs allow no fix. All 8 fixes of that test precede the departure, so
a beacon that stays behind sends the same ones, and the radar data is the same. For that beacon `confirmed` is the old bug. A track of its own
would double the one aboard, and `unverified`, `unseen` and `silent` are untrue of it.
