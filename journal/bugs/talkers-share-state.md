# Two talkers of one input shared their state

**Found by** the independent test of connectors at c7adeaa, find 3, and a lead.

**Symptom.** TTM of one talker dropped every TLL target of another. By the code, OSD of one radar changed the vectors of the other, and those of a TTD over ground.

**Cause.** Both rules compared devices, which ignores the talker, although each talker is a radar.

**Fix.** A sentence supersedes only those of its own sender. OSD applies to its sender, or else to its device if that talker has no targets. A TTD vector states its reference.

**Test.** `the_sentences_of_one_talker_do_not_supersede_those_of_another`, `a_sea_stabilization_changes_neither_another_radar_nor_a_vector_over_ground`.

**Cost.** One radar that sends its targets under two talkers is two radars, unless `sensor.sender` selects one.
