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

## The rules of neighbours, routes and the election

Each node broadcasts a hello twice a second. These beacons start 260 ms and 760 ms into the cycle,
and each hop from the sink sends 22 ms later than the one before. So they miss the tracks, and one round
carries news across the network. They wake no receiver. A node
with at most four good neighbours sends each broadcast twice. Urgent news goes out within 12 ms, in
a frame that does wake its receivers.

Gaps in a neighbour's beacon numbers give the share of its frames that arrive, smoothed over 20 s.
The estimate also forgets as the link's length changes: by half for 4% of the longest link that the node has heard, and
less for a shorter link. In a partition, a node with such a link broadcasts every 110 ms.
To exclude outages, a gap counts as at most 4 beacons, or 2.5 mean gaps on a lossy link.
Each hello lists the nodes that its sender hears, with that share and the age of their last frame.
A link is used only while both ends have heard each other in the last 3 s, which excludes one-way
links.

As in Trickle (RFC 6206), a node leaves out what its neighbours already say. If four good neighbours with lower IDs send
whole beacons, its first beacon of a cycle is a **heartbeat**, without links and routes. A replica, an advertiser and a
node that had news in the last 3 s always send whole beacons.

A node is **jammed** after three runs of lost beacons on good links, with no beacon in sequence between them.

Among more than 64 neighbours, or fewer on a slow radio, a node keeps links to a pseudo-random subset,
and to all replicas and advertisers. It also spaces its urgent hellos, so that those of all neighbours
take at most half of the airtime.

Routes are distance vectors. A link costs the square of its expected number of transmissions.
A relay adds a fifth of the airtime that tracks take on its radio in a cycle, and at most the cost of four good links.
The tracks of different origins spread over next hops of about the same cost, by a hash.

| to | known at | lasts |
|---|---|---|
| each replica, and the partition root | every node | while it runs |
| an advertiser, such as a head | the nodes in its scope, and their neighbours | while it advertises |
| the origin of a message | the nodes that the message passed | 10 s |
| a neighbour, or a neighbour of one | that node | while the link lasts |

A route carries the time since its origin was last known to run and to be joined to the sender in
both directions. Relaying never lowers that age, so a loop cannot keep a dead origin alive. An origin
is unreachable when no newer sign of it has arrived for 1.7 s, or 2.7 s where fewer than three good
neighbours offer the route. News of an advertiser takes up to half a second a hop, so from three hops away it has 2.2 s.

A node picks among the offers of all its neighbours for each packet. A packet does not return to its origin or its last five relays, and takes at
most two hops that do not lower its cost. A packet without a next hop starts afresh after a pause, a bounded
number of times, and may then go back the way it came. A neighbour that hands over a packet for a replica counts as farther from that replica
until its next hello. A next hop costs more for each earlier relay of the packet that it hears
without being nearer, which ends loops in a clique.

An **advertisement** is a payload of up to 1,000 bytes, with a hop limit and up to eight discs as its
scope. A change is flooded at once, and a node that has heard four copies does not repeat it.
Otherwise a beacon holds only its version and route, about 6 bytes, and a node that lacks the
version asks for it.

The **sink** is the node that runs the root merge. A **candidacy** is an offer to be the sink, and ages like a route.
A replica in a root majority makes the *global* one.

| age of a node's best candidacy | the node |
|---|---|
| over 0.9 s | broadcasts questions, which any neighbour with a fresher candidacy answers at once |
| over 1.4 s | announces a candidacy of its own, unless it has heard a greater one |
| over 1.8 s | drops the candidacy, and takes the winner of the election as its partition root |

Beyond six hops from the sink, each hop adds 35 ms to these limits, and [congestion](link-airtime.md#the-rules-under-contention) adds more. Replicas outrank radars, a radar with
clients outranks other radars, and then the highest rank wins. A candidacy takes effect after 250 ms without
a greater one, and is then challenged only by a replica. A node that has been jammed for 1.2 s and has
no backbone peer lowers its candidacy so that any node may challenge it, and keeps its scope. A jammed replica
joins no partition by radio. A node joins a partition only over a link that
delivers 55% of its frames each way, and leaves it below 45%. A link whose length changes counts as worse, and must
show its share over more beacons before a node leaves one partition for another. When two
partitions meet, the greater candidacy wins, and the global candidacy beats all.

A cut-off side has its root about 2 s after the cut, or 2.5 s if the cut is one-way. It returns within
1 s of healing. A replica dates the global candidacy by its last contact with a majority, so a minority of
replicas does not hold up the election on its side.

Hellos state the [epoch](../docs/root-tier.md#epochs) of the global candidacy. A node takes that of another epoch only once its own has
expired, and a replica never. While both stand, their nodes exchange only hellos by radio, and pass the news of the other to their sinks.

A **gateway** takes messages for the sink off the radio: the sink itself, or a replica that reaches it
over the backbone. The origin of a packet picks the gateway by route cost plus about a quarter of the load of
its radio. A relay that cannot reach that gateway picks another. Copies of one message can therefore
arrive at two replicas.
