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
