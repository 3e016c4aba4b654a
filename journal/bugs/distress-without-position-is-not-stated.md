# An aircraft without a position could neither begin nor end a distress

**Found by** the independent tests of edges and of the distress fixes after c7adeaa.

**Symptom.** An aircraft that had never stated a position raised no alarm. One that had lost GNSS stayed in distress if it cleared its flag in a failover or after a restart of its receivers, which hid its next emergency.

**Cause.** Only a fix carried the distress state, and only a newer fix let it lapse.

**Fix.** [Contacts state it too](../distress-sources.md). An urgent contact without a transmitter raises `unlocated_distress` after 5 s, which leaves time for the first position of an aircraft that comes into range.

**Tests.** `an_aircraft_that_has_never_stated_a_position_is_in_distress_by_its_squawk`, `a_distress_without_a_position_ends_during_a_failover`, `a_restarted_receiver_ends_and_begins_a_distress_without_a_position`, `an_aircraft_without_a_position_is_listed_until_its_flag_ends_or_its_positions_begin`.

**Cost.** A root or client of c7adeaa shows the address as an MMSI above 2³¹. An aircraft whose squawk a radar states too raises both kinds of alarm.
