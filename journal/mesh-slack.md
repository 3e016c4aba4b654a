# Link tests, and copies by slack

## Problem

`reference` closed its cycles at 93 ms in the mean and at 120 ms in the slowest tenth, simulated, while the median head report
arrived at 49 ms. [More redundancy](mesh-delivery.md#more-redundancy-does-not-pay) had been tried twice without a gain.

## Method

A throwaway program replayed the messages of a simulated run on the mesh and the radio model alone. Its heads flush at 88% of their
load and send supplements, as the real ones do. It traced the message that closes each cycle hop by hop. Figures are the closing time
in ms, as the mean and the mean of the slowest tenth. Six geographies of `reference` chose the constants, and three others, three times
30 cycles each, gave the figures unless stated. Their noise is about 0.5 and 2 ms. kB leaves out requests and replies, about 1,400.

## What the last message waited for

| ms | before | after |
|---|---|---|
| until its head sent it | 28 | 22 |
| in transit, over about 6 hops | 41 | 44 |
| in the mesh's queues | 2 | 0 |
| timeouts after chance losses | 16 | 13 |
| timeouts on links in an outage | 5 | 2 |
| timeouts on links at the edge of the reach | 2 | 1 |

- **Half of what the root radios received were duplicates**, from copies of reports that had 30 ms to spare and from retries that forked.
  The resulting queues made timeouts on the last hop 25 to 50 ms long.
- **Outages hid behind chance losses.** They hit 0.5% of the frames, which earlier work took as negligible. But each costs two timeouts
  or more, for every packet on the link. With copies by slack alone, their part of the last message grew from 5 to 14 ms.
- **After the failure of a bridge, packets circled in the clique behind it**, once for 880 ms.
- Beacons, acknowledgements and control traffic delayed nothing.

## Each change by itself

| | closing time | kB |
|---|---|---|
| before | 94.2 / 124 | 3,030 |
| **all changes** | 83.7 / 99.5 | 3,209 |
| without link tests | 92.7 / 114 | 3,008 |
| without spreading: a load cost of at most 1.5 links, half the weight on queues, and no hash | 84.8 / 105 | 3,082 |
| a retry leaves its link after one lost frame | 84.8 / 102 | 3,297 |
| the second acknowledgement 3 ms after the first, also on an idle radio | 84.1 / 102 | 3,256 |
| without the cost of next hops that lead back | 84.4 / 101 | 3,205 |

The last one matters only in rare cycles. On the six tuning geographies it took undeliverable radar reports from 19 to 8 in 100 cycles.
In a clique of 11 whose exit fails, the tracks of two cycles were lost without it, and arrive within 65 ms with it.

Link tests and copies by slack need each other. On three tuning geographies, link tests with the old copies gave 96.7 / 128 against 99.7 / 132.

These came later, on the tuning geographies:

| | closing time | kB |
|---|---|---|
| the weight on queues halved again, since it cost 7% of the throughput of an overloaded grid | 91.1 / 123 | 3,093 |
| that, and a retry through two neighbours after several lost copies | 90.5 / 117 | 3,144 |
| that, and links are tested for 15 s after their last tracks, not 3 | 89.1 / 112 | 3,200 |

The arrival time and the loads first decayed over several cycles, which left the cycles after a cold start without copies. Letting both
fall at once took cycles 10 to 13 of `trackmesh simulate reference` from 99 to 90 ms in the mean, on four seeds.

The short header saves 9 bytes of each data frame and acknowledgement, about 5% of all bytes by calculation. It was not timed alone.

## Latency against bytes

| `AIRTIME_PRICE` | closing time | kB |
|---|---|---|
| 0.005 | 87.3 / 105 | 3,587 |
| **0.05** | 83.7 / 99.5 | 3,209 |
| 0.5 | 87.6 / 105 | 2,701 |
| no copies at all | 112 / 138 | 2,435 |

## Before and after

The replay with all traffic, on one geography each except for `reference`:

| scenario | before: closing time, kB | after |
|---|---|---|
| `reference` | 92.8 / 118, 4,505 | 83.6 / 98.9, 4,528 |
| `storm` | 117 / 143, 5,906 | 105 / 122, 5,880 |
| `narrowband` | 282 / 358, 3,759 | 260 / 313, 3,648 |
| `shared-channel` | 287 / 330, 4,070 | 264 / 318, 3,737 |

`trackmesh simulate`, with other work of the same day in the later build. Track ages in ms:

| scenario | seeds | before: p50 / p99 | after |
|---|---|---|---|
| `reference`, 110 cycles | 311, 312, 313 | 99 / 122, 94 / 122, 100 / 157 | 85 / 106, 82 / 100, 87 / 113 |
| `storm`, 60 cycles | 321 | 120 / 151 | 106 / 126 |
| `narrowband`, 60 cycles | 322 | 280 / 370 | 235 / 309 |
| `shared-channel`, 50 cycles | 323 | 264 / 329 | 226 / 277 |
| `shared-narrowband`, 40 cycles; five promises broken in both | 324 | 907 / 7,907 | 905 / 3,905 |
| `thin`, 60 cycles, mean of the seeds | 41 to 46 | 53 / 85 | 42 / 69 |
| `split` | the same | 38 / 64 | 29 / 46 |
| `one-way` | the same | 44 / 74 | 37 / 57 |
| `river-chain` | the same | 168 / 504 | 158 / 578: one seed had 949, and the others 504 |

The three small networks send 11% to 19% more bytes, since their idle radios make copies cheap. The replay of `reference` takes 21% more
CPU time for 18% more frames. Most of those are probes and their acknowledgements, which precede the cycle.

`reference` without a backbone held every promise on 7 of the seeds 201 to 211, in 30 or 45 cycles, among them 206. The failures
(201, 204, 208 and 209) were not traced. No figure here is from real processes.

## What failed

On the tuning geographies, where the result is about 89 / 112.

- **Spreading load first.** Every weight on load and queues, and random next hops, left the old protocol within 2 ms. Random choices also
  lead onto links that were not tested, so the choice is a hash of the origin.
- **Copies by slack without a price on load**: 96 to 103 in the mean. Late packets meet at the same relays, and their copies made
  them later still. The geography with a gap south of the corridor went from 117 to 106 ms with that price.
- **Tail probes** (RFC 8985) behind long frames, to detect a loss in a queue of unknown length: 89.2 / 114 against 89.3 / 112, and
  264 / 322 against 270 / 331 at 2 Mbit/s. Repeating them gave 273 / 342 there, because they take the airtime of the busiest radios.
- **Queues in the order of slack**: no gain, and 294 against 268 ms on `shared-channel`.
- **Copies 3 ms after their original**: 90.2 / 119. **Separate paths for the frames of one head**: 91.0 / 113.
- **Testing the links of all radar reports that have copies**: no gain for 200 kB.
- **Heads in the corridor flushing at 70%**: 88.6 / 114.
- **A stochastic search over 28 constants** found nothing beyond its noise in 216 runs.
- **Probes hid jamming at first.** The clustering sampled the ages of the neighbours at the start of a cycle, to see whether their
  beacons arrive. Probes renewed those ages, so heads that lost half of their frames mostly stayed heads. The test of that had
  passed by the chance of its seed. The sample now counts broadcasts alone.

## What is left

With ten times the radio rate and an early version of these copies, the replay closes at 53 / 68, so airtime still costs about 30 ms. The root radios nearest the corridor and the
relays before them can afford no copies, and a loss there takes about 20 ms. Fewer or shorter head reports from the corridor would help
more than any change of the link layer. The same holds for `narrowband` and `shared-channel`, whose corridor radars send for 100 to 200 ms.
