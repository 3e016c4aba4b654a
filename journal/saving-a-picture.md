# From the fused picture to its commit

## Problem

With a machine of 8 cores for each root, commit b0aae58e took 46 ms from the fused picture of `scale` to the median replica's commit, and
123 ms on `capacity`. The limits are about 13 and 30 ms: two copies at 1 Gbit/s, a sync, and a round trip of 4 ms.

## Method

A temporary build wrote a timestamp at each step, and let the leader of a network of 6 radars propose the saved pictures of a real run of
`reference` or `scale`. Three interleaved copies of `scale` stood for `capacity`. The entries have 66, 320 and 940 kB. All five roots shared
8 cores of a loaded host, so decoding there is too slow, and single runs differ by up to a factor of 2. The codec was also timed alone on 8 threads.

**Wrong guesses.** The new limit of an entry takes 0.1 to 0.3 ms, and the sync about 1 ms, so neither was changed. No keyframe or segment
roll is on the path. The time went to serial passes in the codec, and to 20 µs of the leader's event loop for each frame, whose airtime is 10 µs.

## What each change gains

| change | measured, ms |
|---|---|
| Each part of 1,024 tracks finds its own slice of the base, and is aligned and encoded while it is in the cache. The tables of the root state are coded in one pass, beside the live sources | Encoding: 1.8 to 1.3, 5.8 to 3.5 and 16 to 11 for the three sizes. The bytes are the same |
| Unchanged live sources are copied in runs, by radar in parallel | Decoding: 3.7 to 2.8, 9.3 to 4.3 and 27 to 14 |
| Followers decode in parallel from 10,000 tracks on, not 40,000 | `reference`: 2.8 to 1.7; the last replica publishes after 10.4 instead of 13.4 |
| The codec has its own thread pool | With 30 ms of work queued in the global pool, encoding `scale` takes 23 instead of 56 |
| 16 backbone frames share a system call (`UDP_SEGMENT`), also in the emulator | The leader's kernel time for 940 kB, with one copy fewer: 26 to 12 |
| The mesh seals up to 16 fragments for each choice of a link, and does not search the queue to fill their frames. Entries are not copied for each conversion | Its other time, likewise: 50 to 32 |
| The fastest follower relays the last copy | 940 kB reach the last follower after 33 instead of 45 |
| Only two followers keep a standby merge | The others use about 0.1 instead of 0.5 cores on `scale`, and 0.2 instead of 1.4 on `capacity` |

Without the batches the last copy of 940 kB took 101 and 105 ms, and without the bursts 52 and 84, against 33 to 38. The host was busier in
those runs, so they show only the direction. Three changes were not resolved or not timed alone: spare capacity in the follower's copy of
the base, restoring the retests in bulk, and restoring no standby within 100 ms of a late commit.

## The relay

The leader's link takes an airtime `c` for each copy, so its fourth arrives after `4c + 2` ms.

| option | last follower, calculated | verdict |
|---|---|---|
| **The first receiver passes on one copy** | `3c + 2`, or `2c + 5` | Built. c7adeaa understands the message, and a majority needs no relay |
| Each follower gets a quarter, and passes it to the three others | about `1.3c + 4` | Not built. Every commit would wait for the slowest follower |
| The same with a parity part, so that any three suffice | about `2c + 4` | Not built. A follower would handle 2.3 copies, and the majority would gain nothing |

The first version trusted the follower that acknowledged first. A test with a slow uplink showed that its short acknowledgements stay first,
while its receiver is late in every cycle. The leader now also times the relayed copy, and suspends relaying after a late one.
If the relay dies, its receiver gets that one entry after a timeout, of 100 ms plus 32 airtimes.

## The standby

The election timeouts grow with the IDs, so the successor is known. The second follower covers a double failure, and a first one with a shorter log.
A third that wins restores the picture when it takes over, which was not timed. Every root still needs the memory for a merge.

## What failed

| attempt | result |
|---|---|
| Close the gaps of ended tracks in the parallel jobs (commit 5b763c6e) | Nothing at 100,000 tracks, and 1.6 ms slower at 300,000. The tracks that cross the bounds of the jobs move serially, and their number grows with the square of the list. Undone |
| Send for 3 ms instead of 1 between the leader's other work | 2 ms of 36 for 940 kB, which is within the noise. Not kept |

## Result

On about 25 machines, single runs, with other changes between the two commits. From the fused picture to the commit, in ms:

| | limit | b0aae58e: median, last replica | f71eecc5 |
|---|---|---|---|
| `scale` | 13 | 46, 50 | 20, 27 |
| `capacity` | 30 | 123, 168 | 62, 76 |

## What stands in the way

The steps of a commit on one quiet host, under the real scenarios, before the last two changes of the decoder:

| step, ms | `reference` | `scale` |
|---|---|---|
| complete the picture, and pass it to the codec | 0.4 | 0.6 |
| encode | 1.0 | 3.3 |
| serialize and fragment all copies, before the first frame leaves | 0.6 | 1.9 |
| two copies on the link | 1.1 | 5.5 |
| the second follower's sync | 0.6 | 1.0 |
| two hops | 4.2 | 4.5 |
| **commit; limit** | **7.9; 6** | **16.8; 13** |
| publish, with a serial scan of the tracks for their origins | 0.4 | 1.5 |

- The last two followers have their copies one airtime later, and must still decode. On one host the clients of the other three then
  have all cores, and decoding `scale` takes 16 ms instead of 4.
- The preparation of the copies takes 6 ms for 940 kB. Queueing each copy only when the link needs it would hide over a third of that. Not built.
- Sending cannot overlap encoding, because the edit of the track IDs, the length and the MAC precede the blocks. No block is complete before the
  close, because a block holds consecutive IDs from all regions.
- Until about cycle 17 of `reference`, many decodings take 8 or 13 ms instead of 2.7. A root's resident size grows to 550 MB in those cycles, of which the
  launcher has touched 120. The steps match the first access of one huge page in that virtual machine, which was not traced directly.
