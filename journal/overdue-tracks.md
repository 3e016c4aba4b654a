# Overdue tracks

## Problem

A radar knows that its next hop took a report, but not that a head combined it. After heads died,
paused or lost the sink, a radar could deliver nothing for four cycles, and its tracks became too old.

## Decision

The label exchange bypasses the heads, and runs every cycle. So the root names in its reply the radar's
tracks that have lacked data for two cycles, and the radar combines those itself for one cycle. The
root waits for them before it closes the picture. This covers every reason for the loss, and costs
nothing while data arrives.

One radar of a track is asked first, and all are asked before the last picture that may lack it.
A source that stays unbound is sent directly at the last moment too.

## Measurements

Search seeds 1 to 500, 1001 to 1500 and 2001 to 2500 that break a promise other than `balance`:

| variant | seeds |
|---|---|
| before | 31 |
| unbound sources bypass the heads as soon as they are late | 22 |
| only at the last moment, and not while over 1,000 sources are unbound | 8 |

The first variant fired in cycle 2 of every cold start. The root then associated single sources, which
gave false merges, and the extra traffic made `narrowband` worse. The limit of 1,000 tracks a cycle
keeps an overloaded network from adding to its load.
