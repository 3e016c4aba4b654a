# Failover, and replication over the radio

## Problem

Failover should take about 300 ms on a backbone with a 4 ms round trip. Without a backbone, a round trip takes 60 to 400 ms and one entry can take longer than a heartbeat interval. One set of defaults must serve both.

## Timers

The library counts ticks, so the length of a tick follows the measured round trip. The third-largest of 32 samples is used, because a pause yields up to two huge ones and must not slow the next failover.

Time from the death of the leader until a new one is ready, in ms, as median / 99th percentile / maximum of 400 seeds in the root tier's own test network. "Lossy" drops 20% of whole messages, with no repair. "Radio" has a round trip of 120 to 360 ms and 5% loss. Each row adds to the one above.

| change | backbone | lossy | radio |
|---|---|---|---|
| timeouts one tick apart, by ID | 233 / 252 / 252 | 342 / 1,398 / 2,085 | 2,135 / 5,691 / 7,446 |
| one round trip apart, not counting the dead leader | 213 / 232 / 232 | 322 / 1,338 / 1,635 | 2,052 / 4,181 / 5,669 |
| vote requests repeated each round trip | the same | 251 / 954 / 1,013 | 2,046 / 4,073 / 4,439 |
| a replica that grants a pre-vote restarts its timer, once a term | the same | 245 / 1,096 / 1,148 | 2,055 / 3,053 / 3,435 |

I blamed the split votes on the radio on lost messages. Repeating requests hardly helped there: the cause was two pre-candidates that both won.

## Entries on a slow link

After each heartbeat the library probes a follower that has not acknowledged everything, and resends on rejection. With 40 KB entries at 1 Mbit/s that made 9.7 copies for 4 followers. Suppressing repeats until a timeout that grows with the size gave 5.0, at 5% loss. Commits travel in a message of their own, which a follower keeps until the entry arrives.

## `reference` without a backbone

`small` with five roots held `saved_cycles` from the first run. `reference` did not save a picture after its warm-up. Simulated, seed 1, balanced clustering; each row adds to the one above:

| change | result | on air per cycle |
|---|---|---|
| none | no picture in cycles 10 to 30 | 34.6 MB |
| no probes during a transfer; lifetime by size instead of 3 s | none | 37.7 MB |
| entries ahead of tracks in the mesh | none in cycles 10 to 40; commits 8 s late | 32.2 MB |
| a relay tree, and handover to a central leader (measured together) | none; commits 10 s late | 24.1 MB |
| followers hold reports while the leader has waited 0.7 s for a commit; distances from a long-term minimum | 41 of 50 cycles saved, every one from cycle 26; 12 or more repeated transfers | 18.8 MB |
| timeouts twice as long, and counting what is queued | 41 of 50, every one from cycle 31; 2 repeated transfers | 19.0 MB |
| the smaller reports and other changes that landed meanwhile | every one from cycle 13; no repeated transfer; median track age 486 ms | 11.4 MB |

I expected priorities to cure it. They cannot: the radio is half duplex, and it was what the leader *received* that filled it, about 900 frames a second. No picture was saved, so no labels went back, so the reports stayed large. Only holding them at the followers broke that circle.

The first handover rule used the minimum of the last 8 s of round trips. The leader is the congested node, so it always looked remote and leadership moved in circles.

What remains: clients get their first full picture after 11 s, and over 60 cycles `exactly_once`, `stable_ids`, `no_silent_drop` and `balance` break (934, 5, 15 and 3 violations), mostly during that start. Merging reports at each root before they cross to the leader would be the next step.

## Not done

Followers could acknowledge to each other and learn of a commit one hop sooner. That gains 2 ms on a backbone for 12 more messages a cycle.

## A sudden rise of the delay

When the backbone's delay rose to 220 ms, the leader heard no answer for one round trip, stepped down after its lease of 100 ms, and the tier then held an election with timers that were still adapting. Simulated, three roots:

| change | seeds with a gap of over 3 s, at 220 ms | longest gap after a leader's death | after a cut of its output |
|---|---|---|---|
| none | 14 of 60 | 1,104 ms | 1,150 ms |
| a tick of at least 50 ms | 0 of 60 | 1,457 ms | 1,503 ms |
| the leader waits 700 ms for an answer | 0 of 60 | 1,104 ms | 1,150 ms |
| **a follower's status counts as an answer for 280 ms** | 0 of 60 | unchanged | unchanged |

