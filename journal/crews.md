# A crew's marks, unit and console

## Marks

A radar answered 404 to every change. The roots' write path remembers an outcome for 20 cycles, and a partition lasts hours.

| for exactly once | verdict |
|---|---|
| Rely on the conditions of a change | A repeat takes effect again once an officer has set the old value back |
| One sequence number for each radar | A restored disk reuses numbers, and its new changes would be reported as saved |
| **The last 16 outcomes of each radar in the root state, with 8 changes in flight, and IDs from the clock** | chosen. Any replica answers from its saved picture, so none keeps a request. An ID below the retained ones is refused, and says why |

On real processes with 60 radars, a client on each and a shared channel, 120 marks were confirmed in 0.69 s at the median and 1.38 s at most. At 2 Mbit/s it was 0.77 s and 1.39 s. The host was saturated.

| to find the track of a partition's ID | verdict |
|---|---|
| The `replaces` of the healing picture | lacks the IDs of earlier scopes and boots |
| Its sources, if they were born before the crew saw them | the first build. An independent test restarted the radar in the cut: both marks were saved on lost tracks, and listed as saved |
| **The same, and the radar follows the track while the change waits** | chosen. The gap of a restart is seconds aboard, and hours ashore. With a rival in reach it does not guess, and the change is `unmatched` |

I had assumed that no saved mark has a partition's ID. The console's decoder did too, and the first such mark blanked every console. Its test now goes from the outbox to a console ashore.

## Units

| option | verdict |
|---|---|
| A third kind of transponder | changes the picture encoding, and two kinds merge only for aircraft |
| A table that binds units to tracks by distance | a second association, and a unit that nobody sees has no track |
| **The platform is a local track of its own radar** | chosen. It needs one flag, which costs no byte on air |

Ten units that all saw each other, from still to 150 m/s and turning at up to 20°/s, were ten tracks with ten sources and unchanged IDs in 70 of 70 pictures. It is off unless configured, since a fixed radar is no target and released fleet files must give the same configurations.

The first build let no unit pass `not_transmitting`. A restart of its radar left only the echo for a few cycles, which then entered the zone. A unit is now an occupant without an alarm.

## Console

Two streams let the surroundings keep every cycle while a large view skips some. The surroundings wait up to 300 ms for a view that has kept pace, or the banner would flicker between `GLOBAL` and `MIXED` each second. An older track becomes stale only after 3 s, for the same reason.
