# A manual position and its speed outlived a departure

**Found by** the independent test of clients and connectors.

**Symptom.** GGA showed that a ship had left its manual position. In a later GNSS outage that position was used again,
600 m off. The manual speed 0 of VTG stayed in use throughout, so a buoy with a relative vector moved.

**Cause.** The contradiction applied only while a measurement was current, and only to sentences with a position.

**Fix.** Once a measured position has replaced a manual one, all manual fixes are ignored until the entry changes or a measurement agrees.

**Tests.** `a_replaced_manual_position_returns_only_after_an_operator_changes_it`, `the_speed_of_a_replaced_manual_position_converts_no_relative_vector`.

**Cost.** If a wrong receiver replaces a right manual position and then fails, the feed has `no_own_position` until the entry changes or the node restarts.
