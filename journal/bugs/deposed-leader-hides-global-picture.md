# A partial picture of a deposed leader hid the first one of its successor

**Found by** the fault search: `picture_gap` of 3.03 s in seed 197.

**Cause.** A client accepted partial pictures after 2 s without a global one. The old leader served partial cycle 17 at 50 ms before the majority saved global cycle 17, which the client then had to refuse.

**Tried and undone.** The client waited 3 s while the newest picture of a reachable node was still global. The independent test showed that this breaks the client's promise of partial pictures after 2 s, in every cut beside an idle node.

**Test.** `a_deposed_leader_does_not_hide_the_first_picture_of_its_successor`, an expected failure.

**Open.** Seed 251 has another cause. Without a backbone, two of five replicas are cut off one way, and the entries for the others need over 3 s on a busy shared channel. No fix has been tried. The expected failure is `one_way_radio_cut::picture_gap`.
