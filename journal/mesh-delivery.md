# The tail of delivery

## Problem

A cycle ends when its last report arrives. At 10% loss and 17 ms a timeout, some frame of a few
hundred always meets several losses.

## Method

A traffic model of `reference` on the crate's virtual radio: 600 fixed radars, 48 heads, 7 bytes a
local track and 9 a cluster track (2.25 and 4 after reports became residuals: the "light" rows), and
heads that report at 88% of their load. Figures are the time of a cycle's last cluster frame in
milliseconds, as mean / 90th / 98th percentile over 4 seeds of 25 cycles. The noise is about 3 ms in
the mean and 15 ms in the last figure. Without loss or outages the model takes 109/118/145, which
is the floor: corridor radars need 55 ms of airtime, and then come five hops. The model was a
throwaway, since `trackmesh simulate` now gives the same stages from the real traffic.

## Steps

| change | before | after |
|---|---|---|
| first version: copies on far and retried packets, retry through a second neighbour too | | 163/187/237 |
| the same with no copies at all | 163/187/237 | 163/185/225 |
| second neighbour only from the second retry; no first copies | 185/225/303 (a step with more relaying of copies) | 159/189/245 |
| relays add their load to route costs | 159/189/245 | 153/171/203 |
| links above 0.72 quality cost the same | 159/189/245 | 153/174/253 |
| both | 159/189/245 | 147/166/179 |
| one round of timeouts starts no detour, and the timeout follows the newest round trip | 147/166/179, busiest root radio 84/108/182 | 147/162/182, root 77/89/107 |
| copies of far packets, if both radios expect under 3 ms of queue | 147/162/182 | 141/157/171 |
| the same, under 1 ms | 141/157/171 | 136/148/167 |
| second acknowledgement for frames over 300 bytes | 140/156/169, 692 retries | 136/148/167, 592 retries |
| light: copies of all packets for the sink | 101/119/146 | 100/116/133 |
| light: origin forks over two next hops | 101/119/146 | 99/116/125 |
| the same over 200 cycles, so most of that was noise | 101/116/131 | 100/117/128 |
| light, 200 cycles: a first retry for an idle gateway takes a second neighbour too | 100/117/128 | 99/112/124 |
| five times the tracks, cycles 2 and 3: the queue profile follows a jump at once | 2,294 retries, root 456 ms | 1,879 retries, root 410 ms |

## What failed

- **Redundancy everywhere gained nothing.** A root radio with a 20 ms queue made senders time out. Each
  then sent two copies and a detour, and one cycle put 231 packets into a root that was due 60. The
  queue profile, and the rule that congestion allows no copy and no fork, made copies pay.
- **Shorter timeouts** (1 instead of 2 times the expected queue): 164/179/214. **Longer** (4 times):
  150/159/193. Three times was kept, since it is also best at 2 Mbit/s.
- **Delaying acknowledgements by 2 ms** on a busy radio: 175/226/321 against 159/189/245.
- **Forking at every hop**: 108/124/150 against 101/119/146. **Three copies**: 105/123/135.
- **Stronger or weaker weight on the root's load**: 152/169/181 and 151/172/185 against 147/162/182.
- **Light radars as corridor heads** looked right, since a corridor radar that is also a head needs 60 ms
  of airtime. But the light ones are two hops away, and the result was no better (175/213/287 against
  185/225/303, in the same build).
- **Shrinking the window after two lost frames** showed no gain by itself (145/159/176 without it). It
  stays as a bound on what a wrong timeout can cost.

## More redundancy does not pay

[Later work](mesh-slack.md) found why, and replaced the rules for copies.

These use `trackmesh simulate reference` itself: the closing time in ms, as the mean and the mean of
the slowest tenth, over 5 or 6 seeds of 35 to 45 cycles. The noise is about 1 and 3 ms. Compare rows
only within a group, since the build moved between them.

The busiest radio is used 10% of the cycle, which looked like room for copies. But the root radios are
offered 60% to 95% of their rate from 20 to 60 ms, and so are heads while their reports arrive. Their
queues set the timeouts there, 25 to 70 ms against 16 on an idle link. Links in an unnoticed outage carry
only 0.5% to 0.9% of first attempts, so probing before the cycle was not built.

