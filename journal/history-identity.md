# The identity of a history

Raft assumes that a term and an index name one entry. A restore, a rollback of all disks, `root recover` and a second `root init` all break that. Each passes through a recovery round, so the round is where an identity must come from.

| Option | Detects | Cost | Result |
|---|---|---|---|
| A tier ID from `root init` | Another tier only | A new entry kind | Rejected: forks share it |
| An epoch at each `restore` | Some restores | None | Rejected: a rollback runs no command, and two counters collide |
| A hash chain | Everything | A disk read on the leader before each join; released checkpoints have no hash | Rejected |
| A random term for each recovery | Everything, but for about 1 in 2²⁹ | 4 more bytes for each term | Chosen: checkpoints already list term starts, so no file changes its layout |

A checkpoint keeps the last 64 term starts, and 256 earlier ones, two for each recovery: at least 128 recoveries in about 3 kB. With the last 64 alone, a day of elections would have made every backup unprovable. A status carries the starts from the latest that its receiver shares, which is normally one.

Released archives have consecutive terms, and every tier began with term 2 at index 1. If the latest common term is such a one, the replica with the longer log reads the cycle at the other's last index. If it has deleted or lost that entry, the terms decide alone.

## Which side continues

No single criterion works:

- The higher epoch fails after a restore from before a `recover`.
- The majority fails if the abandoned backup is restored on two of three.
- The later cycle fails for a former only member that leads beside the running tier.

So `forks.rs` asks in turn: did a minority resume without an operator, does a current `root recover` override the other side, and which side has a leader. Without a leader it weighs which side resumed, which votes and which saved last ([why](bug-stale-fork-stops-majority.md)). A recovery also needs a majority of the members on the winning side. Otherwise an operator decides.

Two stopped sides that both resumed have no order but their cycles. If the abandoned one ran on clocks that were ahead, it looks later. As a minority it then cannot win, but it blocks a restart of all until its archive is moved away. Letting the majority decide would cure that, and would let the abandoned side win on two of three. `an_abandoned_backup_with_future_cycles_does_not_block_a_restart_of_all` is the expected failure.

## What failed

- The first comparison looked at recoveries only. The seeded operations showed that a forced recovery can commit the entries of a deposed leader, so two logs differ before the recovery. It now compares terms.
- A replica first became a new incarnation when it set its archive aside. That ended the vote that it had promised, and a leader with two such followers never committed.
- Statuses first went to the configured replicas only while there was no leader. Two sides of two `recover` runs then never met.
- Two replicas with different members competed for the same promises, for 3 s. A replica without a leader now also greets the members that its peers name.
