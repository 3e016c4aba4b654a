# Cursors

## The problem

One number was the time of a picture, its order and its name. That gave 14 known issues:

- A node without the replicas' time served the cycles of its own clock. If that was an hour ahead, its clients then refused global pictures for an hour.
- `after=N` named no scope, so the server inferred one from the client's address. Three tests showed a missing reset.
- Radars stored the cycle offset, to continue their clients' cycles after a restart. A restored replica then had to trust those files, and took the offset of a foreign radar.

[The earlier rules](unconfirmed-time.md) tried to give all clients of a node one numbering. No such numbering exists, because the node does not know what its clients have had.

## The design

Only the client knows its last picture, so it states it. A cursor holds the epoch, the scope, the picture's cycle in that scope, and the cycle that the client saw. The last two differ only for a partial picture with an unconfirmed time, which each client gets as its last cycle plus one. That count rises by at most one a second, so it stays behind the global cycles.

| Change | What it gains by itself |
|---|---|
| Cursors | Exact resets. `scopes.rs` and the use of the peer address are gone. |
| Numbering for each client | No wrong clock blocks a client. The client library needs no test of plausibility, and a lone replica with a wrong clock serves its clients. |
| `time_confirmed` | Five cases that no rule can decide now state their doubt. |
| The epoch in the cursor | Two tests for tracks that vanish without an end are gone, in the node and in the client. Neither worked for an area. |
| No stored offset on radars | No foreign offset spreads. The conversion of pictures to a node's own cycles is gone. |
| Ages from `time` where the offset has grown in a lost history | A restore after a clock error of an hour keeps 20 of 20 IDs. |

## Options

| Question | Option | Result |
|---|---|---|
| `after` without a cursor | Always reset | Right in every case, but `reset` would mean nothing to every existing client, also in a healthy network. |
| | **Reset unless every radar and replica was heard** | Chosen. Each such reset lists every end, so it loses nothing. One watermark in the change log replaces a flag in each entry. It misses a radar's own picture while the roots hear that radar, if the client then changes nodes. |
| `after` on an unconfirmed node | Wait for the next picture, and list only its ends | The first version. A client that polled every 2 s lost ends. |
| | **Remember which pictures had each number** | Chosen. Two clients can share a number, so the answer lists the ends since the older picture, and is a reset. |
| The first cycle of a new client on an unconfirmed node | The node's clock | That is the bug. |
| | **The age of the partition** | Chosen. It also increases for a client that polls without a cursor. |
| A new epoch with lower cycles | Renumber global pictures | An epoch and a cycle would no longer name one picture. |
| | Let the cycles fall, with a reset | Breaks the first promise. |
| | **409, which names `--min-cycle`** | Chosen. The console, which keeps only one picture, drops its cursor. |
| A partial picture of a confirmed time | Renumber it too | It would end `a_deposed_leader_does_not_hide`, but `cycle` minus `time` is promised for such pictures. Not built. |

## Wrong guesses

- **The radar's file could go entirely.** A partition and its track IDs are named by its first cycle, so a clock that restarts in 1970 would repeat them. The radar still stores a cycle for that purpose, which no client sees.
- **That cycle already prevented repeats.** It was rounded down to 5 s, and a clock may be 2 s behind it. With cursors, a repeated name shows as a client that waits, and `random_clocks` found one in seed 274 of 300. The stored cycle now covers the last name that the node has used.
- **Only a restore needs ages from `time`.** A rollback runs no command. The test is now whether this replica has seen the correction that raised the offset.

## Cost

- A picture carries about 50 more bytes to each client.
- A client with a bare `after` gets a reset with each picture in a partition, and while any radar or replica is silent.
- A renumbered GeoJSON answer shares no text with other clients, and the Rust client copies a renumbered picture.
- After a total restore, restarted radars no longer bring the offset. The operator gives `--min-cycle`.

## Still open

A node can repeat the name of a partition if its cycles fall below its stored one, which a neighbour's clock or rank can cause, and it becomes a partition root in exactly the same cycle again. A boot number in the name would close that.
