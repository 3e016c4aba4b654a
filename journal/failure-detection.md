# Telling a failed node from a failed link

## Problem

In the cycle in which three heads die, simulated `failures` closed at 126 to 174 ms, and real processes at 156 ms, without up to 210 tracks.
The median radar learned of the death after 70 to 150 ms. One node cannot tell a dead neighbour from the 3% of links that are in an outage.
So each packet tried the head through up to three neighbours in turn, and each of those waited for two to four timeouts of its own.
Where a neighbour has lately answered over 7 ms late, as on real processes, each of them also parks the packet for three times that delay.

## Design

A node that loses three frames in two rounds to a head or a gateway broadcasts a **failure notice**. A neighbour that has the notices of a fifth
of that node's neighbours, and at least three, and a timeout of its own, takes that node for failed until it hears it. It gives up the tracks for a head at once, and turns those for a
gateway to another. Most neighbours of a dead head know it after 30 to 45 ms.

The test bed was `reference` on seed 101, with the three busiest heads paused for 1.3 s, five times. These are the closing times of those cycles, simulated:

| variant | ms | deferred tracks of the run |
|---|---|---|
| before | 158, 158, 162, 182, 239 | 0.51% |
| notices, slices over 5 substitutes, longer timeouts and no copies for 150 ms | 141, 111, 151, 139, 144 | 0.03% |
| notices, slices over 5 substitutes, messages under 12 tracks undivided, no copies of radar reports, supplements up to 10 ms apart | 129, 129, 197, 195, 155 | 0.81% |
| notices, undivided messages, no copies of radar reports, supplements up to 10 ms apart | 118, 133, 144, 159, 109 | 0.08% |
| notices, and undivided messages up to a tenth of a head's load | 138, 133, under 108, 143, 154 | 0.07% |
| **the same, with a quorum of a fifth instead of 3** | 131, 131, 148, 172, under 112 | 0.12% |

The faults hit other heads after the first, so the columns are not pairs. The last row is the simplest, and is within the noise of the best.

### Notices alone gained nothing

The first version closed that cycle at 156, 144 and 161 ms, although the median radar redirected its report after 48 ms. All radars now did so at once, and each
divided its message among 5 to 10 substitutes. The three busiest heads were neighbours, so many slices went to another dead head and were divided again.
That made about 400 redirections, and 400 to 500 messages from the heads against 125. The substitutes' radios queued for so long that they were taken for failed too.

So a small message now goes whole to one substitute, and a head that the mesh knows to have failed is none. A target then reaches the root in rows of
several substitutes, about 3,000 more rows in that cycle. The accuracy ratio of the run was 0.540 against 0.565 before, since fewer tracks were stale.

### False verdicts

| first version | what went wrong | now |
|---|---|---|
| Any three notices made a verdict, which lasted until the next sign of the node | A node two hops away hears the witnesses and not the head. It gave up its reports at 0 ms, cycle after cycle | The verdict needs a timeout of one's own, and lapses after 12 idle timeouts |
| The verdict on a gateway was flooded | A gateway with a queue of 40 ms was taken for failed by 340 to 400 nodes. The median close of a run with faults was 97 to 103 ms | No flood. A node that has answered since the start of the cycle is not suspected in its first 200 ms |
| Any neighbour was suspected | 200 to 270 notices a cycle without any fault | Only heads and gateways are: 30 to 40 |
| The quorum was 3 among any number of neighbours | In a flotilla of 50, three links of a head are down a fifth of the time. The root input of `clumped` rose from 1.10 to 1.13 a target to 1.19 to 1.29, on three seeds. `reference` did not show it | A fifth of the node's neighbours: 1.10 to 1.12 |

No notice is sent on a shared or saturated channel, or while a burst is expected.

## Announcing a queue (no gain)

A gateway that gets 35 kB where it expected 15 collapses: its senders time out, and their copies make the queue 100 ms long. So a node whose queue was twice
its profile broadcast that, and its neighbours lengthened their timeouts. In two runs with a dead gateway, 60 dead radars and a partition, the twelve slowest
cycles had a mean of 191 and 158 ms without it, and 192 and 160 ms with it. It was removed.

Forbidding a change of gateway after an answer from it in that cycle changed no cycle at all. The nodes that turn away have had no answer yet.

## A seed that failed

On one intermediate base, `zone_sides_merge` broke `balance` in cycle 55 with these changes, and passed on the next base. Two sides of a zone were parting on a fading
link then, and the whole run had one verdict. On 24 other seeds that kind occurred once with the changes and never without, which decides nothing. It is not traced further.

## The cost under repeated stalls

The independent test paused two of the heads of 44 radars for 250 ms every 2 s, on real processes. The accuracy ratio was 0.68 against 0.49 before these changes, the median track age 214 against 175 ms,
and the bytes on air 40% higher. It saw no broken promise in those runs.

The simulator repeats that. Its ratios on two seeds, with one part switched off:

| switched off | ratio | kB a cycle |
|---|---|---|
| nothing | 0.728, 0.668 | 768, 747 |
| the missing acknowledgement after a pause, or the undivided redirection | the same | the same |
| the verdict | 0.515, 0.494 | 500, 456 |

With under 12 heads, an undeliverable report goes to the same head through the root tier, so there the verdict only adds traffic. It was not tried for larger networks alone.
Within 45 ms, nothing tells a stalled head from a dead one, and busy hosts stall often. The p99 of `failures` has not improved either.

Commit b718d3ab undid the design, together with the changes for gateways. With that timing the fault test `all_heads_unreachable_1` broke `balance`, as it does on
[a quarter of its seeds](clustering-stuck-reports.md#one-fallback-does-not-suffice). The design came back until [that cause](bugs/jammed-only-head-keeps-its-zone.md) was fixed.

## Undone

The notices and the verdict are removed, and e7c9eb6f has their code. The choice of gateways, the undivided redirection and the missing acknowledgement after a pause stay, since the table above clears them.
44 simulated radars, of which two heads stall for 250 ms at the start of every second cycle, on one seed each:

| targets | kB a cycle without stalls | with stalls and notices | with stalls, without notices | accuracy ratio, with and without notices | p99 in ms |
|---|---|---|---|---|---|
| 1,000 | 151 | 463 | 283 | 0.447, 0.454 | 276, 312 |
| 600 | 135 | 376 | 232 | 0.494, 0.463 | |

The test is `heads_that_stall_for_250_ms_are_not_taken_for_failed`. The cost is the first row of the first table: a dead head is noticed after 70 to 150 ms again.
