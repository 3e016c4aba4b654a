# Partition roots and jammed leaders

## The election

| symptom | cause | fix |
|---|---|---|
| The root of a partition changes for no reason. | A rank that rose challenged a claim that was in effect. | Only a replica challenges a settled claim. |
| One radar never gets labels from a new root. | The stale route to that beaten candidate hid the reverse path. | Such routes are withdrawn. |
| A group joins a root that it can hardly reach. | Beacons cross a link that loses 90% of its frames, and pictures do not. | Joining needs 55% each way, and staying 45%. |
| a short return to the global scope | A link that had just become one-way brought the claim. | A new claim needs a link that worked both ways within 500 ms. |
| Radars stay silent in a partition with several replicas. | A message of several fragments ends at its gateway, which forwarded it only to a leader. | It forwards to the partition root too. The test of this had 38,532 unlisted sources. |

The first version of the link rule also judged the backbone, which has no broadcasts to count, and so
parted the replicas.

## The first partial picture

- A radar that loses the global scope serves its own tracks at once, not after four cycles.
- A radar with clients outranks other radars, so their pictures need no transfer.
- A request for a picture is not repeated while a long message arrives. Each repeat could reach another
  replica, and four transfers of 683 kB then shared one radio.

In the simulated `reference-faults` the first partial picture comes 2.1 s after the cut, both before and
after these changes. The 4.1 s that the audit saw on real processes was not measured again.

On real processes and a saturated host, the clients of the replicas got their first partial picture
too late when three disks filled up. The new root's restoration lasted into the next cycle, whose
reports it then awaited. It now closes its first picture within 150 ms, from the saved tracks. At the
reference load on 8 cores, that picture came 4.02 s after the fault in one run before the change, and
3.59 and 3.61 s in two runs after it. The limit is 4 s for a fault at the start of a cycle.

## A client that starts on a radar during the fault

It needs a keyframe of 660 kB, which takes 3 s over several half-duplex hops and is too old on arrival.
The four deltas after it took another 1.2 s. Meanwhile the radar had published its own picture, which
hid them, in the first cycle in which a partition is judged. That broke `partial_label` in all 3 real
runs of `blackout`, also on a quiet host, and on simulated seed 901.

No client has seen such a keyframe, so one delta to the newest picture now follows it: 87 kB instead
of 271 kB. On seed 901 the first whole picture came at 29.86 s instead of 30.65 s. A radar that is
receiving a long message also holds its own picture back from 520 to 900 ms. With both changes, 4 of 4
real runs kept the promise. Neither was measured alone on real processes. The keyframe itself is near
the radio's limit, so a client that is many more hops away can still miss.

## A jammed leader

Without a backbone, a leader that loses 90% of its frames keeps its lease, because replication retries.
Its pictures lack most tracks. The estimate of one link takes 20 s to follow, so the detector counts
runs of lost broadcasts across all good links.

The test was a search in which 40% of the faults were replaced by 90% jamming, on 900 seeds:

| variant | seeds that break a promise other than `balance` | violations, about | seeds that break `balance` |
|---|---|---|---|
| no detector | 22 | 4,200 | 30 |
| a jammed leader steps down, and a jammed node reports all its links as poor | 20 | 600 | 35 |
| only the leader steps down (kept) | 18 | 200 | 26 |

The differences in seeds are within the noise. The gain is that the long failures are gone.
