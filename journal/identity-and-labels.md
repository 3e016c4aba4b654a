# Where identity lives: labels at the radars, authority at the root

## Problem

A target's ID must survive head changes, region re-cuts, leader failover and partitions, and the picture must list each track's sources. Sending the sources with every fused track would cost 7.25 sources × 4 bytes a track, three times the kinematics, on the root radios that already limit the track age.

## Options

These were compared on paper before any code existed. The numbers are calculated, not measured.

| option | per cycle | cost of a head change | why not |
|---|---|---|---|
| Heads keep associations and send source changes against acknowledged state | 1,200 changes | The new head re-associates 3,000 tracks and the root re-derives IDs by vote | Each head-root pair needs a reliable session, and reports reach the root through any of five radios. At a region's edge two heads each see half of a target's tracks and pair them with neighbours. |
| Radars send raw new tracks to the root, which associates everything | +6% root input | none | A cold start sends 145,000 raw tracks (1.1 MB) through five radios: 2 s at 2 Mbit/s. |
| **Radars tag tracks with their global ID; heads fuse by tag and propose; the root decides** | 1,200 claims | none | chosen |

The label replaces the track number in the report, so it costs no extra bits: both are sorted and sent as gaps.

## What follows from the choice

- A head has no state that matters. A relay that cannot deliver a report combines it and sends the result to the root, which fuses the parts of a label from any number of nodes.
- The saved picture is the whole replicated state. There is no second state machine to keep in step with it.
- The radio is idle for three quarters of each second, and bindings have a budget of three cycles. So ends and labels travel in one request and reply per radar in the idle half, off the critical path.
- The exchange keeps no per-radar session at the root. The radar holds a cursor into its bindings ordered by last change, and a digest reveals any difference. One repair (upload the table) then serves lost state, failover, expiry and partitions.

## Traps found while designing it

- A head repeats a swap of two labels until the radar has learned the new ones. Applied twice, the swap undoes itself. Claims therefore carry the radar's label version, and the root ignores a claim against a binding that changed later.
- Ends applied by a leader that dies before its next picture are lost, which would make nearly all 600 radars upload their tables (600 KB). A radar therefore repeats an end until a reply shows a newer saved picture.
- Dropping the sources of a silent radar from tracks that others refresh looks tidy, but the track then ends as lost while the cut-off radar still holds the target, and the ID changes on healing. They stay until the stale limit.
- If the wrong coasting track is re-acquired, one label covers two targets at two heads, and neither head can see that. The root sees two estimates that conflict, and withholds the label for a cycle so that the claims show which source is where.
