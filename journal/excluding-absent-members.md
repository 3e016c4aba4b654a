# Excluding absent members

## Problem

With one of three stations dead, a restart of a second stopped all saving until an operator accepted data loss. The comparison of logs [needed every member](root-recovery.md). The manual conceded it, and the independent operator test at c7adeaa showed it on real processes: no global picture for 40 s, beside two intact disks.

## Two worlds

A is running, B has just restarted, and C is silent.

1. C is dead, and B's disk is intact.
2. A was cut off for a moment. B and C saved a cycle, and then B's disk was rolled back to that moment.

A and B have the same input in both, and in the second a restart loses a saved cycle within the fault budget. So **either B can save with C behind the back of A, or A can go on with a restarted B**. No rule has both, and the tier must commit its choice before the second fault. If all three lose power and one never returns, no choice was committed, so they wait, and `status` names `root recover`.

## Options

| option | verdict |
|---|---|
| A lease: A admits B if it heard B's old process recently enough | Safety would rest on clocks, which a pause of a virtual machine stops |
| Trust B if its log has all that A saw it acknowledge | An image from the moment of the cut passes, and taking an image can cause that cut |
| One station is in every quorum, and admits anybody | Survives a restart of B and a return of C, but no restart of A, and no loss of power |
| B states its last entry when it is stopped | Costs nothing, but covers no crash and no loss of power |
| **The leader commits that C has no vote** | Chosen. It covers a restart of either survivor or of both, with one lost disk |

The exclusion is a reserved incarnation in an ordinary membership. To c7adeaa that is a voter that never answers, so no format changes. The rule "only a voter that has run since may admit its partner" was not needed: the survivors always compare logs.

## What waits

| sequence | before | after |
|---|---|---|
| C is excluded; A, B or both restart, one perhaps on an old or empty disk | waits for C | saves |
| The same with two of five excluded, or one of five and a restart of all | waits | saves |
| C is excluded; a survivor restarts during `root replace` of C | waits for C | saves |
| All lose power and one does not return, or the second fault precedes the exclusion | waits | waits |
| C is paused or cut off for under 30 s, and returns as B fails | saves | saves |
| C is paused or cut off for longer, and returns after B has failed | saves | **waits for B** |
| C returns, and fails again before its readmission is in the logs; then a survivor restarts before the next exclusion | waits | waits |
| C is killed, and returns after B has failed | waits for B | waits for B |
| C is killed, and returns after B's disk has filled up, or B has got a conflicting log or an old pin | saves | **waits for B** |

The bold rows are the price, and they decide the timeout. With 2 s, a cut that moves from one root to the next would stop the tier, which plain Raft survives. A dead station stays dead for hours, so 30 s lose little. If the host of C answers frames with ICMP port unreachable, its vote has ended anyway, and the exclusion follows in 1 to 2 s. A false refusal only makes an exclusion early.

## Evidence

`recovery/model.rs` now lets a leader exclude anybody at any time. One disk rolls back to any earlier state, or is empty.

| start | terms, restarts, entries | states | replaced entries |
|---|---|---|---|
| empty logs | 2, 1, 5 | 1,399,736 | none |
| empty logs | 2, 2, 5 | 9,648,631 | none |
| empty logs | 2, 1, 7 | 5,235,635 | none |
| C is excluded | 4, 1, 4 (two comparisons) | 1,155,004 | none |
| C is excluded | 4, 1, 6 | 29,902,775 | none |
| C is excluded | 4, 2, 4 | 5,430,978 | none |
| C is excluded | 2, 2, 6 | 1,987,473 | none |
| C is excluded | 2, 1, 8 (a second exclusion) | 936,464 | none |

In those runs only a follower could coordinate, which hid [a loss](bugs/joint-membership-undone-after-saving.md) that needed two restarts and five entries. A leader now may too.

Two simpler rules fail in it:

- *A comparison of all three gives C its vote.* A and C then commit before B has stored anything, and an image of A revives the exclusion. So a comparison keeps exclusions, and only joint consensus ends one.
- *The newest membership counts, committed or not*, as it does for the list of members. The library applies a membership at its commit, so C can still win a term under the old one.

Five members are not in the model. The real code runs them, with false reports of closed ports, in `no_saved_cycle_is_lost_under_repeated_exclusions`. Its seeds 0 to 1,199 pass.

A replica of c7adeaa would coordinate by the first of those rules. So a member is excluded only if all others state that they lack it too, which c7adeaa never does, and a replica with an exclusion in its log promises nothing to such a coordinator. Its safety was argued, not modelled. In one run on real processes, nobody was excluded beside a follower of c7adeaa, an excluded member of c7adeaa rejoined, and the tier resumed after a survivor had gone back to c7adeaa.

## Wrong guesses

- Every status first stated its support for exclusions. Those two bytes made `a_slow_radio_keeps_its_leader` save 25 of 30 cycles, because that radio is at its capacity. A healthy tier now sends no further byte.
- A probe from a socket of its own worked on loopback, and never between hosts. Linux sends one ICMP error a second to a peer, and the ordinary frames got them all. A connected socket on the address of those frames now gets their errors.
- The comparison that lets fast disks take over from a slow one would have been repeated for ever, because it gives an excluded member no vote. It now ignores those.