The followers never needed a longer timeout: the delayed heartbeats reach them before each other's pre-votes do. So only the leader's check had to wait. Waiting 700 ms failed `a_deaf_leader_steps_down`. A follower's status crosses the link only once, so it resumes after half the time, and a leader that hears nothing now steps down about 280 ms later than before. A first version also counted a follower with a full disk, which kept a leader that blocked a recovery.

Neither the tick nor the wait changed the gaps at 240 kbit/s (3 of 10 seeds each) or in a failover with 20% loss (16, 14 and 17 of 30).

## The longest tick on a backbone

Simulated seeds with a gap of over 3 s:

| longest tick, ms | failover at 90 ms and 20% loss | no fault at 150 ms and 30% loss | failover at 220 ms, median gap |
|---|---|---|---|
| 120 | 14 of 30 | 0 of 20 | 4.0 s |
| **80** | 2 of 30 | 1 of 20 | 3.4 s |
| 60 | 3 of 30 | 0 of 20 | 3.1 s |

80 ms keeps a lease of 800 ms for a leader on a saturated host, which was not measured with a shorter one.

## A link that cannot carry the pictures

The leader knows the size of each entry and the index that each follower has received, so it states both rates once a follower is 3 s behind. The list was first a field of the status. Its one byte changed the outcome of `a_slow_radio_keeps_its_leader`, and so did a message of its own: with 7,000 tracks that radio is at its capacity, and 13 of 24 seeds save fewer than 28 of 30 cycles with neither. The list is now sent only on a backbone, and only if it is not empty.

## A shorter lease on the radio

An attempt at `a_failover_over_a_lossy_radio`. The lease is 10 ticks. 100 seeds of that test's network, each with 60 cycles before the failover:

| longest tick, ms | failovers over 3 s | longest gap, s | elections without a fault |
|---|---|---|---|
| **120** | 57 | 4.1 | 0 |
| 80 | 22 | 4.0 | 0 |
| 60 | 12 | 3.3 | 0 |
| 40 | 8 | 4.1 | 0 |

On the real mesh, simulated with 3 roots 50 km apart, 1 Mbit/s, 25% loss and one kill of the leader, 60 ms took the seeds with `picture_gap` only
from 34 to 28 of 40, and 3 seeds had ghosts against none. No value ends the gaps, and heartbeats double, so the tick is unchanged.

## The rules of the timers

Replicas exchange a status several times a second, which measures round trips and proves that links work in both directions. All timers are multiples of one tick: 0.4 times the slowest pair's round trip (a high quantile), from 10 to 80 ms on a link of 100 Mbit/s or more, and from 20 to 120 ms otherwise. The round trip includes the stalls of both event loops, so a busy host lengthens the timers. Sending a large picture occupies the leader, so the round trip counts as at least 1 µs for each track, up to 150 ms. That lengthens the timers above 25,000 tracks, to at most six times.

| Timer | Ticks | On a backbone |
|---|---|---|
| Heartbeat | 2 | 20 ms |
| A leader without a majority steps down | 10 to 20, and on a backbone 280 ms more | 380 to 480 ms |
| Election, with pre-vote | 11, plus one round trip for each follower with a lower ID | 110 to 140 ms |
| A replica without a leader stops offering the global scope | | 1 s (up to 1.6 s on a radio) |

On a backbone, an entry is **overdue** if no majority has received it after 0.6 s plus 16 times its transmission time, or later with a long tick. The leader then steps down if the others can elect one without it. It does so again only after pictures have been saved on time for 10 s. Until then it refuses a handover, and lets the others campaign first if their leader steps down too. A leader that stays stops offering the global scope 1.6 s later, until the entry has arrived.

A follower needs one picture a second: about 7 bytes a track, or 1.1 Mbit/s for 20,000 tracks. The leader's link carries that once for each follower, and the reports in the other direction. Heartbeats, statuses and hellos come on top: with 1,500 tracks, three roots save every cycle at 230 kbit/s into each, and fewer than half at 160. If a follower has lacked an entry for 3 s, `status` on every root (without a backbone, on the leader) raises an alarm with its measured and its required rate. That root serves no picture meanwhile. Two roots whose backbone link is cut [relay](../docs/mesh.md#delivery) through a third.

Followers do not wait for the election timer if the leader's status shows that it has stepped down.

