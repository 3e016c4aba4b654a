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

No single criterion works:

- The higher epoch fails after a restore from before a `recover`.
- The majority fails if the abandoned backup is restored on two of three.
- The later cycle fails for a former only member that leads beside the running tier.

So `forks.rs` asks in turn: did a minority resume without an operator, does a current `root recover` override the other side, and which side has a leader. Without a leader it weighs which side resumed, which votes and which saved last ([why](bugs/stale-fork-stops-majority.md)). A recovery also needs a majority of the members on the winning side. Otherwise an operator decides.

### A side that `root recover` created

R is the recovered side, on station X. M is the side that it left out, which lists X as a member, has saved later cycles and has not recovered since. Three rounds of fixes ranked R and M by their own properties: length, last cycle, origin of the disk. None can work, because a discarded R and a current R are the same bytes. They differ in what X did afterwards. **A station holds one history at a time, and the one that it held last is the operator's choice.** So each replica remembers the newest cycle of its history that each member has reported, and X reports the cycle on which it started. M also [reads the last return of X from its log](bugs/fork-rules-stop-a-healthy-tier.md), which only keeps R from winning. So does the remembered cycle, [unless the recovery ran on a voter](bugs/current-recovery-is-set-aside.md).

| Case | What the replicas know | Result | Test |
|---|---|---|---|
| X rejoined M, then returns with a backup or an image of R | M saw X after R's last cycle | M, without a stop | `a_recovery_is_discarded_once`, `a_long_backup_of_a_discarded` |
| R leads, has continued since its start, and no return was seen | R is in use | R | `only_one_side_of_a_forced_recovery` |
| X restarts on its disk, configured for R | Disk and configuration agree | R | `a_restarted_recovered_tier` |
| X is restored and configured for R; M ran on | M saw X leave, and not return | R | `a_restored_recovery_precedes` |
| The same, but M restarted | Proof 1 | Operator | `an_operator_decides_on_a_recovery` |
| X restarts on its disk, configured for M | Proof 2 | Operator | The same, and `with_its_old_configuration` |
| X is restored and configured for M; no return was seen | Proof 1 or 2 | Operator if R is longer, else M, and [X keeps its archive](bugs/restored-recovery-is-set-aside.md) | The same, and `a_backup_of_a_discarded_forced_recovery` |
| X is no member of M | A test on a spare | M | `a_spare_with_a_tested_backup` |
| X has an empty or older disk, configured for R; only M is reachable | Proof 3 | X waits | `does_not_follow_the_leader_of`, `with_an_empty_disk_names` |
| The same, and R's other members start | They are ahead of X, and list it | R | `does_not_join_the_abandoned`, `resumes_beside_the_abandoned_leader` |

1. In run A, X recovers, is backed up and loses its disk. In run B, X is then also emptied, rejoins M, and loses its disk again. In both, M restarts and X is restored. M's log shows the return in run B, unless retention has deleted it. So a return that is not found proves nothing.
2. In run A, the operator forgets step 4 of the procedure. In run B, the operator regrets the recovery and restarts X to rejoin M. Every input of every process is the same.
3. In run A, `root recover` left 1 and 2 out, and added 3 and 4. In run B, the tier began as 0, 3 and 4, `root replace` put 1 and 2 in their place, and X's file was never updated. X hears a leader of 0, 1 and 2 in both. Waiting costs one replica in run B; following loses R in run A. X [cannot tell with its own disk either](bugs/old-replicas-keep-member-out.md).

In cases 1 and 2 both sides stop, set nothing aside and name neither as abandoned. The exception is a shorter backup under M's configuration: every file and the operator's last action then point to M, and one restored backup must not block a restart of all.

### Two stopped sides that both resumed

They have no order but their cycles, and the abandoned one looks later if its clocks were ahead. If it is only in restored backups, while all members are present and a majority has the other side on disks that were not restored, the majority continues: otherwise more than a minority would have lost the current history (`an_abandoned_backup_with_future_cycles`). A disk image has no such mark. One image with future cycles equals abandoned images on two of three, so the replicas wait, and the message of the majority says how to keep its side.

## What failed

- The first comparison looked at recoveries only. The seeded operations showed that a forced recovery can commit the entries of a deposed leader, so two logs differ before the recovery. It now compares terms.
- A replica first became a new incarnation when it set its archive aside. That ended the vote that it had promised, and a leader with two such followers never committed.
- Statuses first went to the configured replicas only while there was no leader. Two sides of two `recover` runs then never met.
- Two replicas with different members competed for the same promises, for 3 s. A replica without a leader now also greets the members that its peers name.
