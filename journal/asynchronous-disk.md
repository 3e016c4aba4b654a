# The disk beside the event loop

## Problem

Every sync ran on the event loop. A slow disk stopped its replica's radio, heartbeats and clients,
so even a follower's disk delayed the picture. With the new `slow_disk` fault, `slow-disks` had a
simulated p99 of 1,195 ms, and 1.5% of the tracks missed their cycle.

## Options

| option | verdict |
|---|---|
| The Raft library's asynchronous mode | Read, not built. It holds every message of a follower until the sync, applies only what the own disk has, and needs a synced log to lead. A slow follower's clients would be seconds late. |
| Commit in memory, and count a second majority for "saved" | Not built. Changes of membership would be committed but not applied, and the library then refuses to campaign. |
| **Tell the library that all is persisted, and hold only what counts towards a commit** | Built. An incarnation ends with its process, so memory is its stable storage, and a held acknowledgement is only a late message. |

Three things followed from it:

- **Flow control.** The library sends eight appends ahead of the acknowledgements, and one while it
  probes. A follower that holds an acknowledgement at a tick sends a receipt, which opens that window
  and counts towards nothing.
- **Terms.** If votes waited for a sync, a majority of 450 ms disks would outlast each election
  timeout. If they never did, a recovery could reuse a term that only a lost disk knew. So a replica
  votes at most one term ahead of its disk, and a recovery skips one. The exhaustive model covers that
  (835,698 states). It does not cover a commit without the leader's disk; the seeded tests do.
- **Checkpoints** take four syncs. The replicas write them in turn, so that five equally slow disks
  never lose their majority to one.

Pictures are encoded and decoded on a second thread, because they must not wait behind a sync.

## What the tests found

The seeded tests of the root tier now draw sync delays of 2 ms to 3 s, and cut the power between
two syncs of one job.

| finding | seeds | fix |
|---|---|---|
| A restarted replica acknowledged entries that it had found but never synced. After SIGKILL they can be in the page cache alone. The blocking code had this fault too, for the length of one sync. | 2 of 153 | The first job of each start syncs the log |
| A late history chunk sealed a log that had been recovered from the history, and every later write failed. Also older than this change. | 2 of 3,800 | Chunks that reach into the log are ignored |
| No progress for 10 s after all faults had healed. I suspected the receipts. The cause was the model: a job kept the delay that it began with for all its syncs. | 2 of 753 | Only the running sync keeps its delay |

## Results

Separate channels throughout. Simulated, `slow-disks` went from a p99 of 1,195 ms to 126 ms, and
`reference` has 131 ms. 6,000 seeds of the root tier's tests pass.

Real processes on a quiet 32-core machine, 32 cycles of `reference`, alternating on three seeds. The
leader's syncs take 900 ms longer for 9 s, and then those of two followers 3 s longer for 9 s. Other work
lies between the two commits.

| p99, ms | seed 701 | 702 | 703 |
|---|---|---|---|
| slow disks, before | 1,129 | 1,178 | 2,449 |
| slow disks, after | 177 | 433 | 170 |
| no fault, after | 153 | 163 | 191 |

In the round with 433 ms the machine's processors waited 36 s for the host's, against 1 to 5 s in the others.

At 300,000 tracks, on a loaded machine, five times each:

| ms | one thread | four threads |
|---|---|---|
| encode an entry | 95 to 143 | 48 to 64 |
| decode it | 62 to 177 | 24 to 51 |

In 24 simulated cycles of `capacity`, with the leader killed and restarted on an empty disk, the longest
step of a root outside its jobs took 41 ms of CPU. That leaves out the sockets and the client API.

## The rules

No disk operation runs on a node's event loop. A root has three more threads:

| Thread | Work |
|---|---|
| `disk` | Syncs, checkpoints, retention, the check and the refill of the history. Entries go first, and one sync covers all that arrived during the last. On a radar: the cycle offset. |
| `codec` | Encodes and decodes entries and checkpoints. From 10,000 tracks on it encodes on all cores, and a follower decodes into a copy of the last picture that it has made while idle, from 40,000 on all cores. Between two pictures it evaluates the [alarms](../docs/marks.md#alarms). |
| `merge` | The root merge, and on a follower the [standby](../docs/root-tier.md#failover). |

An incarnation never outlives its process, so its memory is what Raft calls stable storage. Only two things wait for a sync: a follower's acknowledgement, and the leader's own share of the majority. So:

- Any majority of fast disks saves a cycle, with or without the leader's.
- A replica with a slow disk serves each picture as soon as the others have saved it, and tells the leader with a **receipt** to go on sending. Its archive lags, so it reports `history_complete` as false, and reads of the newest saved cycles may have to go to another replica.
- On a backbone each replica tells the followers of its syncs, so they learn of a commit as early as the leader. They count only entries that the leader has synced too, and otherwise wait for its announcement.
- An election waits for no sync. A replica may vote one term ahead of its disk, and a recovery skips that term.
- The replicas write their checkpoints in turn, 12 entries apart, in two steps of up to three syncs. Entries go in between.

With a majority of slow disks, each picture takes as long as the majority's sync. A disk is **stalled** if its last write took over 1.6 s, or its present one has waited 1 s. A picture that needs such a disk would be too old to serve. So one second later the replicas stop offering the global scope, and the network serves partial pictures. A stalled replica measures its disk with empty writes, and counts again as soon as one is fast. If only those are fast, it tries every 8 to 32 s.

A restarted replica normally gets its vote from a majority of the present voters. If that majority needs a slow disk, all members are reachable, and a majority of them has faster disks, the leader steps down and they [compare logs](../docs/root-tier.md#incarnations) instead. Otherwise a change of voters that needs a slow disk shares the sync of the next picture.

A message of over 3 MiB travels in chunks, two at a time, up to 384 MiB. That is a checkpoint of about 10 million tracks.
