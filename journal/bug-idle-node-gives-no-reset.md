# An idle or restarted node gave no reset to a client from a partition

**Found by** the independent test of the clients.

**Symptom.** Without `after_scope`, a partition's track left the picture without an end or a reset.

**Cause.** A node knew of silent radars only from the pictures that it had published itself.

**Fix.** Each entry of the change log states whether its picture has a silent radar, so a node learns that with the ends that it pulls or reads from its archive. The first attempt took every missed picture for a partition. It made every first answer of an idle radar or a restarted replica a reset, which four tests forbid.

**Test.** `a_node_that_missed_the_pictures_since_after_learns_of_a_silent_radar_from_their_changes`.

**Cost.** One byte in each entry that a radar pulls.

**Open.** Both cases need a client that omits `after_scope`.

- The radar was silent only up to cycle `after`, and the node missed those pictures: `the_last_picture_of_a_partition`.
- Another client with the same address and format got global cycle `after` from this node: `although_another_shares_its_address`. The two send identical requests, so only a reset for both is right. That would make every poll a reset while any radar is silent.
