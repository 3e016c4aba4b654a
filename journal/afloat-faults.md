# Pictures afloat after a fault

Figures are simulated. Each cause had been taken for a lack of airtime or for chance.

## A failed gateway

Clients waited 3.0 to 3.3 s when the leader was paused, although the picture ashore came within 1.4 s. The first guess, the confirmation of a new client's sink, was wrong.
The children of the paused root noticed it after 0.2 s. But their neighbours still offered routes to it for 1.7 to 2.7 s, so they chose each other.

A node now states the failed gateway in its requests, and all who get that choose by the routes to the others. A node that still hears the gateway, or has a newer picture, ignores it.

| 60 radars, 24 clients, four faults of the leader | waits over 3 s, longest |
|---|---|
| separate channels, 2 seeds, before | 14, 3.25 s |
| after | 0, 1.88 s |
| `csma`, 2 seeds, before | 24, 4.28 s |
| the gateway counts as failed if no neighbour has announced the picture | 10, 3.61 s |
| or if three polls bring nothing, since an orphan can overhear a directory (4 seeds) | 4, 4.13 s |

An overheard directory also no longer counts as an answer of the parent. With collisions each poll takes over 100 ms, so some waits remain.
On 8 fresh seeds of `csma`, 2 have a gap, against all 8 on 35e80780.

## The first pictures of a large partition

Radars served only their own targets, for up to 10 s after the cut. Such a picture shows no other radar as watching, but breaks `partial_label` from the sixth cycle on.

- A partition keeps all 20,000 tracks, most of them stale, and sent them as a keyframe of 450 kB to clients that held them. Its first tiles are now deltas against the last global picture.
- A node whose picture was 0.8 s overdue on a quiet channel asked the root for unicasts. In a backlog every distant channel is quiet, so 103 nodes did. That filled the root's radio,
  which kept all pictures overdue.

| `afloat`, seed 9001 | violations of `partial_label` |
|---|---|
| 78 radars cut off, before | 8,615 and 10,755 in two variants; whole pictures 7.7 s after the cut or later |
| with deltas | 0; 74 clients have the first picture after 2.7 s, or the second after 3.7 s |
| 240 radars and two replicas, before | 218,163, and no recovery within 12 s |
| with deltas, and no unicast below an intact path | 6,181; 12 relays still doubled the traffic for four cycles |
| and none that takes over 5% of a cycle on all its hops | 0 |

A root whose clients have only boxes holds no whole picture, and sends keyframes after 3 cycles of label uploads. With 60 such radars at 2 Mbit/s, 4 of 10 seeds still fail, against 8.

## A global sink that is already lost

A radar left its partition for a root that had lost its majority a second earlier, and served that root's last two global pictures. They hid its partial ones.
After a change of scope, a global picture now needs a confirmation from the cycle of that change. `late_global_picture` failed 5 of the seeds 95001 to 95040, and now none; 720449a9 fails 1.
