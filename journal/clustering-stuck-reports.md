# What becomes of a report that does not reach its head

## Problem

At first the node that was left with a report combined it and sent it to the root. That is the fastest
way, but those tracks bypass the heads, and `balance` allows 1% of them. One frame is 1.5% of the tracks of
`small`, and far more in a network of ten radars. `travelling-crowd` broke the promise in one cycle,
and 52 of the first 300 fault-search seeds did.

## First design: the node that is left with a report redirects it

| step | fault-search seeds that break `balance` |
|---|---|
| Combine it where it is stuck | 57 of 300 |
| Send it to the nearest other head | 9 of 150 |
| With no head in reach, send it through the root tier; keep two heads in all but the smallest networks | 7 of 300 |
| Send a heavy report to its own head through the root tier; drop repeated messages at the head; never end a zone in favour of one behind a weak link | 11 of 600 |
| Detours end at 400 ms, while the mesh had begun to give up stuck packets at about that time | 34 of 600 |
| Detours until 700 ms | 14 of 600 |
| Try each head once; pass on reports that reach a former head | 16 of 600: no measurable gain, but it bounds the copies |

Other parts changed between these runs, and any change redraws which seeds fail.

The detour through the root tier is for two groups of radars that each reach a root, and are joined to
each other by one link that flaps. It costs those tracks about 100 ms (estimated), and is capped at 96
messages a cycle.

## What failed

- **Redirecting without a limit.** Under congestion the mesh reports a frame as undeliverable although
  it has arrived. During a cold start the copies raised the sum of the loads to 1.25 times the tracks.
  A node now redirects 10 reports a cycle at most, and none when its own track count has just surged.
- **Every stuck radar as its own head** was rejected on paper: the loads of single radars differ by
  more than 1.5, so it only trades one violation for another.

## A budget for each relay (no gain where it was needed)

Simulated `reference` (seed 1, cycle 61) and `storm` (seed 202, cycle 54) each break `balance` for one cycle, at 1.51 and 1.50. In both, one head loses half of its load and one other head gains it. The guess was a relay that is itself a head and combines all that it cannot pass on.

So each node was allowed to substitute a tenth of a head's load in a cycle, and sent the rest through the root tier. Both cases stayed exactly as they were. The next two worst `storm` seeds went from 1.38 and 1.37 to 1.32 and 1.31, and the fault search from 947 to 942 of 1,000. It was removed. The next suspect was `route_tracks`, and that guess was wrong too.

## Second design: only the radar reassigns, and the root tier confirms

A log of every stuck message showed the cause in `reference` (seed 1, cycle 61). Three relays gave up
on one head within 60 ms. Each of about 20 radars then sent its share to its *nearest* other head, and
that was the same head for all but three messages. `route_tracks` was not involved.

About 40 traced seeds of the fault search showed four more kinds of fault in the same path:

| symptom | cause |
|---|---|
| `loads_unaccounted` | A lost acknowledgement, or a one-way cut, sent a report that had arrived to a second head. Copies at two relays or two replicas went to different heads. |
| `head_overloaded` | With two or three heads, radars that suspected a connected head gave its range to the others. |
| `headless_tracks` | A relay combined a late report itself. An isolated radar combined its tracks in the cycle in which its link returned. |
| `too_few_heads` | Heads that lost half of their frames were not connected, but worked well enough never to be replaced. |

No protocol can tell a lost report from a lost acknowledgement. With two heads, a second delivery
breaks the limit of 1.1, and combining without a head breaks that of 1%. So one cycle of age is the
only outcome that keeps every promise, and networks of under 12 heads now accept it.

Seeds that break `balance`, of 2,000. Other parts of the system changed between the rows, and any
change redraws which seeds fail, so differences of under about 5 mean little.

