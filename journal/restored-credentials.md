# Revocations across a restore

## Problem

A restore or a recovery continues from an older state. Revoked users worked again, and two edits could spread the older fleet state to every radar.

## Users

Only roots hold them, so no copy may survive. The leader marks them as suspended in the first picture of a recovered epoch, and `user confirm` removes the
mark. A replica also suspends them while its log is a restored one, and before that first picture.

`resize` loses nothing and must not suspend, so the leader needs to know how its epoch began.

| where that fact is | verdict |
|---|---|
| A file on the station | The other members lack it |
| "The parent was retired" | A backup of a retired epoch lacks the revocations of its successor |
| A field of the branch entry | Changes the archive format and the replica messages |
| 16 bits of the random epoch ID | Chosen. 48 stay random. One `resize` in 65,536 suspends the users needlessly |

## Radars

Every node holds the fleet state, so the aim is that a copy always survives and always reaches the leader.

- `units revoke` succeeds only once another radar has it.
- States rank by revocations and key generation before the revision. So restored roots take the state of the fleet, and no radar returns to an old key.
- If neither state continues the other, one must still win, or neighbours would never share a key. Refusing the other was rejected for that reason.
  A node stores the losing state, enforces its revocations, and sends it to the roots until a revision has its changes. They verify its signature.
- Settings merge by key, with removals and cycles. Removals share the limit of 8 KiB, and `settings_horizon` states which are forgotten.

Radars are not suspended as users are. All of them hold the backup's group key, so the roots could only cut off the whole fleet, and a recovered tier
would save empty pictures. What remains: until restored roots hear a node with the revocation, they admit the revoked radar.
