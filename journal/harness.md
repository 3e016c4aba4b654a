# Emulating the radio without a hub

## Problem

`up` must hold 1,000 processes to one radio model (rate, queues, delay, loss), on one host or on
several, without the emulation setting the track age. A hub would double every datagram, serialize
30,000 frames a second, and be a single point of failure across hosts.

## Where a frame waits

| option | wake-ups a frame | verdict |
|---|---|---|
| The sender holds the frame until its arrival | one at the sender for each receiver, and two at the receiver | A broadcast with jitter would wake its sender 25 times. Not built |
| The sender sends at once, with the arrival time | up to two at the receiver | Chosen |
| The sender arms the receiver's timer through shared memory | one | Not UDP, and not across hosts. Not built |

No frame can arrive sooner than the shortest delay after it was sent. A node whose next deadline is
within that time therefore does not watch its socket, and a busy node takes several frames in one
wake-up. `reference` has about 31,000 wake-ups a second for 42,000 received frames and 9,000 timeouts.

A beacon that is read late is charged at its stamped arrival, before any later send or receive, so
deferring it changes no airtime. The emulator shares the `Transceiver` of the simulator, and its tests
run it on real sockets with virtual time.

The cost of this option: frames that a node had queued still arrive after it is killed, and the hosts
of one run need synchronized clocks.

## Faults

A control channel to each process would cost a descriptor and a wake-up each, and would not reach a
paused process. The launcher instead writes the chosen nodes and times to one file, 180 ms before the
cycle. Each process calls `stat` on it once a cycle. Boots and power are pure functions of that file,
so a launcher that restarts after a power loss needs no other state.

Across hosts, each launcher repeats its nodes' loads in signed datagrams, and all choose from the
same earlier cycle. In three network namespaces at an MTU of 1,500, the three schedules of a run with
four faults were identical, and no datagram was fragmented.

## Ports

Ephemeral ports race with a restart, because a client's connection can take the port of a killed
node. Sockets that the launcher holds for its children would keep accepting connections for a dead
node. So a run takes fixed ports below the ephemeral range, on a loopback address of its own.

## The generator

It computes a cycle 400 ms ahead, and sends from 16 threads, largest list first. The last list leaves
0.3 ms after the boundary on `small`, 1.2 to 2 ms on `reference` and about 5 ms on `scale`.

## Priorities

On `scale`, radars waited 175 to 375 ms a cycle for a core of a shared host, and so did the
roots and the generator. The generator's last list left 32 ms late on average, and 5.5 ms with a
raised priority. The roots and the generator now run at nice −15 where that is allowed. The clients
did too, which starved the radars; they now run at +5 (`merge-thread.md`).
Lowering the radars would need no privilege, but would let any other
program on a laptop starve them.

The launcher keeps its own processes from disturbing the nodes:

| measure | reason |
|---|---|
| The roots and the generator run at nice −15, given the privilege | They would queue behind the radars |
| A radar with over 250 tracks runs at a nice value that weighs it by its tracks, down to −14, given the privilege | The largest lists would leave last by far |
| The roots of one host divide its cores among their thread pools | Idle threads would delay those that have work |
| The clients run at nice +5 | Hundreds of them decode at the same instant, and would starve the radars |
| On one host, the nodes run without address randomization | Equal code addresses let them share the state of the branch predictors. They listen on loopback only |
| Before the first cycle, it touches the memory that clients, roots and radars will use: 18 GB for `scale` | A virtual machine can take 3 to 10 s for each GB that is used for the first time |

## The time of a power loss

On ten machines, `reference` broke `no_silent_drop` with about 90 cases of `wrong_age` at each power
loss. I first blamed the uncertain times in the fault file. With those measured to 10 ms by a heartbeat,
278 cases remained, and a ghost whose source the checker did not know.

The power failed 74 to 94 ms after a boundary, when the radars had sent but no process had flushed its
log. A lost host counts as dead from its newest record, so the recording had it die in the cycle before.
The generator now flushes a record before it feeds a cycle. No rule of the checker changed.

Clock offsets between fresh machines were up to 235 ms, and are now removed before a run.

## `scale` on twenty machines

The pictures of cycles 2 to 11 reached the clients 1.8 to 5.8 s after their start, and broke the 3 s limit 245 times. Those
pictures name a million new sources, and each replica sends them to 40 clients through a tunnel. With 20 clients
instead of 200, on the same machines, none broke the limit. The machines were warm by then, so that is not proof.
In both runs, the loss of the first leader's machine skipped one cycle, with gaps of 3.0 and 2.3 s.
