# The identity of a history

Raft assumes that a term and an index name one entry. A restore, a rollback of all disks, `root recover` and a second `root init` all break that. Each passes through a recovery round, so the round is where an identity must come from.

| Option | Detects | Cost | Result |
|---|---|---|---|
| A tier ID from `root init` | Another tier only | A new entry kind | Rejected: forks share it |
| An epoch at each `restore` | Some restores | None | Rejected: a rollback runs no command, and two counters collide |
| A hash chain | Everything | A disk read on the leader before each join; released checkpoints have no hash | Rejected |
| A random term for each recovery | Everything, but for about 1 in 2²⁸ | 4 more bytes for each term | Chosen: checkpoints already list term starts, so no file changes its layout |

A checkpoint keeps the last 64 term starts, and 256 earlier ones, two for each recovery: at least 128 recoveries in about 3 kB. With the last 64 alone, a day of elections would have made every backup unprovable. A status carries the starts from the latest that its receiver shares, which is normally one.

Released archives have consecutive terms, and every tier began with term 2 at index 1. If the latest common term is such a one, the replica with the longer log reads the cycle at the other's last index. If it has deleted or lost that entry, its followers compare. If all have, the terms decide alone.

## Which side continues

Until commit 4375386 the replicas inferred it, from the lengths and last cycles of their logs, the origin of their disks, their `replicas`, and what each remembered of the other (`forks.rs` of that commit). No single criterion works:

- The higher generation fails after a restore from before a `recover`.
- The majority fails if the abandoned backup is restored on two of three.
- The later cycle fails for a former only member that leads beside the running tier, and for clocks that were ahead.

Nor does any combination, because three pairs of runs give every process the same input. R is the side that `root recover` created on station X, and M the side that it left out.

1. In run A, X recovers, is backed up and loses its disk. In run B, X then also rejoins M, and loses its disk again. In both, M restarts and X is restored. Retention can have deleted the return.
2. In run A, the operator forgets to update `replicas`. In run B, the operator regrets the recovery and restarts X to rejoin M.
3. In run A, `root recover` left 1 and 2 out, and added 3 and 4. In run B, `root replace` put 1 and 2 in the place of 3 and 4, and X's file was never updated.

Rounds of fixes (`bugs/`) ended with 13 open cases, two of which made saved cycles unreadable, and a table of seven outcomes in the manual. The first table on this page had rejected epochs because a rollback runs no command. That was the wrong conclusion: random terms detect a rollback, and only the choice between histories needs the operator.

## Epochs that the operator pins

| Question | Options | Choice and reason |
|---|---|---|
| Who chooses | The highest epoch wins; each station pins one | The pin. In a model, the image of a discarded recovery stops the chosen tier in 5 steps if the highest wins |
| Where the pin is | The data disk; a key of the configuration; a file beside it | The file. A lost or old data disk must need no operator, and `fleet` or a template rewrites the configuration |
| The first epoch | Random, from `root init`; the constant 0 | 0. Each station runs `init` alone, so a random ID would need a further step. Random terms still tell two tiers apart |
| A change of the pin | Swap the storage of a running replica; `exec` the process | `exec`. The old `set_aside` had to reset 9 fields and wait for two kinds of jobs. Now no state can cross epochs |
| Inherited history | Relabel the directory; refill from peers; hard links | Links. Relabelling changes the parent, and a refill doubles each disk. A resize after 900 cycles sends under a third of one archive's bytes, live traffic included |
| The number of members | Grow within an epoch; a new epoch | A new epoch. With growth, one rollback of the former only member forks the epoch (`weaker_rules_fork_an_epoch`) |
| The start of an epoch | All members; any majority; any majority for the founding process only | The last. A dead station must not block it. If the log alone gave that right, an image of the founder and a member that never joined would fork the epoch (same test) |
| Ending a side | `join` on a majority of it; an entry in its log | The entry: one command, and it also makes a resize lose nothing |
| A member in another epoch, during a restart of all | Always wait; always count it as a lost disk; count it if the log lists its epoch as superseded | The last. Waiting lets a machine image stop the tier. Counting always lets the replicas that a recovery left out resume beside it |
| An old `replicas` | Wait if half of it is absent; ignore it; wait only for stations that the log has never had | The last. The first kept a member out after two replacements. The second lets two replaced stations and one empty disk revive an old history |
| Radars between two epochs | An epoch in each gateway route; no link between their nodes | No link. With routes alone, relays retarget reports, and heads fuse the labels of both |

