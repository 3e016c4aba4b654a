# Serving pictures

## Ends across skipped cycles

A client with `after=N` must learn every end since N. A node that sees cycle 10 and then 13 could not
tell whether it had missed two pictures or none was saved. Inferring it from vanished tracks and the ID
counter finds missed ends but not missed origins, so each picture now names its `previous_cycle`. The
server keeps ten minutes of ends and origins in memory, and a replica reads any gap from its archive.

The first version gave a reset for the first ten minutes of every scope, because a scope's first
picture has no previous cycle. Two tests caught it. I first blamed their fixture and changed that,
which made them pass; the fixture had been right.

### Across another scope

A client that had a global picture, skipped a few partial ones and got the next global one received a
reset. There were four causes:

| cause | now |
|---|---|
| A picture of another scope cleared the change log. A replica hid that by reading its archive. | The log is keyed by cycle and scope, and is walked back through `previous_cycle`. |
| A radar learned ends only from whole pictures, of which its sink keeps eight. | A request names the oldest `after` of the radar's clients. The reply has one delta to the newest picture, and the changes since. |
| The server gave a reset for any `after` before its last change of scope. | Only for a cycle that it served in another scope, and `after_scope` removes that doubt. |
| A stream related the changes to a partial picture that the Rust client had refused. | The client opens a new stream. |

Keeping the log across scopes would have fixed an absence of under eight cycles only. Pulling all changes since
the radar's last picture was also rejected: it spends airtime on up to ten minutes of ends that no client may want,
and does not help a client that comes from another node. The pull on demand replaced the queue of skipped
pictures and the special request after a late keyframe.

A sink answers a radar from memory, so after a restart the radar's client got a reset. The sink now asks
its driver for the archived changes, which the API's threads read. The picture does not wait for that: its
reply says that the changes are not included, and the radar asks again.

### Without `after_scope`

A client that took partial picture N from one node and asked another for `after=N` missed its reset. The
second node cannot know: the request equals that of a client that had global N.

| option | why not |
|---|---|
| always reset | every long poll would be a reset |
| reset whenever a radar is silent | the same, in a fleet with one dead radar |
| a cookie | it does not cross hosts |
| **reset, with every end, if this node has not served that address and format since N and a partition may have existed** | built. It costs a needless reset on a change of replica while a radar is silent, and two clients with one address and format can still hide each other |

## The critical path

The floor for a client is one decode plus the copy over its socket. Measured with
the former `fanout` example on synthetic pictures,
on a shared 32-core host at a load of 30 to 100, so only the differences mean much:

| tracks | delta | encode | decode | JSON | JSON encode |
|---|---|---|---|---|---|
| 20,000 | 66 kB | 2.6 to 3.9 ms | 3.0 to 3.8 ms | 5.3 MB | 16 to 18 ms |
| 100,000 | 327 kB | 13 ms | 19 to 22 ms | 26 MB | 73 to 96 ms |

Encoding for each client would take 2.6 s of CPU a cycle for 200 clients at 100,000 tracks, so clients in
step share one encoding. That still put one encode on the path, although the replica's log already
holds the same bytes. The server now streams those. Median time from publishing to decoded, with
5 clients, in three alternating pairs of runs:

| tracks | encoded by the server | taken from the log |
|---|---|---|
| 20,000 | 8.7, 15.3, 15.6 ms | 8.6, 10.2, 8.2 ms |
| 100,000 | 59, 56, 53 ms | 41, 28, 27 ms |

The two binaries were built half an hour apart and may differ in the codec too. The gain that is
certain is the encode column above. What remains is mostly the client's decode.

With 200 clients in one process at 100,000 tracks, decoding into a new list took 3.7 to 7 s of CPU a
cycle. Clients now decode in place, in 1.9 s (`merge-thread.md`).

JSON is not on that path. It goes through serde at about 300 MB/s, once for all clients that ask the
same, and on at most four threads, so that it cannot delay the streams. `many-clients.md` replaced that.

## Slow and idle

A stream produces its next frame only when the socket has taken the last. Megabytes of kernel buffer
would turn a slow client into a late one, so `TCP_NOTSENT_LOWAT` limits unsent data to 128 KiB.

The server of a radar without clients has one thread and no timer: it made one context switch in the
first 20 s of a run.

## Absent, or not here yet

The independent check found that a cut-off replica answered 404 for a cycle that others had saved, and
truncated a history without saying so. Its own history was complete, which is all that it had tested.
A request beyond the replica's newest cycle now confirms that cycle with the leader, as a plain read does.
