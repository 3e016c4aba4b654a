# On a saturated channel, new sources were bound to the wrong targets

**Found by** the checker: doubles and moved IDs in the corridor of `overload`.

**Cause.** A radar split its new tracks into messages by number. A lost message thus removed a random part of them
everywhere, and a source that arrived without its neighbours could join the track of one of them.

**Fix, in part.** The messages are split by position.

**Tests.** `a_message_of_new_tracks_holds_their_neighbours`. `saturated_corridor::double` shows what remains.

Sums over fresh seeds, without and with this fix and that of [late reports](late-reports-stay-undecodable.md):

| kind | `saturated_corridor`, 50 s, seeds 41 to 48 | `saturated_channel`, seeds 41 to 72 | `cold_start`, seeds 41 to 48 |
|---|---|---|---|
| `double` | 5,351, 1,206 | 211, 270 | |
| `id_moved` | 8, 2 | 7, 0 | |
| `id_changed` | 9, 3 | 15, 19 | |
| `ghost` | | 16, 11 | |
| `ended_source_listed` | 27, 0 | 1,192, 1,357 | |
| `accuracy_optimistic` | 5, 1 | | |
| `missing_target` | 1,126, 367 | 69,874, 59,635 | 479, 645 |
| `track_too_old` | 9,925, 2,665 | 605,011, 553,665 | 6, 5 |
| `source_unlisted` | 85,842, 42,093 | 1,088,327, 982,589 | 5,308, 6,344 |
| `not_watching` | 346, 177 | 11,818, 11,190 | 60, 74 |
| `head_overloaded` | 36, 21 | 44, 17 | |
| `headless_tracks` | 66, 29 | 215, 221 | |
| `too_few_heads` | | 1, 0 | |

`radio_roots` has 5 `headless_tracks` on seeds 41 to 48 either way. `narrowband` and `shared-channel` hold for 14 cycles
on seeds 41 and 42, against one seed each before.

## Attempts that were not kept

Each ran on 4 to 8 seeds, and the counts of one seed vary more than most of these differences.

| attempt | result |
|---|---|
| Heads split by position too | 3,061 doubles in the corridor against 1,840 |
| Detection odds that allow for unbound sources | 3,877 against 4,476 |
| No proposal of a head counts as confirmed | 4,676 against 4,476 |
| A new track waits 30 cycles for its sources | 215 against 250, and 2,387 missing targets against 44 |
| A repeat waits for the turn of its tile | 49 against 250, and 23,013 missing targets |
| Tentative rows at the priority of tracks; tiles of 1 km | 445 and 302 against 250 |
| Requests with ends go ahead of tracks | 59 `ended_source_listed` against 252 on `saturated_channel`, but 2,610 ghosts against 285 on `channel_surge` |
| Turns of up to 64 cycles | 325 ghosts against 3,410 on `channel_surge`, but 13,089 missing targets against 8,494 on `saturated_channel` |
| Pages down to a quarter of a frame, and all replies ahead of tracks | On one seed of a shortened `overload`, 28,000 tracks 11 s after the surge against 22,900 |
| The end of a backlog publishes no track with old data | 2 `untrue_end_reason` against 11 on `channel_surge`, but it would also withhold coasting sources. Two narrower rules gained nothing |

## Still open

- The heads of `saturated_channel` have 2,000 rows a cycle. A full row of 7 bytes takes about three hops, or 42 kB
  for all, on a channel of 75 kB/s. Radar reports take about 50 kB more, and requests and replies 25. Senders that do
  not hear each other overlap, but only about 1,000 rows a cycle reach the root. That explains late tracks. It does
  not excuse the late ends and the doubles.
- The update rate of labelled tracks is not shed, and the budget on a saturated channel is 1.5 times what arrives. So
  more is still admitted than the channel carries.
- One run of `overload`, with pages and several of the attempts above, had 26,652 ghosts against 486,644, the last
  27 s after the surge. It had 13,250 doubles against 11,526, and one `false_coverage`. The split by position came later.
- `scale`, and `reference` without a backbone, were not run.
