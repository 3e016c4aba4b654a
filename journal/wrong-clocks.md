# Wrong clocks

## The problem

The cycle number was the Unix second, and saved cycles must increase. With the replicas' clocks an hour ahead for 8 s, one frozen picture was served as fresh for an hour. A year ahead, with 30 days of retention, every replica deleted its history. A lone root ignored every step of its clock, so one that booted before its clock was set stayed wrong.

## Options for the numbering

| Option | Result |
|---|---|
| Refuse to follow a large step | Cannot work. A clock that is set after boot and a clock that goes wrong make the same step. |
| Let cycles go back, under a new epoch | Every comparison of cycles in radars, heads, fusion, the archive and all clients would need the epoch. Not built. |
| Add the offset only when a picture is saved | Radars and partitions would number by time and the root by cycle, so a client's cycles would fall at each change of scope. Not built. |
| **Put the offset into the network time** | Chosen. Node logic sees one increasing number, as before. `time` is computed once, when a picture leaves the merge. |

The state is a pair, network time and cycle offset, and both only grow. Nodes therefore merge it by taking the maximum, in any order, and no replica has to decide. A backward correction raises the offset and leaves the network time alone, so radars and clients notice nothing but the new `time`.

The floor for the network time is not the archive alone. After roots were down for 20 s, radars had served partial pictures 20 cycles past the newest saved one, and their clients would have waited 20 s. So a replica also catches up with any radar that is over 2 s ahead.

## The hold time

A step is followed after 4 s. Shorter errors then cost nothing, and the correction still shows within the 10 s allowed. In one simulated run (3 roots, 6 radars, an hour ahead from 8 s to 18 s), the pictures of 13 s to 22 s had the wrong time, that of 23 s had the true one, and no second lacked a picture.

A forward step would age every track by an hour, past its expiry. The leader instead restarts its merge from the saved picture, dated after the step. All 20 targets kept their IDs across steps of an hour and of a year.

## What went wrong on the way

- **Clocks that fall behind raised the offset.** From the replicas alone, that step looks like the end of an error that began before their boot, and the first version accepted it: wrong `time` labels and a permanent offset. The radars' clocks are independent evidence, and one bit in each hello carries it. With it, the offset stays 0 for steps back of 2.5 s, 5 s, an hour and 30 years, also across a restart. If every clock falls behind together, the offset still grows; nothing can tell that case apart.
- **The hold also applied to a replica's first majority.** Restarted roots took the radars' time, and served 4 pictures an hour early (cycles 41 to 44 of that run) although their clocks had been right for 20 s. A replica that has seen no earlier majority now corrects at once.
- **The fallback without an agreeing majority was a median.** With 3 of 5 replicas up and two of them ahead, a minority would have skipped cycles for good. It is now the earliest clock that is not behind the archive. Found by reading, not by a run.
- **A radar forgot the offset at a restart.** Out of contact, it then numbered its pictures an hour below those that its clients had. It now stores the offset, but drops the stored value at its first contact, so that a unit from another network cannot raise this one's.
- **Loops over a range of cycles.** `export` and the simulator's client asked for each cycle between two saved ones, which is 31 million requests after a step of a year.

## Retention

| Option | Result |
|---|---|
| By cycle or by `time` | Deletes early whenever a clock is ahead. |
| By `time`, after the clock has been steady for some hours | A shared time source can be wrong for longer than any such wait. |
| **By the number of saved cycles** | Chosen. Each stands for at least a second that really passed. Outages lengthen the retention, which is the safe side, and the disk is bounded just the same. |

Replicas cut their segments differently, so the leader logs the expiry. Otherwise a replica could not tell expired history from history to refill. An expiry that version 1 derived from a wrong clock still suppresses refilling, but deletes nothing by itself.

## Full disks

A reserve file was the first idea. Pictures would use up the released space within seconds, and a second, lower limit would fail again. Instead each replica deletes first and logs afterwards, and keeps the request in the name of an empty file, which needs no block. A follower drops that request as soon as another replica leads, so that it cannot undo a later limit.

## Track IDs after a restore

A marker from `root restore` would miss a disk that was copied back by other means, and would have to survive until the first new picture. Reserving IDs for every missing cycle needs no state. The cost is longer IDs after an outage: in one restore with 21 missing cycles, the next IDs were above 2,100,000.

## A radar that boots alone with its clock ahead

It numbers its partial pictures by that clock. A client that has never had a global picture accepts them, and then refuses the lower global cycles until it restarts. No option was built, because each breaks a promise.

| Option | What it breaks |
|---|---|
| The network raises its offset past that radar | A minority of wrong clocks must change nothing. |
| The client goes back, with a reset | A client's cycles must strictly increase. |
| The client refuses pictures ahead of its own clock | The radar must serve a partial picture, and a client on the same host shares the error. |
| A radar without a confirmed time counts on from its last stored cycle | Nothing, but that cycle must be stored ahead of every picture, and a new unit has none. This is the one to build. |

The last option was built later: see [the bug](bugs/lone-clock-blocks-clients.md).

## The rules of the network time

| node | follows |
|---|---|
| a replica that has been part of a working majority | the median wall clock of a majority of replicas that agree within 200 ms, and a step of it after 4 s, or as soon as another replica has that time |
| a replica without such a majority | its time so far. If it has none when the global picture needs one: of the clocks that are not behind its archive, the one that most radars show, else the earliest |
| any other node | its next hop to the sink |
| a node that has never had the replicas' time | a neighbour that has it, else [the time that most clocks show](../docs/root-tier.md#unconfirmed-time). If times still differ, it takes the cycles of a time that two clocks show, else those of a replica, else the latest, and converts the pictures that it serves |

Echoes and acknowledgements bound the offset to each neighbour's clock from both sides. A node uses its
own wall clock whenever that lies within 2 ms of the bounds, so correct wall clocks give the exact
time. Otherwise the error is a few milliseconds a hop. A node reports no global sink until its time
derives from the replicas.

A frame that arrives earlier than the bounds allow shows that the local clock has stood still, or that
the peer's has gained. The node catches up as far as its wall clock confirms a suspension, and a radar
also with its next hop. Any node also catches up with half of its neighbours (at least two, if it has
two), if their clocks jumped without a loss of contact. A replica samples the clocks of the other replicas again.
When a neighbour steps forward, only frames from then on bound its clock from below.
