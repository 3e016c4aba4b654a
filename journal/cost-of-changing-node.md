# The last clients of a large picture

## Problem

On 26 machines, a client of `scale` had its picture 40 ms after its replica had saved it, but 1 in 100 needed 177 ms, and the
slowest 694. On one host these times were 80, 217 and 261.

## Causes

| cause | evidence |
|---|---|
| A change of node computes the checksum of the base twice, at 36 ms each for 100,000 tracks. The server did so on the threads that send to all other clients | 213 changes in 31 cycles. Most were returns to the preferred replica, which began as soon as the client had its picture, while that replica was still sending |
| An application that still holds a picture makes the client decode into a new list, on one thread | 12 to 14 ms against 2.8 in place on 8 cores. The recorder holds the picture of one client of each host, and so does any display |
| A follower that is 50 ms late loses its clients to the leader | During the start, 197 of the 200 clients went there. They were spread again only in cycle 21 |
| The machines stall | On the worst one, the radars reported up to 313 ms late too |

## Changes

Real pictures of `scale`, on 8 cores. The gains were measured in that benchmark alone, and not in a whole run.

| change | gain |
|---|---|
| The checksum passes through a small buffer, and loads the source lists ahead. Its value is unchanged | 36 to 18 ms, on each side |
| The server computes it on a blocking thread | No other client waits for it |
| A client returns to its preferred node 200 ms after a picture | No return falls into the fan-out |
| A base that is still held is copied at the stream's next heartbeat | About 9 ms for such a client, for 3.5 ms of idle time |
| The decoder inlines two small loops | 8.3 to 7.6 ms, which is within the noise of that host |
| One worker of the recorder computes the digest of a new cycle, and the recorder has the priority of its clients | It no longer preempts those that still decode |

## Not built

- **A cheaper checksum.** It is a documented parameter, and a node of c7adeaa refuses an unknown one.
- **Sending a picture before it is saved,** with a later frame that confirms it. It would overlap the transfer with the replication, but
  hands unsaved bytes to programs that read the stream themselves.
- **A faster decoder.** Of its 76 ns a track, about 30% wait for memory while the list of 104-byte tracks is compacted, and 25% go to Rice codes.

## What remains

A replica sends 300 kB to each of its 40 clients, which takes 10 ms at 10 Gbit/s, and a client then decodes for 3 to 8 ms.
The limit of 2 ms in [where-the-time-goes.md](where-the-time-goes.md) counts no transfer.