| step | seeds | `balance` | cost |
|---|---|---|---|
| first design | 1 to 2,000 | 64 | |
| Only the radar reassigns. Among few heads the report goes to the same head through the root tier. A second failure is dropped in the first cycle, and substituted in the next | the same | 25 | About 8 more seeds with tracks too old: reports expire on the way without any notice |
| The head sends a receipt, and the root merge repeats until then. Impaired heads are replaced. A cut keeps the load of an unreported range | the same | 12 | |
| An isolated radar waits 380 ms, and holds no zone. A jump of the load is doubted. Light zones end in favour of detours | the same | 12 | Overdue tracks now bypassed the heads, a change from outside this work that adds cases |
| the same, and a partition root without a head becomes one | 2,001 to 4,000 | 16 | |
| A new merge gets no detoured reports of the last. Relayed advertisements carry their own age (in the mesh) | 4,001 to 6,000 | 15 | |
| A failed head is probed before it is substituted. A zone that comes into reach waits three cycles | the same | 7 | Substituted tracks wait 90 ms |
| Misplaced heads lose their preference. Two sides of a weak link keep their tables | the same | 9 | |
| Far heads move towards their ranges | 3,000 from 40,001 | 15 of 3,000 | |
| An ending zone does not lower the mean load. A head takes over from a founder behind a weak link | 60,001 to 62,000 | 15 | |

`reference` seed 1 went from a worst ratio of 1.51 to 1.19, and `storm` seed 202 from 1.50 to 1.20, in
70 cycles each. The p99 of `reference` on seeds 301 to 308 was 129 to 203 ms before the first step, and
129 to 157 ms after it.

### What failed in the second design

- **A failed head as a better substitute than none.** It removed two seeds in which the root combined
  tracks, and broke `no_silent_drop` or `exactly_once` in four where all heads were deaf but heard. The
  age of a track comes first, so it was taken out.
- **An impaired coordinator that withdraws at once** left the zone without heads for two cycles on 1
  of 10 seeds. With two cycles to name a successor, none of 56 runs did (losses of 0.5 to 1).
- **Keeping the load of every unreported range** kept alive the zone of a coordinator that had lost
  all of its heads. It now applies only to reachable heads, and only if at least half have reported.
- **Doubting every jump of the load** also doubted the load of a neighbouring zone that was ending.
- **Taking back the end of a zone** had never worked, because the zone ended again in the same call.
  Once it did, a zone on a long river alternated whenever its successor was briefly silent.
- **A stale table for 20 cycles** looked like a fault of the coordinator. It was in the mesh: two nodes
  that had missed a restart kept confirming each other's old version of an advertisement.

### Rejected on paper

| option | why not |
|---|---|
| Count a replica that combines reports as a head | It would remove about half of the remaining cases by renaming them. |
| Drop a report that no head can take | It trades `balance` for the age of tracks, for as long as the fault lasts. |
| One head in networks of under 50 radars | Its failure then leaves no head for several cycles. |
| Interleave the ranges, so that any local change of load hits all heads alike | Half of all tracks would cross the very link that is weak. |

## A flotilla that drifts out of reach

In `convoy-rendezvous` (under `tools/audit/scenarios`), radars with about 70% of the tracks pass 80% of
the reach. That is the change of membership, but the links deliver for over 10 more cycles. When they fail,
the heads ashore that served the flotilla lose their load at once. The first 47 cycles:

| state | seeds that break `balance` |
|---|---|
| second design, with probes | 8 of 40 |
| A head with over 5% of its load on detours loses its preference, and speed is charged up to 70 m/s | 3 of 40 |
| Two sides of a weak link keep their tables | 6 of 80 |
| Far heads move towards their ranges. The load of an ending zone is not doubted | 3 of 80, half of them before the second change |

## A head that returns

Half of the fault search's failures of `balance` had one shape: a lone head is cut off for 1 to 6 s, the root merge names a fallback head, and the link is back
at the start of a cycle. The old head then takes in its own tracks, about a fifth of all, and the ratio is 1.7. `returning_head` has eight such cuts in one run.

The first guess was the needless election that the head starts, since only hellos renew a candidacy. But the same happens when the election is needed, and in a cut of 1.5 s
when there is none. The wrong assumption was that a table makes a head whether or not the root merge has heard it.

| change | `returning_head` | `returning_head_one_way` | `one_way_split` |
|---|---|---|---|
| before: seeds that break `balance`, of 20 | 19 | 20 | 17 of 120 |
| A radar without a sink and a two-way link at the start of a cycle is no head in it. A new partition root takes no old detours | 0 | 1 | 0 |
| It also refuses tracks, and is no fallback head for its own tracks alone | 2 | 0 | 0 |
| It forgets its zones when alone, and listens before it founds one | 1 | 1 | |
| It may be the fallback head again if another node names it, and bypasses no head just after its return | 0 | 2 | |

The second and third changes are for cuts of a partition root, where nearly every seed broke `balance` before them, and 2 of the last 8 after. Refusing *all* detours
in the cycle of the return left a whole partition without data for that cycle, and was narrowed to the radar's own. Refusing the call of another sink made that
sink combine the tracks itself, where the radar was its only one.