A request for the newest picture is confirmed with a majority (Raft's ReadIndex), so a deposed or resumed leader cannot answer with an old one. It also waits for an entry whose sync the leader has announced, since a follower may have served that already.

Without a backbone the replicas use the radio mesh, and share its airtime with the tracks.

- A long entry passes from follower to follower along a minimum spanning tree of the round trips, so each stretch of coast carries it once.
- A leader at the end of the line hands over to a central replica.
- A replica that loses most frames of all its neighbours, as under jamming, does not lead while a majority of unjammed replicas is reachable.
- Entries go ahead of tracks. Followers stop forwarding reports while the leader has waited over 0.7 s for a commit. A replica that catches up gets only spare airtime, unless a commit needs it.

## A degraded root that is elected again

A leader stepped down for an overdue entry only once, until pictures had been on time for 10 s. If a second fault elected it in that time,
saving stopped for good. The rule existed so that leaders would not step down in turn for ever when all links are slow.

| option | result |
|---|---|
| Step down again after a time that doubles | Rejected on paper: with all links at 40 kbit/s the first entry needs 67 s, and each new term sends it again |
| Step down again after any voter was unreachable | Rejected on paper: a full queue also drops statuses, and a cut of 150 ms causes an election but no unreachable voter |
| **The status states that a link is suspect** | A leader steps down for any replica that is not suspect and whose log can win. On 20 timings of the second fault, no gap exceeds 3 s |

The flag is the one that states jamming on a radio, so no message grew. If every link was degraded, all are suspect, and nothing shows that
the others have recovered. So a leader that has delivered nothing for 2 minutes steps down in any case. A first version counted from the
oldest undelivered entry, and deposed a leader that was slow but made progress.

On real processes, with 4,000 tracks and a policer of 16 kB/s, one run each: after the second election nothing was saved for the remaining
19 s of the run, and with the fix the longest gap, which spans both faults, was 3.5 s. With all three roots policed, `status` stated both rates.

## The cold start on slow radios

`radio_roots` failed 19 of its 72 seeds against a budget of 11, and was taken for a recent regression. It is none: 720449a9 fails 28 of them,
and the same code on two sets of fresh seeds 14 of 64 and 27 of 120. The cause is capacity. From cycle 3, when the heads exist, to cycle 11, the
leader's radio of 1 Mbit/s is busy for 6.6 of 8 s (seed 3):

| use | s |
|---|---|
| two copies of each entry of 14 to 29 kB, with retries | 1.7 |
| reports and requests | 2.0 |
| frame headers, acknowledgements and hellos | 1.7 |
| replies | 0.5 |
| heartbeats and statuses | 0.5 |
| other | 0.2 |

So even without an idle moment the start would end in cycle 9.6, and the warm-up ends in cycle 10. Seeds that pass, at 15 cycles:

| change | of 64 | with `picture_gap` | of 120 others | with `picture_gap` |
|---|---|---|---|---|
| none | 50 | 7 | 93 | 9 |
| followers hold reports after 0.2 s, not 0.7 | 34 | 2 | | |
| after 1.4 s | 51 | 9 | | |
| requests wait 1.1 s for a late picture, not 0.45 | 49 | 6 | | |
| new sources are paced for half of the leader's rate | 46 | 0 | | |
| a window of 4 frames for all long control messages | 51 | 3 | 100 | 2 |
| that, and pacing for 70% of the rate | 55 | 2 | | |
| that window, and holding after 1.05 s | 55 | 3 | 104 | 5 |
| that window only between replicas (the commit "Keep four fragments of an entry in flight on a radio link") | | | 91 | 6 |

Slower pacing trades the gaps for unlisted sources. I took the window's gain for that of the entries, but it vanished when only they had it, and on
an idle line it shortens a transfer by 5%. So it is chance, or that of the labels, whose window would change every cold start and was not measured
elsewhere. Nothing was kept. Fewer bytes would help: one copy of an entry from the leader, or merging reports at each root.

`one_way_radio_cut` did regress, but at its start and not at its cut. In cycle 1 the hellos and the replicas' messages fill the shared channel,
and a radar with new tracks took that for an overload, although the channel was then about 55% busy. That level delays secondary sources for
6 cycles. A busy channel now counts only if the new sources need a quarter of a cycle, or the root merge states a backlog.

| 60 fresh seeds | pass | `source_unlisted` | `not_watching` |
|---|---|---|---|
| 720449a9 | 33 | 3 | 6 |
| before | 20 | 25 | 14 |
| no overloaded level for new tracks at all | 27 | 5 | 7 |
| **only for a backlog** | 27 | 7 | 10 |

`saturated_channel` is identical on 12 seeds, `saturated_corridor` on 11 of 12, and `channel_surge` is better on 6 of 8 and worse on none.
