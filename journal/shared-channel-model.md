# Modelling one frequency

## Problem

Carrier sense acts without delay between all senders in reach. The simulator runs its hosts in parallel and must stay
deterministic. Real processes share no memory, and a fault may stop any of them at any instruction.

## Options

Only the last was built.

| option | why not |
|---|---|
| an arbiter process | a round trip for each frame, about 15,000 of them in the first 110 ms of a cycle, on the cores that are being measured |
| a file under a lock | SIGSTOP of the holder would stop every radio |
| the simulator assigns starts at the end of each window | a sender would not know its own queue for up to 3 ms, which is three frames |
| **a lock-free table** | chosen: each sender writes only its own ring of reservations, reads those of the senders that it hears, and checks again after writing |

The simulator uses the same table, and runs its hosts one after another in windows of 100 µs. 25 cycles of
`shared-channel` took 71 s of CPU, against 75 s for `reference` on several threads.

A radio's receptions used to queue behind all of its sends. On a shared channel a send may lie 100 ms ahead, so a reception
now takes the first gap between them. Sends still wait for receptions, so one radio never exceeds its rate.

## Collisions

`csma` uses the same table. A receiver looks for overlaps when the frame is delivered, since every overlapping frame has been reserved by
then. A reservation cannot move, so a sender whose backoff would have won against an earlier reservation yields to it instead. It draws
a new backoff for each gap, and collides if that ends in the slot of a neighbour's frame.

## Against ns-3

`cargo run -p trackmesh-scenario --example csma_workload` sends 10 s of Poisson broadcasts of 60, 400 and 1,200 bytes among 25 nodes in
60 by 30 km. `tools/ns3/replay.cc` sends the same frames through ns-3 3.37: ad hoc 802.11a at 12 Mbit/s, with a path loss exponent of 4.
The model has that rate, 54 µs of overhead, and no random loss. Figures are the delivered percentages on links of up to 9, 15 and 20 km,
and the mean wait for the channel, over 3 layouts unless stated.

| frames a second | model | ns-3, propagation time of 250 m | ns-3, propagation time of 25 km |
|---|---|---|---|
| 500 | 99.8, 96.6, 93.7; 0.13 ms | 99.1, 97.4, 95.0; 0.10 ms | 98.4, 95.4, 92.4; 0.09 ms |
| 1,000 | 99.4, 92.9, 86.9; 0.22 ms | 98.2, 94.7, 89.3; 0.18 ms | 96.2, 88.8, 82.2; 0.17 ms (2 layouts) |
| 2,000 | 98.1, 84.3, 73.5; 0.55 ms | 96.0, 88.7, 77.6; 0.43 ms | 90.8, 77.0, 65.1; 0.33 ms |
| 3,000 (2 layouts) | 94.5, 70.4, 55.8; 1.5 ms | 92.9, 80.2, 61.8; 1.1 ms | 84.1, 62.8, 45.3; 0.59 ms |

- The model is up to 3 points too kind to short links, up to 12 too hard on longer ones, and waits a quarter to a half longer. The likely
  causes were not isolated: ns-3 sums weak interferers, decodes below 10 dB, and skips the backoff on an idle channel.
- **It ignores the propagation time.** 25 km take 83 µs, nine backoff slots, so neighbours collide far more often. A radio for that range
  needs longer slots, which `frame_overhead_us` can stand for.
- With that time, ns-3 aborted in one run ("Invalid WifiPhy state RX") and did not finish another.
- Only the channel was compared, and not the product on ns-3.
