# Report encoding: self-contained first, then residuals

## Problem

The radio limits the track age, so bytes per track matter. Deltas against acknowledged state are smallest, but they tie a sender to one receiver.

## Options

Calculated for the default sensor (15 m × 0.2°, 1 m/s, correlation time 5 s):

| encoding | bytes a track | airtime at a corridor radar (5,100 tracks, 10 Mbit/s) |
|---|---|---|
| fixed 16-byte records | 16 | 65 ms |
| **columns fitted to each frame, steps of half a sigma** | 6.7 | 27 ms |
| deltas against the last acknowledged cycle | about 2.5 | 10 ms |

Deltas would gain about 17 ms at the corridor radars and about 30 ms at the busiest root radio. They would lose what makes faults cheap: a frame could no longer be combined by whichever node holds it, and a new head or leader would need a full resend just when the network is disturbed. The self-contained encoding was built first.

## Details

- The cross-range sigma follows the range, so it would cost 4 bits a track. A floor and a slope in the header predict it, and the column of ratios takes no bits when the model fits.
- Surface and air velocities have separate columns: 14 bits against 20 for the pair.
- The Rice parameter comes from the mean bit length, not the mean value. One partition ID among global IDs is a gap of 2⁶³, which would otherwise set the parameter for the whole column.
- Scale values are small floats cut from the bits of an `f32`. That needs no logarithm, and is identical on every machine.

## The first choice was wrong

A trace of arrivals at the leader (`simulate reference`, `--log-filter trackmesh_node::merge=trace`) showed half of the tracks in by 76 ms, 90% by 115 ms and 98% by 140 ms: a straight line, which is a saturated root radio and not hop latency. A fused track cost about 9 bytes, and the mesh's spare copies came on top.

| option | estimate | verdict |
|---|---|---|
| Send positions modulo 128 m, resolved against the saved picture | 35% fewer bytes, no state | A wrong resolution is silent, and a checksum voids the whole frame. Not built. |
| Residuals against messages that the receiver has acknowledged | 2.6 to 3.7 times fewer bytes | 1,500 more messages a cycle, and no base on a network too slow to acknowledge in time. Not built. |
| **Residuals against the previous cycle's messages, assumed to have arrived; a resend on request** | the same, with no acknowledgements | built |

Measured in simulation on `reference`, steady state. The two builds also differ by changes to the mesh and to the cold start, so the gain is not that of the residuals alone.

| | full tracks | residuals |
|---|---|---|
| 50% / 90% / 98% of tracks at the leader, ms | 76 / 115 / 140 | 55 / 78 / 90 |
| median track age, ms | 165 to 175 | 106 |
| bytes on air a cycle | 7.5 MB | 4.7 MB |
| `narrowband`, steady track age | over 900 ms, congested | about 250 ms |
| `scale`, steady track age | 500 to 600 ms | about 190 ms |

## What residuals broke

- **Failover.** A new leader lacked every base, so each head needed a round trip. The first guess for the 13,000 stale tracks in a failover cycle was that these requests got lost. Counting them showed that they worked, and that two thirds of the reports never reached the new leader: followers forwarded them on its first heartbeat, before it had a root merge. Now every replica keeps and decodes every report. The failover cycle went from 625 to 742 ms with 13,000 stale tracks, to 267 to 298 ms with 1.
- **Overload.** A message with residuals is lost with any message of its base, and is then sent twice. `scale` logged 3,115 missing bases in its first 13 cycles. A head now uses no base after a cycle with many claims, and the root asks for no resend after 600 ms.

## A quarter less from the heads

Simulating `reference` at 13 Mbit/s closed cycles 8 ms sooner than at 10, which [no form of redundancy](mesh-delivery.md#more-redundancy-does-not-pay) had achieved. So bytes were still the lever. A fused track took 30.4 bits: 17 for kinematics, 8.6 for changes of its variances, 2.3 for claims, and 0.9 for its index in the base.

Closing time in ms over 6 seeds of 35 cycles. Each row adds to the one above; the noise is about 1 ms in the mean and 3 ms in the second figure.

| change | mean | mean of the slowest tenth | accuracy ratio |
|---|---|---|---|
| none | 93.2 | 113.0 | 0.480 |
| sparse columns, since a Rice code costs a bit even for "unchanged" | 91.6 | 108.0 | 0.480 |
| a deadband of one step on variances | 90.0 | 108.6 | 0.481 |
| steps of a whole sigma for fused velocity and altitude | 88.9 | 106.7 | 0.481 |
| four steps an octave instead of powers of two | 86.9 | 101.8 | 0.482 |

On `narrowband` the heads now originate 60 KB a cycle instead of 80, and the radars 313 instead of 347 (different seeds with the same number of sources).

## Later: bases of up to 8 cycles

On a saturated channel the next cycle's report overtakes the last one, which then expires. The receiver asked for a resend in full, and got full rows for one more cycle, so the overload kept itself going. A row that a radar sheds for a cycle was a full row too.

| option | verdict |
|---|---|
| The receiver acknowledges each cycle | About 150 bytes on air for each of 1,900 pairs of radar and head, which is as much as the message. Not built. |
| Positions modulo a range, resolved against any earlier row | It needs no agreement on the base, but the labels do, and a wrong resolution is silent. Not built. |
| **A message counts as held unless its first hop has not acknowledged it, or a receipt omits it** | Built. It costs nothing while nothing is lost. |
| The same, and for 2 or 5 cycles after a receipt only the listed messages are bases | 117,000 and 110,000 violations of `exactly_once` against 122,000, on 12 seeds of `saturated_channel`. Too little for a second mode. |

`shared-narrowband`, seed 501, 30 cycles, by this change alone:

| | completeness | missing targets | tracks too old | unlisted sources | radars not watching |
|---|---|---|---|---|---|
| previous cycle only | 0.972 | 5,540 | 14,612 | 356,927 | 430 |
| 8 cycles; a message of under 12 rows is no base | 0.980 | | | 353,584 | 275 |
| 8 cycles; every message is a base | 0.989 | 2,249 | 7,859 | 293,047 | 199 |

A large report still ignores bases of under 12 rows, since it is lost with any of them. `reference` is unchanged: 4,811 against 4,817 kB a cycle. One run had a p99 of 138 ms against 103, which I took for lost bases. The next seed had 109 ms and no missing base at the root.

**What it broke.** `saturated_channel` had ghosts on 8 of 12 seeds, against 2. More reports got through, and they starved the requests of some radars for 9 s. I first suspected the ends in undecodable messages, but the stricter mode above left the ghosts. A request with an end that is unacknowledged after 3 lists now goes ahead of tracks. At first any unsaved end counted. Without a backbone, slow saves then put all requests ahead of the replication, which slowed it further.

## Later: the fixed bytes

With two sources a target, most radar messages have about 30 rows, so half of their airtime is not rows.

| item | before | after | how |
|---|---|---|---|
| radar message, apart from its rows | 62 B | 36 B at most, in the test | Constants are changes since the newest base, in groups with one flag each |
| packet header, between neighbours / relayed to the sink | 19 / 24 B | 9 / 15 B | It omits what the frame states, and usual values |
| route in a hello | 9.5 B | under 6 B | Bit-packed |
| request / reply without changes, in the fixtures | about 80 / 50 B | 64 / 37 B | Protobuf whose defaults are the usual values, with cycles as lags |
| bias in a reply | 41 B | under 20 B | The resolution of a report |

Hellos cannot send only changes: the age of each route is its sign of life, and changes in every hello. Sorting new rows by position gains nothing, since their track numbers then cost the bits that the positions save.
