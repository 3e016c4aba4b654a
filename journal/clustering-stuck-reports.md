# What becomes of a report that does not reach its head

## Problem

At first the node that was left with a report combined it and sent it to the root. That is the fastest
way, but those tracks pass no head, and `balance` allows 1% of them. One frame is 1.5% of the tracks of
`small`, and far more in a network of ten radars. `travelling-crowd` broke the promise in one cycle,
and 52 of the first 300 fault-search seeds did.

## Steps

| step | fault-search seeds that break `balance` |
|---|---|
| Combine it where it is stuck | 57 of 300 |
| Send it to the nearest other head | 9 of 150 |
| With no head in reach, send it through the root tier; keep two heads in all but the smallest networks | 7 of 300 |
| Send a heavy report to its own head through the root tier; drop repeated messages at the head; never end a zone in favour of one behind a weak link | 11 of 600 |
| Detours end at 400 ms, while the mesh had begun to give up stuck packets at about that time | 34 of 600 |
| Detours until 700 ms | 14 of 600 |
| Try each head once; pass on reports that reach a former head | 16 of 600: no measurable gain, but it bounds the copies |

Other parts changed between these runs, and any change redraws which seeds fail.

The detour through the root tier is for two groups of radars that each reach a root, and are joined to
each other by one link that flaps. It costs those tracks about 100 ms (estimated), and is capped at 96
messages a cycle.

## What failed

- **Redirecting without a limit.** Under congestion the mesh reports a frame as undeliverable although
  it has arrived. During a cold start the copies raised the sum of the loads to 1.25 times the tracks.
  A node now redirects 10 reports a cycle at most, and none when its own track count has just surged.
- **Every stuck radar as its own head** was rejected on paper: the loads of single radars differ by
  more than 1.5, so it only trades one violation for another.

## Left

The seeds that still fail have a few dozen radars at most, and mostly fail in a single cycle: all heads
are cut off or jammed at once without a change of membership, or a radar returns from isolation and is
a nearly idle head for one more cycle.

## A budget for each relay (no gain where it was needed)

Simulated `reference` (seed 1, cycle 61) and `storm` (seed 202, cycle 54) each break `balance` for one cycle, at 1.51 and 1.50. In both, one head loses half of its load and one other head gains it. The guess was a relay that is itself a head and combines all that it cannot pass on.

So each node was allowed to substitute a tenth of a head's load in a cycle, and sent the rest through the root tier. Both cases stayed exactly as they were. The next two worst `storm` seeds went from 1.38 and 1.37 to 1.32 and 1.31, and the fault search from 947 to 942 of 1,000. It was removed. The next suspect is `route_tracks`: a radar that finds a head unreachable spreads its range only over the heads that it can reach, which may be one.
