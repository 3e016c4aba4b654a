# The simulator

## Problem

Most testing of the protocols happens in simulation, at up to 600 nodes, so its speed sets the speed
of all other work. A seed must also give the same run on any machine and any number of threads.

## Design

Each host has its own event queue and random stream. Time advances in windows no longer than the
shortest link delay (2 ms by default, on the backbone). Nothing sent in a window arrives in it, so the
hosts of one window run in parallel, and their frames are handed over afterwards in the order of the
senders. Faults, sensors and clients act only between windows. A test compares the reports of 1 and 3
threads byte for byte.

One global queue on one thread would be simpler. The windows cost little more, and with one thread
they are that design.

## Measured

`simulate reference --clustering balanced --duration-s 20`, which is 24 cycles with the settling, one
run each on a 32-core machine with a load average of about 30:

| threads | wall time | processor time |
|---|---|---|
| 1 | 41 s | 46 s |
| 8 | 18 s | 76 s |

Eight threads gain a factor of 2.3. The root merge and the corridor's heads are serial, and between
them the pool sleeps and wakes 500 times a simulated second: the kernel had 26% of the profile. The
simulator's own code had 2.5%, the scenario models 2.5%, and the allocator and the rest of libc 13%.
The remainder is node logic, so a faster simulator now needs faster nodes. More than 8 threads and
another allocator were not measured. For many runs, one thread for each run is the cheapest.

## Virtual time hides stalls

The first run of `reference` kept its timing promises and took 4 s a cycle. The profile showed why: one
input of the leader, the first merge of 160,000 unlabelled tracks, took 25 s. On real processes that
would have deposed every leader in turn. The simulator has since measured the processor time of each
input over 1 ms, and prints the slowest. It reads the thread's clock at most once a millisecond
otherwise, because that is a system call.

## Charging for computing

With free computing, `scale` had at most a few violations, while real processes formed in cycle 11 to 13 with 7,000 to 310,000
violations. So no change of the admission or of the root merge could be judged without a cluster.

| option | verdict |
|---|---|
| Charge each job its measured processor time | Shows the collapse, but no run repeats, and the result follows the load of the host |
| Record the measured times, and replay them | Repeats one run, and no longer does after any change |
| **A linear function of counted work** | Repeats on any host. It must be fitted again after a change of speed |

A job counts ten units (`WorkUnit`) around its tasks, so the fusion code has no probes. Each job of two runs of `scale`
(seeds 7 and 8, 12 cycles, 10,784 jobs) ran on a thread of its own, whose processor time is the serial part. A seventh of the
rest was added. The costs are a non-negative least-squares fit, weighted by the inverse of the time. The absolute errors of the
jobs sum to 39% of their time. The build was the optimized dev profile, on a host with a load average of 40 on 32 cores: a labelled
row costs 1.5 µs there, against 0.8 µs in a release build.

| `scale`, seed 7, 13 cycles, the logic of 4375386 | formed in cycle | violations | p50 / p99, ms |
|---|---|---|---|
| factor 1 | 12 | 142,946 | 1,035 / 2,954 |

The present costs are from a release build on an idle host, before radars claimed labels: `scale` (seeds 7 and 8) and `field`, 18,763 jobs, with an absolute error of 38%.
The cost of a claim is an estimate, which later fits put at 660 to 990 ns. Five fits differed by up to a factor of 2 in single costs, because several units occur together.

Since [scaling-the-root.md](scaling-the-root.md), the registry counts the rows and elements that it has associated, and the sources that it has bound or assessed. Counts from before a job had missed
the early passes. The costs are now fitted to replays of `scale` and `capacity` (16,286 jobs, absolute error 30%, load average 50). They are lower, so the test of a slow root has the
factor 200 for 100. At 300 that root forms in cycle 16, beyond the test's limit, and gives no wrong answer.

Commit 71f89e49 has the last fit, of df07881c (13,445 jobs, error 51%). It charges 13.9 µs for each tentative source with an estimate, in place of 6.7 for any, and twice as much for grouping.
It is not in use, because `a_slow_root_or_head_is_late_and_never_wrong` [fails with it](merge-on-all-cores.md#open). That is a fault of the root merge, and not of the fit.

Not charged: the early passes of the association, the other work of heads, the codecs and the event loop. A crowd costs as much as open sea.
