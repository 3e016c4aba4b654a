# Restarts without a trusted disk

## Problem

Raft trusts its disks. A voter that returns with an empty or old one can elect a stale leader and erase a saved cycle, and an old disk cannot be recognized from inside. A restarted replica must still count again within 3 cycles, and a power cut on all replicas must need no operator.

## Options

| option | verdict |
|---|---|
| Fixed Raft IDs, with a filter in front of the library that voids the messages of older incarnations | Not built. Every quorum needs a vector of incarnations that is itself agreed on, which is a second consensus protocol to get right. |
| **A new Raft ID at each start, exchanged by joint consensus** | Chosen. To Raft the old node has simply crashed, so its proof holds unchanged. Votes need not be stored at all. |
| The same, by removing and then adding a voter | Rejected on paper: a second restart between the two steps leaves 3 voters of 5, and a quorum of 2 is no majority of the stations. |

Learners are known only to the leader. They count towards nothing, so they need no log entry.

## Without a majority

All members compare logs. Two simpler rules failed on paper:

- *A promise that keeps the old vote.* A promise can be in transit while its sender wins an ordinary election with the help of a replica that then loses its disk. Two leaders commit. So a promise now ends the incarnation, and a proposal names the incarnations that may answer it.
- *A mark on the disk that lets the first start vote at once.* A copy of the disk from before the first start brings the mark back. The permission now lives only in the memory of the process that created the archive. After `root init`, the first start compares logs like any other, and so needs all stations.

A replica with a full disk promises without storing the term; a majority must store it. Otherwise one full disk would block a recovery that the promises require.

After `root recover`, the high bits of the term count up. A replica that was left out sees that and refuses to join with a non-empty log, since the library would keep its committed entries without comparing them.

## Evidence

The model (3 replicas, 2 terms, 2 restarts, logs of 4 entries, one disk that rolls back to any earlier state) has 1,682,828 states and no replaced entry. With plain Raft restarts, or with a comparison among a majority, it finds one within about 11,000 states. With 3 terms it has 33,343,432 states and none either; that test takes 3 minutes and runs only with `--ignored`.

The seeded test runs the real replica and archive through 120 overlapping faults a seed. To see whether it can fail, five defects were put in on purpose:

| defect | seeds of 150 that fail |
|---|---|
| a restart keeps its incarnation | 88 |
| a majority compares logs | 18 |
| an acknowledgement leaves before the sync | 10 |
| a checkpoint drops entries whose commit the follower missed | 0; a directed test now catches it |
| entries in transit are sent again | 0; a directed test now catches it |

Of seeds 2,500 to 7,500, three waited over 10 s for a leader on a radio. Enough replicas believed that they voted, but half of a joint membership had no majority, so the coordinator waited for an election that could not succeed. It now checks the membership itself. All 5,000 pass, and the three are in the suite.

A replica that caught up from a checkpoint first waited a whole cycle for its vote: the library leaves its progress in the probing state until the next entry. The test for "caught up" now looks only at the matched index, and a restart votes within 200 ms.

## The rules of incarnations and track IDs

Raft assumes that a disk remembers its votes and entries, and an old disk cannot be recognized from inside. So every start of a replica is a new Raft node, an **incarnation**, and the previous one has crashed forever. The new one has no vote, and messages to the old one never reach it. It gains a vote in one of two ways:

- **A leader exists.** The leader sends it the missing entries, or a checkpoint if it no longer has them in memory. It keeps at least 16, and as many bytes as the last checkpoint that it sent, up to 4,096 entries. Then the leader exchanges the old incarnation for the new by joint consensus. `root replace` is the same exchange with another ID, which must first have synced the log. A comparison of logs in the middle of that exchange undoes it.
- **No majority of voters is left.** All members compare logs. The one with the best log proposes a new term, each promises by becoming yet another incarnation in that term, and with every promise the proposer leads. This needs all members, because any absent one could hold the only intact copy of a saved cycle.

Each such comparison draws a random term, so a term and an index name one entry among all epochs and tiers. The indexes at which the terms began show how far two logs agree.

A log cannot show that it once was longer. So after any gap of over 2 cycles, after each start of a single replica and in each new epoch, the next track ID is 100,000 times the cycles since 2026, plus up to 75,000 that depend on the epoch. That is more than any history can have issued, and has 13 digits until 2029. A new epoch also adds 10¹⁴, and as much for each former member with a lower ID than its own members, so it never meets the IDs of its parent or a sibling. IDs stay below 2⁵³. From the tenth such step on they have 16 digits, which a spreadsheet must import as text. The same skip follows the end of a conflict between epochs. A log without a picture counts the cycles since `root init`. Existing tracks keep their IDs.

The first picture of an epoch waits for the next cycle, since another may have saved the present one. A recovery on clocks that are behind needs `--min-cycle`.

A log that stays unreadable for 5 s at a start counts as a lost disk. Each later start reads it again, until a leader has replaced it. A replica with such a log, or with an empty disk, takes entries only from a leader that a majority of the voters has confirmed since its start, or from a comparison of logs.