`recovery/epoch_model.rs` runs the real `Survey` on four stations, with recoveries, replacements, joins, a lost disk, and images of a disk or a machine. With two epochs, three entries, one disk fault and two joins, its 9.6 million states have no fork, no lost entry and no tier that an image stops (140 s; the default has one entry fewer). Commits are atomic there; `model.rs` checks their messages.

Wrong guesses:

- "No image stops a tier" was false as first written. A member that has joined but has no log yet counts as a lost disk, so an image on a second one leaves no majority. That is the fault budget, and the property now excludes it.
- The former members first included the default membership of an empty log, which is only the configuration. A station that had never been a member then counted as replaced.
- A recovery that copied the best log from a read-only disk left the history on that disk, in the old epoch. It now waits for the refill.
- The last commit marks are not synced. After a loss of power, a station that has left an epoch cannot tell whether its last pictures were saved, so it states that instead of answering 404.
- Dropping a radar's labels at its change of epoch did not stop them from leaking. Its next request went through the retired root, which was by then a partition root, consumed it, and returned the old labels. Packets for the sink now use only next hops of the own epoch, and the change also drops queued messages and reports.

## What failed

- The first comparison looked at recoveries only. The seeded operations showed that a forced recovery can commit the entries of a deposed leader, so two logs differ before the recovery. It now compares terms.
- A replica first became a new incarnation when it quarantined its archive. That ended the vote that it had promised, and a leader with two such followers never committed.
- Statuses first went to the configured replicas only while there was no leader. Two sides of two `recover` runs then never met.
- Two replicas with different members competed for the same promises, for 3 s. A replica without a leader now also greets the members that its peers name.

## IDs of two saving epochs

A parent and its recovered child counted in one range. After a common loss of power they were only about 25,000 apart.

| option | verdict |
|---|---|
| Alternate blocks of IDs among 16 lanes | Every history would skip, and a cold start of 300,000 targets would outrun the time-based bound by 48 cycles |
| Move apart once the epochs meet | They can save for days before that |
| Each new epoch moves 1 to 64 ranges of 10¹⁴ ahead | Built first. Two children shared a range once in 64 cases, but IDs passed 2⁵³ after 2 to 4 epochs, and the console showed odd IDs as their neighbours |
| Wrap around below 2⁵³ | Merges and history queries need IDs that count up |
| Each new epoch moves one range ahead, up to the last below 2⁵³ | A parent never meets a child in 89 epochs. Two children share a range, and collide after 100,000 IDs for each second between their starts |
| A random offset of up to a tenth of the range | Two children almost never collide, but a later restore is no longer certain to count above a lost one. Rejected on paper |
| Also one range for each former member below the epoch's members | Children that save at once have disjoint members, and so different ranges. But the steps of two paths can have one sum: station 1 recovers twice, and station 2 once |
| Also an offset within the range, from the lowest member | Built, as the commit "Offset the track IDs of an epoch by its lowest member". Cousins start 2 × 10¹² apart. But the lower one reaches the other's IDs after 254 days, and skips into them with a chance of 1 in 1,000 at 100 new IDs a second. A certain guarantee for successive epochs would have become a probable one |
| **Range = 5 × generation + rank of the lowest member + 1** | Chosen. The range does not depend on the path. Two epochs with different lowest members differ modulo 5. With the same one, that station has left the first, and its pin raises the generation of the second |

The choice costs ranges: 17 epochs instead of up to 89, and 16 digits from the third. A tier that has had over five stations uses their number in place of 5, and two branches can then disagree about it.

No scheme is exact for every case. A skip by time needs 10¹⁴ IDs for 31 years, so 2⁵³ holds 90 such ranges, and epochs that never hear each other must choose among them from what they know. One range for each of the 65,536 node IDs needs 63 bits, which the console and spreadsheets round.
