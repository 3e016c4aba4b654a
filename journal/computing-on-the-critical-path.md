# Computing between the start of a cycle and its clients

## Problem

`reference` had a median track age of 131 ms with real processes, against 93 to 103 in the simulator, which charges nothing for
computing. The stages of `report.json` put 24 ms between the close and the client, and did not say where.

Each process therefore wrote timestamps around every step into memory, and logged them in the idle half of the cycle. All times
are medians in ms over 19 steady cycles, on a quiet virtual machine of 32 cores. A median of one step repeats within about 0.3 ms
from run to run. The time of the close varies by 3 ms and its maximum by 20, with the radio's losses. The rooflines are calculated.

## From the close to the client

| step | before | after | roofline | what bounds it |
|---|---|---|---|---|
| associate the new sources | 5.2 | 0.6 | 0 | 30 sources are left |
| build the picture | 2.6 | 1.9 | 0.4 | 14 MB of tracks through 7 cores; waking them; 0.7 ms to join the parts |
| pass it to the codec's thread | 0.3 | 0.3 | 0 | two wake-ups |
| encode | 2.0 | 1.3 | 0.4 | the alignment of the IDs is sequential |
| the second follower has the entry | 4.5 | 4.1 | 4.0 | two copies of about 120 KB at 1 Gbit/s, and 2 ms of delay |
| it has synced | 1.1 | 1.2 | 1.2 | the disk |
| the last follower knows the commit | 4.9 | 2.6 | 2.0 | one hop instead of two |
| publish | 0.7 | 0.2 | 0 | |
| **sum** | **21.3** | **12.2** | **8.0** | the client then decodes for 2 ms |

### Early association

Nearly all of the 500 new sources of a cycle are of targets that a further radar has begun to see. The merge is idle while it waits
for the last reports, and longest in the slow cycles that set the p99. So it runs a pass each time the missing tracks have fallen to
a third. A pass binds a source only if all its neighbours have their data, it joins a published track, and no end that is still under
way could offer it a better one. Everything else is left untouched for the close.

| simulated `reference`, 50 cycles | impure share | violations | accuracy ratio |
|---|---|---|---|
| seed 11, without / with | 0.0016 / 0.0017 | 0 / 0 | 0.482 / 0.481 |
| seed 12 | 0.0016 / 0.0016 | 0 / 0 | 0.482 / 0.482 |
| seed 13 | 0.0024 / 0.0026 | 17 / 8 | 0.475 / 0.475 |

Alone it gains 3.6 ms on `reference`. On `scale` it leaves 150 of 3,700 sources, and gains 27 ms together with the prefetching.
The passes cost 7 and 23 ms of
the merge's idle time. A merge with a queue of reports runs none.

### Followers count the syncs

Each replica on a backbone tells the followers of its sync, so they no longer wait for the leader to count and to announce. The last
follower had the picture 2.8 ms after the leader, and now has it 0.2 ms after it.

A follower can then serve a picture whose commit the leader does not know, and a read that the leader confirms could miss it.

| option | verdict |
|---|---|
| Confirm reads at the leader's last index | Every read would wait for slow disks, and for entries that cross a radio |
| **Followers count only what the leader has announced as synced, and reads wait for that index** | A slow disk on the leader only brings back the old path |

**Wrong guess:** that the index of the library's answer to a read could simply be raised. A follower also commits up to it. The
raised index travels in another field.

### Thread pools

**Wrong guess:** that more threads are faster, or at least harmless. Five roots on one host had a pool of 32 threads each.

| threads for each root | build the picture | encode | slowest restoration of a standby |
|---|---|---|---|
| 1 | 3.6 | 2.7 | 35 |
| 3 | 2.3 | 1.3 | 26 |
| **7** | 1.9 | 1.3 | 21 |
| 32 | 2.8, at worst 10 | 1.2 | 87 |

A follower's parallel decoding took 6 to 8 ms instead of 1.8 on one thread, and 37 to 72 ms on `scale`, beside its 200 clients. The
likely cause is that an idle thread of the pool yields in a loop, and then waits for a time slice. A follower now copies its base
while it is idle, and decodes in place on one thread: 1.7 ms, and 11 to 16 on that saturated `scale`. That overlaps the sync.

## From the start of the cycle to the heads' reports

| step | before | after | change |
|---|---|---|---|
| a head takes in its reports | 1.7 | 0.7 | It reuses its buffers. About a third of its time had been page faults, since a radar's allocator returns memory after 1 s |
| it calibrates and fuses | 2.3 | 1.3 | One pass that keeps no fusion, and prefetching |
| the radars with over 2,000 tracks have sent; median / p95 | 17 / 27 | 13 / 18 | Their nice value follows their tracks |
| the heads flush; median / p95 | 33 / 55 | 32 / 48 | The same |

The last two rows are a gain of the test bed and not of the product: with equal shares, a large radar was preempted by hundreds of
small ones, which a machine of its own would not do. It needs the privilege to raise a priority.

A timer slack of 1 µs instead of 50, a search that the feed skips for sorted lists, and square roots instead of `hypot` were prompted
by the profile, in which the last two had 8% of a radar's time. They were not timed alone.

From a head's flush to the root, real and simulated runs take about equally long. What remains of the gap is the host. Under a
profiler, all 32 cores are busy for the first 32 ms of a cycle, and the median radar gets a core after 6.6 ms, for 0.4 ms of work.
That profile is flat: the allocator has 8%, the kernel a quarter, and no file over 5%.

## Result

`trackmesh up reference --duration-s 45`, commit `7434967` and commit `f222eae` in turn. Changes of the radio path lie between them
too, so only the last column is due to this entry alone.

| seed | track age, p50 / p99 | median close | median from the close to the client |
|---|---|---|---|
| 9700 | 136 / 196 to 113 / 134 | 113 to 99 | 23 to 14 |
| 9701 | 131 / 165 to 113 / 123 | 109 to 99 | 22 to 14 |
| 9702 | 123 / 168 to 112 / 144 | 102 to 97 | 21 to 15 |

Every promise held on the new commit. The old one had a double on seed 9701. The target of 110 ms is missed: the slowest cycle of
each run closed at 108 to 129 ms.

## Not built

| option | estimate |
|---|---|
| Replicate a draft while the last reports arrive, and a small delta at the close | Saves up to 3 ms of encoding and sending. But the log holds one delta for each picture, so followers would have to decode both and encode again before their sync, which takes as long |
| Convert each track for the picture on arrival | At most 1.5 ms. A row also depends on the state of its radars |
| Send each follower a quarter of the entry, to pass on | Nothing on `reference`. The last follower would gain about 10 ms on `scale` and 30 on `capacity` |
| Close without the last frame or two | Lowers the p99 of the whole sector, and raises that of their regions to over 1 s ([closing-a-cycle.md](closing-a-cycle.md)) |
