# Wrong tag block checksums hid the ships of one AIS station

**Found by** the independent test of the sensor fixes. It was a regression of [an earlier fix](damaged-ais-tag-block-dates-fix.md).

**Symptom.** A station that computes every checksum wrongly lost all its ships if a correct station shared the input.

**Cause.** Successive wrong checksums were counted for the whole input, so each line of the correct station reset the count.

**Fix.** They are also counted for each host and tag block source. The count of the input stays, for a multiplexer that relays many stations.

**Test.** `a_station_with_wrong_tag_checksums_keeps_its_ships_beside_one_with_right_checksums`.

**Cost.** Such a station loses its first three lines. Two stations with one host and the same source, or none, still share a count.
