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

RESULTS
