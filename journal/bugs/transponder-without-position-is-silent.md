# A transponder that was heard without a position counted as silent

**Found by** the independent test of clients and connectors.

**Symptom.** A ship's GNSS failed, and its AIS went on every 10 s. After 60 s it was `silent`, and raised a `not_transmitting` alarm.

**Cause.** Only fixes reached the root.

**Fix.** A receiver reports each address that it hears after its fixes have become stale. That decides only the status of a radar
track. A track that shows the transponder's own position still ends by the timeout of that position.

**Rejected.** Repeating the last fix with a new time. Another receiver may have a newer one, and the two would count as two transmitters.

**Test.** `a_transponder_that_is_heard_without_a_position_is_not_silent`.

**Cost.** One byte for each report, and about 7 for each such address every 5 cycles.

**Incomplete at first.** BaseStation lines with only a velocity or an altitude were still dropped. Any whole line now counts
(`an_aircraft_combines_its_messages_and_other_lines_are_skipped`).
