# A cut or damaged tag block added a radar

**Found by** the independent test of edge cases at c7adeaa, finds 7 and 13.

**Symptom.** A TCP stream that began inside a tag block left the node with `other_sender_only`, and its tracks on a further ID. One wrong byte added a failed radar.

**Cause.** Whatever preceded the start character named the sender, unchecked.

**Fix.** A tag block of a track feed must be whole and have the right checksum. A cut between the block and its sentence shows nothing, so the first untagged line of a tagged talker takes no sensor, and gives up one that it has taken.

**Test.** `a_cut_or_damaged_tag_block_is_no_sender`.

**Limit.** A further radar whose sender has stopped for good can be retired only after a restart of its node.