| change | closing time | kept |
|---|---|---|
| **first group** | 97.4 / 119 | |
| a short queue counts twice in the timeout, not three times | 95.5 / 111 | yes |
| it counts once | 97.5 / 128 | |
| no copy on the last hop of short paths | 98.0 / 118 | |
| copies although the sender's own radio is busy | 97.6 / 118 | |
| twice the weight on a gateway's load | 97.1 / 114 | |
| **second group**, with that timeout, and forks on long paths only | 94.9 / 116 | |
| the idle timeout 2 ms shorter | 92.4 / 113 | yes |
| no fork at the origin, and 5% fewer bytes on air | 95.3 / 115 | yes |
| three copies on long paths, and copies from far radars | 99.4 / 117 | |
| **third group**, with [smaller reports](report-encoding.md#a-quarter-less-from-the-heads) | 87.0 / 104 | |
| far heads send each report to two gateways, for 6% more bytes | 84.7 / 101 | |
| three copies of short supplements | 85.5 / 103 | |
| far radars send copies, near ones none | 88.9 / 106 | |
| every first retry on a long path takes two neighbours | 86.7 / 106 | |
| those four together, and no copies from near heads | 88.0 / 111 | |
| longer links (quality 0.6 counts as good) | 88.2 / 106 | |
| heads nearer to the root (four times the weight) | 86.0 / 104 | |
| far heads flush at 80%, near ones at 97%; accuracy ratio 0.491 against 0.483 | 86.5 / 106 | |

Two gateways gained 2 ms in the mean and 1 ms in the p99, too little for a second way to send. At
40 Mbit/s, two gateways, three copies and hedged retries together gave 58.6 / 70 against 70.3 / 86; at
13 Mbit/s, 85.1 / 103 against 84.0 / 99. So they are worth building for faster radios.

With real processes on 32 cores, the two timeouts, the removed fork and the smaller reports took the
p99 from 166, 163 and 154 ms to 148, 160 and 147, in alternate runs of 50 cycles (commits `65fdf60`
and `fa7cd62`). Both used 2.9 to 3.1 cores.

Simulated at commit `e00a1c7`, which includes other work, `reference` has a p99 of 113 to 142 ms on seeds
201 to 209. Seeds 201 to 204 over 80 cycles give 156 to 296 ms on `storm` and 209 to 328 ms on `surge`.
Their worst values exceed those of earlier full runs (199 and 269 ms), and the cause was not isolated.

## Stale offers

Between replicas without a backbone, 100 KB usually took 330 ms but once 960. After an outage a relay
used the offer of a neighbour that routed through it, and fragments circled until they were given up.
With four rounds of detours for replicas instead of two, the slowest three of 199 seeds took 437, 518
and 631 ms. Raising the offer of a neighbour that hands over a packet made them 396, 409 and 409.

## 2 Mbit/s

| change | after |
|---|---|
| as tuned at 10 Mbit/s | 658/819/987 |
| no copy if its airtime exceeds an eighth of the timeout | 630/761/917 |
| timeout of 3 times the expected queue | 588/693/864 |
| window shrinks faster with the queue | 560/645/776 |
| finer queue profile, and one airtime more in the timeout | 534/594/671 |

In the cold start of `scale`, the queue profile covered only the first 192 ms of the cycle. Senders took
a saturated root for idle, and the network sent 69 MB a cycle. With a profile of the whole cycle and no
copies or forks on a congested link it sent 31 MB, though smaller reports landed at the same time.

## Stalled processes

On a saturated host, `up reference` gave up live heads as dead, and 4.6% of one cycle's tracks passed no
head. The model with random stalls of 25 ms mean reproduced it: 119 undeliverable reports in 15 cycles.

| allowance for the mean unexplained delay | undeliverable | frames a cycle | last frame |
|---|---|---|---|
| none, but a pause before giving up | 38 | 23,300 | 367/408/436 |
| 2 times, with a longer pause (2 times was kept) | 16 | 18,100 | 406/473/517 |
| 3 times | 9 | 16,800 | 421/495/628 |
| 6 times | 3 | 15,500 | 516/663/696 |

The model does not charge for frames, while on a saturated host each frame deepens the stall.

## Dead roots

Tests on 12 more seeds found packets that took 800 to 970 ms when their root died. They had used their
detours, and waited on a poor link with an exponential backoff. Three changes fixed it: turn to another
gateway as soon as it is cheaper, remember the abandoned one (a packet went back to it twice), and count
the backoff in airtime.

A dead head is reported after about 100 ms, not the 60 ms first aimed at. With one detour instead of
two, about one live head a cycle would be given up, by calculation.

## The backbone

With real processes on `scale`, the leader retransmitted 3,700 of its 7,000 frames a second, most likely
to replicas that were computing for 10 to 100 ms. A fixed longer timeout would slow a lossy backbone, so
it applies only while no frame has gone unacknowledged for 20 s. A test shows no retransmission across a
pause of 80 ms; the gain on `scale` was not measured.

## The rules of delivery

Each hop is acknowledged. A relay forwards at once, and a frame holds as many packets for its next
hop as fit, with any acknowledgements that are due. An acknowledgement alone goes to the port of the
beacons, and wakes its receiver only if that has packets that wait for it.

- **Order.** Control messages, fragments of long control messages, tracks (newest cycle first),
  background messages, background messages over 48 KiB. That last class pauses from 20 ms before the
  start of a cycle until 200 ms after it. From 500 ms on, tracks and background messages take turns.
  From 200 ms on, a relay holds a background message for the sink for 12 ms, or five airtimes if that is longer, to
  batch it.
- **Rate limit.** At most about 3 ms of airtime waits in the radio, so the order holds. A link has one
  round trip of airtime in flight, and less while its peer has a queue.
- **Timeouts.** One and a half idle round trips, plus three times the expected queue at the peer. For
  tracks it is one and a quarter, and a short queue counts twice. Each node advertises its usual queue for each part of the cycle.
  Acknowledgements that are late for another reason, as on an overloaded host, lengthen timeouts too.
  On the backbone, a much longer round trip that is steady for half a second counts as the new idle one.
  While [new tracks are paced](../docs/reports.md#new-tracks), every radio is assumed to have a queue of four frames.
- **Link tests.** Four timeouts before a cycle, a node probes each link that has carried tracks for the sink in the last 15 s.
  It probes a link of radar reports only after a lost beacon or frame. A link that leaves six probes in three rounds unanswered is avoided.
- **Retries.** After one lost frame, a retry stays on its link. After more, it goes to an equally good neighbour if there is one,
  and takes a detour after a second timeout. Tracks that have [copies](#the-rules-of-delivery) then retry through two neighbours.
- **Failure.** Tracks for a dead head become `Undeliverable` after about 100 ms, on the node that
  holds them then. Messages for the sink are retried until they expire.
- **Frame size.** A link that loses 16 long frames in a row, while shorter ones pass in between, gets each long frame in
  segments of at most three fifths of its size, and less if those fail too. On a radio that is not saturated, three losses start padded probes, which find the limit within a cycle. A policer can look the same. One probe in 10 s tests the limit. `status` on the sender names `mtu_bytes`.
- **Bounds.** A radar holds at most 2,048 packets and a replica 32,768. Beyond that, the packets that
  would leave last are dropped. A packet lives for at most 5 s.

A message longer than a frame, up to 16 MiB, is fragmented. Its receiver reports progress end to end, for flow control and repair.
A repair starts after a timeout. If it arrives and the next fragment has not, one four times as long follows at once.
A transfer of over 48 KiB that has made progress outlasts the loss of its route, for up to six repairs.

Replicas greet each other on the backbone every 100 ms. If one is silent there for 550 ms, its
messages go through a third replica that still reaches it there, or else by radio, but only if the radio shows that it still runs. While the backbone has lost no
frame for 20 s, its timeouts are 100 ms longer, because a late acknowledgement then means a busy replica.
A retry on the backbone has two copies, or one while long round trips indicate a queue. So has a first attempt, on a link without a queue that loses over a tenth of its short frames.

Tracks go over each hop in one to three copies, in separate frames. A copy is added while the expected harm of losing all of them
exceeds the price of its airtime.

| term | depends on |
|---|---|
| harm | The loss of the link, and the packet's **slack**: the time by which it would reach the sink before the last packets of its cycle. Each timeout of slack divides the harm by 20. A radar report counts 0.3 times, since other radars mostly see its targets |
| price | The airtime of the copy, the queue that is expected at the next hop, and the load of both radios. It rises steeply once a cycle's tracks occupy a radio for more than 1.2 timeouts |

Each gateway advertises when in a cycle nine tenths of its track packets have arrived, and slack counts from those times.
Such a time is at most 1.25 times the median. So far heads and late supplements get copies, and near heads and bottlenecks none.
The copies of a first attempt leave only when no other tracks of their cycle wait. A congested link carries no copies.
Any message whose route takes over a third of its remaining lifetime is copied like tracks without slack, and is not held for batching.
