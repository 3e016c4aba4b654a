# The time of nodes that the replicas have not confirmed

[Cursors](cursors.md) have since replaced the served cycles and the stored offset that are described here. The rules for `time` and for the cycles of a partition still hold.

## The wrong assumption

Three demands apply to nodes in contact:

1. No node's cycles fall under a running client.
2. A node with a right clock serves no future cycles.
3. They form one partition.

With one node ahead and one right, no common numbering meets all three. Three rounds of patches moved the loss between them, with limits of 10 s and 600 s. All assumed that a node serves the cycles that its partition computes with.

## The rules

| Quantity | Rule |
|---|---|
| `time` | The own clock, unless more clocks show another time. A tie changes nothing. |
| Served cycles | `time` plus the newest confirmed offset among the nodes with that time. They count on from the stored cycle, until a neighbour's clock confirms `time`. |
| Cycles of running clients | If all clients wait for a cycle that this node has served, it continues after that cycle. No neighbour learns of this. |
| Cycles of the partition | The highest rank wins (a time that two clocks show, then a replica's), and then the latest. Each node converts the partial pictures that it serves. |

Both limits, the tie-break of times and the special case for unset clocks are gone. Hellos keep their size.

## The cases

| Case | Before | Now |
|---|---|---|
| A radar ran an hour ahead, restarts with a right clock, and meets another | Its running clients got nothing | They continue, in one partition |
| The same with 500 s | The other's clients took future cycles | The other is unaffected |
| Two radars, up to 10 s apart | One took the other's time | Each shows its own, in one partition |
| Two radars, further apart | Two partitions | The same |
| A replica and a radar that is 9 s behind | The replica repeated 9 cycles | The same |
| A replica and two such radars | It repeated 9 cycles | Its `time` follows them, and its cycles go on |
| An empty disk beside an offset of 3,600 s | Two partitions | It learns the offset |

## Measurements

`random_clocks.rs` draws starts, clock errors, corrections and cuts for 2 to 6 nodes, and asserts the three demands. The first version failed 24 of 2,000 seeds, and the last 0 of 5,000. It showed three mistakes:

- Each change of phase moved `time` by up to 0.5 s, and those added up. Rounding now starts from the wall clock.
- Nodes that were exactly 2 s apart disagreed on whether they had the same cycles. They now join from 1.5 s.
- A node took the rounding error of a parent whose own clock did not show that time.

On real processes, in the first case, the running client got 11 pictures in 12 s with all 6 targets, and none before.

## Cost

- A partition has one phase, so a node with a right clock can show positions of an instant up to 0.5 s from `time`.
- A step of the partition's cycles starts a new scope, with new IDs. Stale tracks age by a forward step, and are dropped by a backward one.
- Two nodes of one partition can give it different values of `since`.
- A confirmed offset that a radar stored in another network with the same key spreads to its unconfirmed neighbours.

## Demands that conflict

In each row, the nodes get the same input in both cases, so no rule meets both demands.

| One case | The other | Chosen |
|---|---|---|
| A lone radar starts with its clock an hour ahead. It should count on from its stored cycle. | It was off for an hour, and its clock is right. A client with current cycles needs `cycle` to follow `time`. | The second. In the first, new clients later wait for global pictures, since cycles must increase and a radar must not raise the offset. |
| That radar restarts alone with a right clock. A client that once had a global picture needs true cycles. | Its clock was right, and is now behind. That client needs the stored cycles. | The second. In the first, the client waits for a second clock. |
| Two equally wrong clocks meet a right one. | Two right clocks meet a wrong one, whose clients refuse its pictures. | The second. |
| Radars are cut off after the replicas stepped to a wrong time. They should return to their clocks. | Their clocks are wrong, and the replicas were corrected. Radars' clocks must have no effect. | The second. |
| All clocks fall behind together. `time` should go on. | All were ahead since the start, and are corrected. `time` must follow. | The second. |
| All hosts stop, and no monotonic clock counts it. `time` should follow at once. | All clocks step forward for under 4 s, which must have no effect. | The second. Following would raise the offset for good, and waiting costs four pictures with an old `time`. |

Not built: renumbering in the client, which would help only that library, and storing only confirmed cycles, which lets a radar that never had contact repeat cycles and IDs.
