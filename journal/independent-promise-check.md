# An independent check of the promises

## Problem

The checker was written beside the system, and sees only the shipped client, which hides a bad
replica by changing to another. So an author who wrote neither listed the promises, and wrote
[`tools/audit`](../docs/audit.md) before reading `crates/verify`.

| promised | where | audited |
|---|---|---|
| Saved cycles are identical everywhere and never lost; cycles only increase | promise 1 | yes, on every replica and some radars |
| A picture is synced before it is served | promise 1 | only through the read-back after kills |
| A plain read is never older than what any client had | API | yes |
| Each due target appears once, within 3 cycles and 3 s, under a stable ID | promise 2 | yes; the 3 s at each replica of the majority |
| Sources are listed once; ends, ages and freshness are true | promise 3 | yes; freshness for single-source tracks |
| A client that skipped cycles learns every end, also from a restarted replica | API | yes |
| A partition serves its own picture, labelled partial | promise 4 | yes |
| Head loads are within 1.5 times the mean | promise 5 | from self-reported loads, on the connected side |
| A track's history follows merges; a replica never denies a saved cycle | API | since the second check, on random replicas during faults |
| `bbox` gives the saved tracks in the box; the JSON stream gives the same pictures | API | since the second check, `bbox` also on a radar |
| Ends and origins since `after` are the saved ones | API | since the second check |
| Targets keep their IDs in a partition, and `replaces` names a partition's ID | design | since the second check |
| `radars` tells unwatched sea from empty sea | API | since the second check |
| The binary stream | API | no; the checker's clients use it |
| Tokens, limits, operator commands | docs | no |

The audit is not part of `.ci/run` on real processes, because its time limits would measure a
two-core host. Only its tests are.

## Runs

All ran on real processes on one shared 32-core host, the five small scenarios at the same time.

| seeds | code | wait for a core, ms a cycle | result |
|---|---|---|---|
| 9101 to 9105 | before the fix | about 300 | Void for timing: all five broke `exactly_once`. `saved_cycles` held in all. Finding 1 showed in four. |
| 9201 to 9205 | before the fix | 22 to 28 | Finding 1 in three runs (5 cases), finding 2 in one. |
| 9301 to 9305 | with the fix | 60 to 84 | Every promise held in all five. |
| 9401, `reference-faults` | with the fix | 64 | The audit's check was stopped after 5 minutes. The checker found 4 doubles. |
| 9601 to 9605 | final | 4 to 6 | Four held. `fleet-churn` had finding 3. |
| 9501, `reference-faults` | final | 18 | Finding 4; the other five promises held. The checker disagreed: finding 5. |

No run lost or changed a saved cycle, answered a plain read with an older picture, or gave a false
global label. In `disk-faults` 9101 and 9201 and in `radio-roots` 9104, the two tools counted the same
missing and too old targets.

## Findings

1. **Fixed: a replica that caught up reset its clients instead of telling them the ends.** After a
   restart, or a pause of 2.6 s, it published its newest picture before the skipped ones were in
   its archive. A long poll with `after` then got `reset: true` within one scope. The shipped
   client had moved to another replica, so the checker never saw it. The request now waits up to 1 s
   for the archive, and otherwise answers 503. There was no case in the 11 audited runs since.
2. **A false merge of clutter** (`disk-faults` 9201, steps 93 to 95; no fix is confirmed). One radar
   held a vessel and a clutter track 9 m apart, and then lost the vessel. Two cycles later the root
   merged the two, because `is_parted_by_break` ignores that evidence when one track has over twice the
   radars of the other. Their velocities differed by over 5 sigma, so it is not ambiguous.
3. **Open: a track can end as `lost` in the first picture after an outage of the majority**
   (`fleet-churn` 9602, 1 of 65,350 checks). The only replica was down from step 66 to 72, and the
   radar's track broke from 67 to 69. The picture of step 72 ended the old ID, and that of 73 gave
   the new source a new one. The 5 cycles for resuming appear to count from the source's end, and not
   from when the root learned of it. The checker lists the same case as ambiguous, since it looks
   back to the track's last update, as the promise allows.
4. **At the limit: the first partial picture at the reference load.** A radar cut off at 36.4 s
   served it at 40.5 s, as its own partition root, and joined the replica's partition one cycle
   later. The audit fails this, because the tables mark all of step 36 as cut. Counted in whole cycles
   from step 37, it is 0.5 s within the promise. The audit was left as it is.
5. **Open: the two tools disagree in the corridor** (9501, steps 10 to 16). The checker reports 7
   missing targets and 14 doubles, and the audit none. In the first case, three tracks lie within
   10 m of three targets, but the checker has kept a pair 60 m apart, which leaves one target and one
   track over. Both keep the last cycle's pairs, so the verdict depends on earlier choices among equally
   large matchings, which the promise leaves open. The checker's verdict stands.

The review of the checker's definitions is in [checker-definitions.md](checker-definitions.md#independent-review).
