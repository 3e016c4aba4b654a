# Zones far from the sink got no list, and misjudged their load

**Found by** sweeps of `lossy_radar_line`, and of a line of 20 hops of 35 ms, as `head_overloaded`. One seed kept loads of 500 and 100 to its end.

| wrong assumption | effect | fix | test |
|---|---|---|---|
| The list of zones arrives within 380 ms | Beyond that no list was ever used, so each zone sized itself alone | A list that has missed its revision serves the next, in a running zone without congestion | `a_list_that_has_missed_its_revision` |
| Any other radar is better than a misplaced head | Heads walked from neighbour to neighbour | The other must be over a hop nearer | sweeps only |
| Choosing heads afresh helps a zone to settle | With one or two heads, each change unsettled it again | Such a zone keeps its heads | sweeps only |
| The routes to a new head spread within 260 ms | In a zone of over 8 hops, radars sent to the old heads | Among up to 4 heads, such a table keeps its lead of two cycles | sweeps only |

Cycles with an overloaded head, on seeds 1 to 18 of 40 cycles each. Each row includes those above it, so the last three are not measured without the arrivals by radar.

| change | `lossy_radar_line` | 20 hops of 35 ms |
|---|---|---|
| none | | 45 |
| late lists | 114 | 18 |
| arrivals by radar, which were removed again | 118 | 7 |
| misplaced heads | 110 | 8 |
| small zones keep their heads | 53 | 14 |
| lead for new heads | 39 | 9 |

In the first column, cycles with `headless_tracks` fell from 20 to 10, and 6 seeds pass for none. The first 15 cycles have not improved: 17 of 24 seeds have an overloaded head in them, against 13.

## What failed

| trial | result |
|---|---|
| A head keeps its arrivals by radar, and counts one cycle of each. A radar that is late in every second cycle counts twice and not at all: 46 to 82 tracks for 66 | With that and late lists under congestion, three seeds of `csma` had 71,000, 114,000 and 66,000 unlisted sources, against 25,000, 100,000 and 42,000, and more changes of heads. Without both, the first and the last seed had 13,000 and 85,000, so that proves no harm. It had shown no clear gain either |
| New boundaries between up to 4 heads apply at once from a ratio of 1.3 | `departing_group` failed 1 of 86 seeds with it and 1 of 86 without |
| The load level falls slowly between 88 and 80; a detour is repeated only once | On 12 seeds of 80 cycles of `saturated_channel`, 47,000 tracks were too old without either, 114,000 and 103,000 with one, and 64,000 with both. Single seeds differ by a factor of 20 |
| From level 97, all radars leave out their labelled rows in every third or second cycle, to drain the queues | 78,000 and 115,000, and heads were overloaded on every seed |

## Open

- With 150 tracks in three or four zones, several head counts have nearly the same cost. Zones whose lists differ in age choose different ones.
- `saturated_channel` has two stable states. The same 2,500 rows a cycle keep the channel 70% busy, or 99% with almost no row on time. One run stayed in the second for 70 cycles. Reports without a base are the suspect.