## One fallback does not suffice

A report that misses its head has five further routes, and one would be far simpler. Each was removed by itself. Seeds that pass:

| variant | fault search, of 100 | `all_heads_unreachable_1` / `_2`, of 20 | `detour_to_jammed_head` | `jammed_only_head` |
|---|---|---|---|---|
| all routes | 97 | 15 / 12 | 15 | 20 |
| one fallback: the root merge combines every detoured report at once | 68 | 2 / 1 | 1 | 0 |
| no substitute at the root merge | 80 | 10 / 15 | 14 | 20 |
| no fallback head | 94 | 6 / 8 | 9 | 0 |
| no combining at the radar | 97 | 17 / 13 | 14 | 20 |

The first three fail `balance`: in a network of one to three heads, one report is over 1% of the tracks, and a further head with a small load breaks the ratio of 1.5. The last has fewer seeds with headless tracks (3 against 7 of 180), but more with tracks that are too old (4 against 1), which is worse for a client. So all routes stay. The radar's own substitutes, which only large networks use, were not removed.

One fallback needs either heads that are replaced within two cycles, or a promise that counts tracks without a head over several cycles.

## Still open

The [third round of the fault search](fault-search.md#the-third-round) added the fallback head, a second
head for overdue tracks, and the delayed merge of two tables. After it, 5 of 2,000 seeds broke `balance`.
Its list of open kinds holds them. Choosing heads by the quality of their route to the sink is untried.

## The rules

Only the radar reassigns its tracks. A relay that cannot pass a message on, or a node that gets one
and is no head, notifies the radar. The radar then avoids the radio route to that head for 1.5 s, and
after that for as long as the head stays silent.
A retransmission names the message that it replaces, and a head decodes only the first of the two to arrive.

| the radar | sends the tracks |
|---|---|
| reaches at least 5 other heads, in a network of 12 heads or more | at once to **substitutes**: the 5 heads with the fewest hops, and those that are no farther. The range is cut into slices of at most about 400 m, and a hash that all radars share gives each slice a substitute. So one target's tracks stay together, and each substitute gets a small part. A redirected message of up to a tenth of a head's load is [not divided](failure-detection.md#notices-alone-gained-nothing). |
| reaches at least 5 other heads, in a smaller network | to substitutes only if the head cannot have them already. A lost acknowledgement would otherwise count a large share of all tracks twice. |
| reaches fewer | on a **detour**: through the root tier, to the same head. |
| has redirected 10 messages in this cycle, or its own track count has just surged | nowhere. Under congestion such a message has often arrived, and copies add to the congestion. |

Among 20 heads or more, a replica combines the first detoured tracks of a cycle at once, up to 0.4% of all
local tracks. It keeps any other detoured report until the head sends a receipt, and repeats it when it hears
that head after 200 ms, or after one and a half round trips of a long route. A report that a head may have never goes to another. The substitutes of the root merge are the 8 heads
whose reports arrive first. A radar announces itself to the root merge in the cycle before it becomes a head.

| at the root merge | the reports for that head that are still untried |
|---|---|
| The head left a report of the last cycle unconfirmed | wait 90 ms for a late receipt, or not at all if it is silent and one of 20 heads or more, and then go to a substitute. The only head of a network keeps them while it takes in half of the tracks |
| The head has not been heard for over a cycle | wait 200 ms, or not at all among 20 heads or more, and then go to a substitute |
| The receiver answers that it is no head, or has not joined this partition | go to a substitute |
| No head works | go to the **fallback head**, which is a head for that cycle. It is the partition root if that is a radar, and otherwise the radar whose report arrived first, with a head that has just resigned last. |
| The cycle has had 96 detours, or a replica's fallback head has had 40 ms of airtime or confirms no report in two attempts of 150 ms | are combined by the node of the root merge. On a replica they have bypassed the heads. |

A new partition root takes no detours of a cycle that began over 300 ms before it, since a head may have them. A radar that has just become its own root, and hears no other, combines no report for a head in its first two cycles.

Tracks that the root merge has missed for two cycles take a detour to a head of its choice, and to a
second head if the first sends no receipt within 200 ms and is not the only one. If they are still missing in the next cycle,
the radar combines them itself, unless they were coasting, it was out of contact within 2 cycles, or all its tracks already take detours to a partition root.
