# The event loop of a node

## Problem

`reference` runs 605 processes and has a budget of 4 cores. A prototype without fusion had shown that
wake-ups dominate: waking for every beacon cost 3.5 cores, against 0.6 when beacons were read later.
The radio's hops take 3 to 7 ms, so timers need better than the millisecond of `epoll_wait`.

All figures here are from a shared 32-core virtual machine that other builds kept 30 to 70% busy.
They show directions; `docs/figures.md` has the figures of a quiet machine.

## Design

One thread sleeps in `ppoll` on three or four descriptors. The API has its own thread, which has no
timer while no client is connected. An async runtime was not tried: its timers have 1 ms resolution.

Beacons go to a second socket that the loop never waits on. It is read at every wake-up, and each
beacon reaches the node with its true arrival time, so time synchronization sees no delay.

`recvmmsg` reads 16 datagrams a call, and a short batch saves the call that would find the socket
empty. `sendmmsg` was left out: the prototype measured 4.5 against 4.7 µs a datagram.

## What each change gained

| change | measured | kept |
|---|---|---|
| First version, `reference`, steady state | 31,000 frames and 40,000 wake-ups a second; 3.7 to 4.0 cores, of which 1.0 in the kernel | |
| Cache the node's deadline, and skip the node in a wake-up that concerns only the link | Not separable from the noise. The profile prompted it: a function that only returns a constant took 0.9 µs a wake-up, so cache and TLB misses are the cost | yes |
| Project only the nodes near each emulator | The geodesic solver fell from 50 to 19 ms a second, plus its share of `libm`. It had grown with the square of the fleet | yes |
| Handle reports after acknowledgements (below) | `reference`, one run each: p50 197 to 182 ms, heads' p99 121 to 97 ms. The run before lost heads to late acknowledgements and broke two promises; the run after held all six | yes |
| A brief status for the log and the launcher (below) | Leader: 63 ms a second less on `reference`, 379 on `scale` | yes |
| Fat LTO, one codegen unit | `small`, three pairs of simultaneous runs: 0.29/0.27/0.39 cores against 0.32/0.30/0.41. The build took 4 min against 1.5 | no |
| mimalloc, defaults | `small`, three pairs: 0.31/0.29/0.28 cores against 0.30/0.28/0.28, and the largest radar 31 MB against 13 | no |
| mimalloc without huge pages | `small`: equal CPU, 17.6 MB against 16.1. `reference`: 26 MB against 22, p50 154 and 157 ms against 180 (a second glibc run failed on a full disk; an earlier commit had given 145). `scale`: the roots' allocator time 120 ms a second against 270, and the clients' p99 1.6 s against 13.7. Radars gained nothing | yes |

## Reports wait behind acknowledgements

The first `up scale` never formed. The loop read every waiting frame, and the node fused each report
on arrival, so one iteration on the leader took up to 4.4 s. Its heartbeats waited in the same queue,
the followers elected another leader, and that one stalled in turn. The simulator charges nothing for
computing, and had shown none of this. The log now warns of any iteration over 100 ms.

Slicing the batch in the loop would have sent heartbeats, but their answers would still have queued
behind reports, because sealed frames cannot be told apart. So the node now queues delivered reports,
and fuses one at each timeout (`node/src/backlog.rs`). Three more causes showed one after another:

- A new leader merged the 900 ms of reports that it had retained in one call, for 1.4 to 2 s. They
  now pass through the same queue.
- With a limit of 600 ms on waiting, an overloaded leader fused only reports of closed cycles, so
  every track was stale. Label requests were shed with the reports, so the overload never ended. The
  limit is now 300 ms, and label requests go first.
- The largest single item on the leader was the daemon's own status check, twice a second, which
  looked up every source. It had been assumed to be cheap because it is on a radar.

The last two went in together with raised priorities for the roots, so their gains are not separate.
Together they took `scale` from an election every few seconds to one in 40 s.

The leader's one thread still needed 24 cycles for the cold start. [merge-thread.md](merge-thread.md)
continues from there.

## The cost of a wake-up

A radar of `reference` woke 48 times a cycle, for about 120 µs each. Its profile is flat, and even
trivial functions take 0.7 µs: after a switch between 600 processes, caches, TLB and branch predictors
are cold. The machine's load changed the cost by 15% from run to run, so each row is a pair of
simultaneous runs of `reference`, in cores of all radars.

| change | before | after | kept |
|---|---|---|---|
| Defer acknowledgements, and project fewer nodes in the emulator | 3.50; 30,600 wake-ups a second | 2.92; 21,800 | yes |
| No address randomization | 3.71 | 3.29 | yes, in the harness on one host |
| Fat LTO and one codegen unit; a first pair showed nothing, at 19% more context switches | 2.65, 2.64, 2.65 | 2.48, 2.36, 2.32 | no: [it changed results](link-time-optimization.md) |
| glibc's allocator with huge pages | 3.92 | 3.61 | no |
| Huge pages for a radar's first megabytes | 2.90, 2.66, 2.71; largest radar 24 to 25 MB | 2.94, 2.50, 2.59; 30 to 31 MB, and 36 MB after 120 s | no: the limit is 40 MB |
| Code on huge pages | 3.17 | 3.06 | no |
| Each radar pinned to a core | 3.64 | 3.74 | no |

Half of all frames are acknowledgements alone, and most only cancel a timeout. They now go to the
socket of the beacons. The node watches that socket only while an acknowledgement could open a window
or bring a timeout forward, so it sends the same frames at the same times.

On a quiet machine, three alternating runs of 35 s each. The second row also has the changes of the
radio path, and was built with LTO:

| commit | p50 / p99, ms | cores | median stages: radar, head, closed, saved, client |
|---|---|---|---|
| `0af0703` | 171 / 230, 136 / 168, 146 / 244 | 4.10, 3.40, 3.68 | 8, 44, 135, 142, 146 |
| `6022653` | 116 / 131, 116 / 140, 119 / 145 | 2.70, 2.71, 2.65 | 7, 34, 100, 114, 116 |

The first of these runs waited long for the host's processors. What computing still adds is the burst
at the start of a cycle, about 1 core-second on 32 cores, and about 9 ms from closing to the client.

Commit `65d33a3` had seemed faster than `0af0703` (135 / 188 ms at 3.35 cores, against 145 / 214 at 3.7).
In three pairs of simultaneous runs their radars used 3.20, 3.05 and 3.14 cores against 3.31, 3.04 and
3.17, with no consistent difference in age. One commit varies more than that from run to run. The
memory did grow, from 20 to 24 MB for the largest radar, which is what mimalloc costs.

## Mistakes

The cached feed deadline started at "now" and was never updated on a root, which has no feed. Every
root then spun at 460,000 wake-ups a second, and `reference` cost 8.5 cores. The `wake_ups` counter
in the status showed it at once, and stays for that reason.
