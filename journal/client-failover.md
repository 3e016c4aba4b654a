# Client failover

## The problem

A killed replica closes its connections, but a paused or cut-off one leaves them open and silent.
Pictures come once a second, so a client that hears only its own replica cannot tell silence from a
late cycle for several hundred milliseconds. Every such delay lands in the tail of track age.

## Options

| option | cost of a silent replica | cost in steady state | |
|---|---|---|---|
| a read timeout on the stream | the timeout: at least the 1 s period plus the worst normal lateness | none | calculated |
| heartbeats on the stream | a few heartbeat periods. Misses a replica that answers but is cut off from the majority | wake-ups at the heartbeat rate for each client | calculated |
| a second full stream | nothing | twice the bytes and decoding: 327 kB and 20 ms more for each client and cycle at 100,000 tracks | calculated |
| **announcements from all replicas, pictures from one** | 50 to 53 ms | one frame of about 15 bytes from each replica, twice a second | built |

The last option also answers "has any reachable replica had a global picture in the last 2 s?", which
the rule for partial pictures needs. The new replica sends a delta against the client's last picture
(`base=N`), because global pictures are identical everywhere and each replica keeps its last three.

Measured with `trackmesh watch` on `small` with real processes, pausing a follower four times, on a
shared host. The age of the picture in the cycle of the pause, in ms:

| client of the paused follower | client of the other follower |
|---|---|
| 226 | 176 |
| 261 | 211 |
| 310 | 259 |
| 281 | 229 |

No cycle was skipped. Followers normally announce 2 to 3 ms after the leader, so the tolerance of 50 ms
caused no needless change of node in those 150 pictures. Since a busy host will cause some, and each
moves a client towards the leader, a client returns to its preferred replica after 5 punctual cycles.

## What went wrong

- The count of punctual cycles survived a pause, so a client returned to a replica on its first
  picture after it. A gap in the announced cycles now resets the count.
- Cycles must increase, so one partial picture from a clock an hour ahead would block global pictures
  for an hour. The client refuses a partial picture that is too far ahead of the last global one plus
  the elapsed time. The first limit, 2 cycles, would have refused every partial picture after a global
  one that came 2.5 s late. It is now 4.
- With 200 clients fetching a keyframe of 100,000 tracks at once on a busy host, one got no picture. I
  suspected that a client abandons a stream that is silent for 500 ms, even its only one, and so restarts
  the wait. A test on virtual time confirmed that fault, and a client now leaves a node only for another
  and doubles the timeout each time. But the benchmark still failed. A trace showed that the first
  announcement of a global picture made each client reconnect with `scope=global`, which discarded the
  keyframe on its way. That now waits until the picture has arrived. The benchmark also published
  nothing more until every client had that picture, which no network does; it now publishes each second
  and counts skipped pictures.

## The rules

| event | what the client does |
|---|---|
| the connection breaks | changes node at once |
| another node announces a global picture, and this one does not within 50 ms | fetches that same cycle there, as a delta. If each node was late in turn, it waits for the current one |
| the node announces a picture and sends nothing for 500 ms | changes node, if there is another. The time doubles with each failure in a row |
| no node has had a global picture for 2 s, or every reachable node has had a partial one of two cycles later for 200 ms | accepts partial pictures |
| another node announces another epoch | keeps its own until that has had no picture for 2 s |
| it accepts partial pictures, and another node announces no live one | asks that node once a second for a picture without tracks, since a radar fetches only on demand |
| an earlier node of the list is on time for 5 cycles | returns to it, so that clients stay spread |
| the application is 4 pictures behind | drops the oldest, and moves its ends and origins to the next |
