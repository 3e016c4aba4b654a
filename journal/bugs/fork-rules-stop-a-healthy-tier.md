# The disk image of a discarded recovery stopped a healthy tier

**Found by** the independent test of the rules against forks.

**Symptom.** A station discarded its `root recover` and rejoined the others. Later it started on a disk image of that recovery. If the others had restarted since it went down, all stopped and asked for `root recover`. With `replicas` of the image too, the station led and the real history counted as abandoned. The same happened if the others were paused while it saved 5 entries alone. On five real processes, each variant saved no cycle on the real history afterwards.

**Cause.** The evidence of the station's return had two short lives. The others kept it only in memory, and the station stopped asking for it after 5 entries.

**Partial fix.** The log already records each return, as the membership entry that makes the station's new incarnation a voter. When a forked station asks, each replica finds that entry by a bisection of its checkpoints, and answers with the first cycle after it. Until then the relation is unknown. An only member asks for as long as its process runs, and once it has saved later cycles, it looks in its own archive for a gap at the return, after the recovery. A side with such a return never abandons the other: an operator decides.

| Option | Lacks | Result |
|---|---|---|
| Pass the evidence on in statuses | A restart of all | Rejected |
| A file on each replica | Replaced disks, backups, earlier archives; costs a sync at each restart of a peer | Rejected |
| A field in the checkpoint | Earlier archives; needs a new archive version | Rejected |
| Read it from the archive | Returns that retention has deleted | Chosen, beside the memory |

**Wrong guesses.** The last cycle before the entry precedes the recovery if the others were down in between, so it must be the next. A shorter log is no evidence: a current recovery is shorter after any long outage. An entry after the fork is not enough either, because the station may have restarted between its backup and its recovery.

The first version compared the return with the cycles on which the process had started and resumed, so a second start erased the evidence. Comparing it with the start of the recovery alone would let a current recovery on clocks that are behind lose at any later time.

**What was undone.** At first such a return quarantined the recovery, and the tier kept saving. The independent test of that fix lost saved cycles of a current recovery in two ways:

- The station restarted before its first picture, so its last cycle was that of the backup. Two further rules for such a log each lost cycles, and were removed: [`root recover` now waits for a picture](recover-returns-before-a-picture.md).
- The others had admitted the station before the recovery, on clocks that were ahead. Nothing but cycles orders the two events, so the return is now only a reason to stop. For the same reason, stopped replicas that have resumed since the fork no longer displace a configured recovery by their later cycles, nor do running ones by their activity.

**Tests.** In `forced_recoveries.rs`: `does_not_abandon`, `before_its_first_picture`, `future_cycles` and `is_no_return`.

**Cost.** Up to 17 segment reads for a month of history, once for each forked station. A reachable replica of the other side whose disk hangs delays the start of a recovered tier. A status is about 12 bytes longer if it comes from the only member of a recovered tier.

**Open.** The healthy tier still stops (`stops_no_tier`, `does_not_block`). A current recovery now stops too if the other side has future cycles (`do_not_stop_a_current_recovery`). A return that retention has deleted is [bounded by the oldest cycle](current-recovery-is-set-aside.md).
