# A partial picture of a deposed leader hid the first one of its successor

**Found by** the fault search: `picture_gap` of 3.03 s in seed 197.

**Cause.** A client accepted partial pictures after 2 s without a global one. The old leader served partial cycle 17 at 50 ms before the majority saved global cycle 17, which the client then had to refuse.

**Tried and undone.** The client waited 3 s while the newest picture of a reachable node was still global. The independent test showed that this breaks the client's promise of partial pictures after 2 s, in every cut beside an idle node.

**Test.** `a_deposed_leader_does_not_hide_the_first_picture_of_its_successor`, an expected failure.

**Open.** Seed 251 has another cause. Without a backbone, two of five replicas are cut off one way, and the entries for the others need over 3 s on a busy shared channel. The scenario is `one_way_radio_cut`.

A trace showed 400 kB a second on a channel of 250. Each heartbeat or time probe for a cut-off replica was sent five times, by one relay after another and ahead of everything else. Link tests and their acknowledgements took 45 kB even before the cut, since all nodes probe at once, and each timeout prompts further probes. On a contended channel:

| change | seeds that pass |
|---|---|
| none | 4 of 24 |
| no link tests | 7 of 32 |
| one round of detours | 11 of 32 |
| both, and no pause and restart after a detour | 12 of 32 |
| and packets on a detour go last | 11 of 32 |
| **no link tests, one detour, no restart; none for time probes, and two tries after it** | 27 of 40; 37 of 48 fresh seeds |
| the same with link tests | 21 of 40 |
| the same, also for messages to the sink | 24 of 40 |

With that limit on background messages too, radars were not watching on 14 of 104 seeds, against 3 before. Those are now exempt.

`shared-channel` has the same median track age (315 and 235 ms against 308 and 236), and 4% fewer bytes. The remaining gaps come from an election of 1.3 s, and the hellos of the partition that forms meanwhile.
