# An idle or restarted node gave no reset to a client from a partition

**Found by** the independent test of the clients.

**Symptom.** Without `after_scope`, a partition's track left the picture without an end or a reset.

**Cause.** A node knew of silent radars only from the pictures that it had published itself.

**Fix.** Each entry of the change log states whether its picture has a silent radar, so a node learns that with the ends that it pulls or reads from its archive. The first attempt took every missed picture for a partition. It made every first answer of an idle radar or a restarted replica a reset, which four tests forbid.

A partition can outlast the silence by 3 cycles. So an entry also states a silence in the 3 cycles before its predecessor, a replica reads those from its archive, and a radar's first reply holds that entry.

**Tests.** `a_node_that_missed_the_pictures_since_after_learns_of_a_silent_radar_from_their_changes`, `the_last_picture_of_a_partition` and `a_first_reply_states_a_radar_that_was_silent_shortly_before_after`.

**Cost.** One byte in each entry that a radar pulls.

**Open.** All cases need a client that omits `after_scope`.

- The node's pictures began within those 3 cycles, so it has every change and reads nothing earlier: `began_during_the_rejoin`.
- Another client with the same address and format got global cycle `after` from this node: `although_another_shares_its_address`. The two send identical requests, so only a reset for both is right. That would make every poll a reset while any radar is silent.
- The partition is a cut-off replica without radars, so no radar is silent: `from_a_replica_without_radars`. The independent test of these fixes found it, and saw no track vanish. No fix was tried.
