# When a root may trust its users

## Problem

A root took its users for current unless it had seen a newer global picture. A slow link carries no such picture, and a root with a full disk fetches
one only for a client. Both admitted revoked users for as long as that lasted, although they reached the majority.

## Options

| option | verdict |
|---|---|
| The age of the newest saved picture | Cannot tell a lagging root from a cut-off one, which must serve its partial picture |
| The leader's commit index from heartbeats | A second mechanism beside confirmed reads, and it misses a root that reaches the others only through the mesh |
| A confirmed read for each request | A round trip to the leader for every poll |
| A confirmed read, valid for 1 s | Chosen. It is within the promise of one cycle for a new token |

## Decision

`user_lease.rs` confirms the newest picture as `/v1/picture` does, and requires the users of that cycle. A partial answer is no proof of a partition,
because a node also serves its own picture while the global one is late. So it counts only with a partial scope and no leader, or on the leader itself.
It also counts with a leader that states that it cannot save, if the root has its last cycle ([the bug](bugs/idle-leader-locks-out-users.md)).
It does not count while the root hears another epoch save, or one with a later cycle.
Changes do not depend on the lease: the leader authorizes each again.

## Cost

A follower whose global picture is over 5 s late answers users with 503, where it served its own picture. During a failover, a request for the archive
waits for the new leader, and a full status for up to 1 s, after which it is brief.
