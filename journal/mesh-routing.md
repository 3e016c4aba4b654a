# Routes, liveness and the election of the sink

## Problem

Stock protocols take 6 s or more to notice a broken route. A cut-off side must serve a partial picture
within 3 cycles, yet no connected radar may leave the global sink when 10% of the links are out.
Beacons must also be read late, because waking 600 processes for each would take 3.5 cores.

## Ages instead of sequence numbers

The starting design had sequence-numbered distance vectors with Babel's feasibility rule. It was
rejected on paper, and not built:

- With a new number every 500 ms and 10% loss, most neighbours are one number behind at any moment,
  so they are infeasible just when a second next hop is needed.
- Numbers need a rule for restarts, and say nothing of one-way cuts.

Each route and each claim to be the sink instead carries an age: the time since its origin was last
known to be joined to the sender both ways. A frame's stamp and the bounds on the sender's clock give
the earliest time at which it was sent, so reading it late does not make it look newer. Loops are
stopped in each packet (last five relays, two detours), not in the tables.

A wrong first idea was to take the send time from the fastest frame of a link. If all of a link's
beacons are read equally late, each pass round a loop then makes the age younger, and a dead origin
lives for ever. Only the bound from an echo is safe.

Anycast by one shared gradient was rejected too: when a root dies, the costs around it count up one
hop a beacon while packets circle. With a route for each root, a relay just turns to the next root.

## Beacons in waves

Read late, a beacon moves news one hop each 500 ms, so 8 hops take 4 s. Sending each hop 22 ms after
the one before moves it across in one round, with no extra wake-up.

## Measured in the crate's virtual radio (63 nodes) and in simulation

| case | result |
|---|---|
| cut of 120 km of `reference` with two replicas | one partition root on all nodes sampled after 1.96 s; global again 40 ms after healing |
| cut of a corner, 12 seeds at different phases | within 2.2 s, or 2.5 s if one-way; global again within 1 s |
| chain of 20 nodes, 25% loss, 120 s | left the global sink once; never after nodes with few neighbours began to send each broadcast twice |
| storm (15% loss, 10% outages of 3 s), 60 s | no node left the global sink |

A replica keeps offering the global sink for a second after it loses its majority. With the 1.8 s
expiry that would be too late for a cut-off minority, so the claim is dated by the last contact with a
majority, which the mesh measures itself.

## Left as it is

A dead head is unreachable after 2.3 s at its neighbours, but each further hop adds up to 500 ms.
A flooded retraction would remove that. It was not built, because the radars that send to a head
learn of its death from undeliverable reports in the same cycle.

## Replay protection

A time stamp check would need correct clocks at the start, and stored counters would need a disk on
each radar. A challenge needs neither. It costs three rounds of hellos at a cold start, after which
the nodes sampled on `reference` had the global sink within 260 ms.

## Crowds

The first version listed every neighbour in every hello, and answered every question. Nodes all in reach
of each other, with the airtime that one radio spends on a second of hellos:

| nodes | every link | a subset of links, paced hellos, few answers |
|---|---|---|
| 100 at 10 Mbit/s | formed in 1 s, 8% | 1 s, 6% |
| 200 at 10 Mbit/s | 2 s, 26% | 1 s (with the first subset below) |
| 400 at 10 Mbit/s | the test did not finish 10 cycles in 100 s | 1 s, 19% |
| 100 at 2 Mbit/s | never formed, 100% | 1 s, 21% |

The first subset kept any link that the peer listed, and chose by a hash modulo the neighbour count. Links
then only accumulated: 400 nodes went from 34% to 62% in 9 s.
