# Transponders as further sensors

This note has the reasons for the exchange and the input. [transmitter-owns-id.md](transmitter-owns-id.md) has replaced its rules for IDs.

## Options

| question | chosen | not built |
|---|---|---|
| Where are they associated? | At the root, after each picture, with the fit, history and assignment of radar sources. Closing a cycle only copies identities and tests new radar tracks. | As sources through the heads. It would put them on the critical path, and into `sources`, which checkers resolve to radar tracks. |
| How does a target keep its ID? | The radar track is renamed to the older ID, and an emitter inherits the ID of a track that ends. | A second layer of published IDs, which failover, partitions and labels would all have had to translate. |
| How do names travel? | Each fix has a digest, and the root asks one receiver for what it lacks. | Periodic repetition, which costs bytes for ever and is still late for a new root. |
| Several receivers | The root pauses all but one, and resumes them when a fix is late. | The nearest receiver by position, which need not hear the ship. |
| The time of a fix | Its arrival. | The second of an AIS message, which ADS-B text lacks and which can be unavailable. |
| A position that is false from the start | An `unseen` track beside a track that is not transmitting. | A binding on velocity alone, which could give a hidden target the name of a harmless one. |
| The AIS parser | `ais`, with our own guard on the order of fragments. | `nmea-parser`, which drops the code of the ship type. |

## What went wrong

Most of these came from the scenarios of the [fault search](fault-search.md), with transponders on 70% of
the targets and 5% of them false. Each seed was compared with itself without transponders.

| symptom | cause | change |
|---|---|---|
| Names moved to stale tracks | A long prediction fits many emitters, and gathered history. | A track without data draws no bound emitter, and its fit is no evidence. |
| Ghosts after a failover | A restored self-reported position counted as radar data, and the reverse. | A track needs inputs to test a fix, and an emitter needs a fix to carry a track. |
| False merges | A manoeuvre since an old fix explains any track nearby. | A first binding needs a clear fit, or a further fix. |
| Two tracks for each ship at a cold start | Own tracks were published before the first association. | They wait for it, and new radar tracks are tested when their cycle closes. |
| A second track when a radar found a carried one | The registry still predicted from the last radar data. | The carrying emitter steers that prediction. |
| A name never arrived | Only a paused receiver had heard it. | A changed description ends the pause. |
| No `unseen` on an empty sea | A radar without tracks has a coverage weight of 0. | Such a radar counts with its detection model. |
| A 2 Mbit/s shared channel stayed congested | Every aircraft was sent in every cycle. | The budget and the period follow the load level. The stated interval grows with the period, or the root would resume every other receiver. |
| The checker failed the Solent harbour | It counted exchanged names of vessels that are moored side by side in every picture. | They count once, as an ID change does. |

In the first version 8 of 60 seeds failed only with transponders. In the last, 6 of 100 fresh seeds did, each
for at most 3 cases: three with a late transponder or name, one with an observation age that was 0.4 s beyond
its tolerance after a failover, and two with an overloaded head in one cycle. Known from earlier seeds:

- On a saturated 2 Mbit/s shared channel, fixes and names are late for many cycles.
- A ship whose radars had lost it was bound, on a fix of 9 s, to another track 40 m away.
- An aircraft that reported 1 km behind itself stayed `confirmed`.

## Measurements

All are simulated, one run each, so they do not charge for computing.

| scenario | transponders | track age p99, ms | radio, kB per cycle | disk, bytes per track |
|---|---|---|---|---|
| `reference`, 40 s | none | 144 | 4,253 | 4.98 |
| | 70% | 125 | 6,231 | 6.10 |
| 300 s of the Solent recording, 16 radars | none | 48 | 28 | 4.90 |
| | all | 50 | 29 | 5.47 |

Every promise held in all four. In `reference` the busiest channel went from 61% to 85%, and the slowest
input of the root after the start from 156 to 182 ms of CPU. The disk figure includes the first copy of each name.

The Solent recording is from [Stone Soup](https://github.com/dstl/Stone-Soup) (MIT). It holds decoded
positions, so the sentences of `up` and of `tools/check_transponders.py` are generated. No continuous
log of received sentences was replayed. Of the distinct messages in the tests of pyais 3.3.1 (MIT) that have a
type we use, 95 gave the same MMSI, position and name as pyais. The other 24 were truncated, virtual, without a
position or a name, or fragments of different messages.

## On the radio

A node with an input reports at least every 2 cycles. It sends its new fixes to the root merge once a
cycle, in the idle half and at the lowest priority. A fix takes under 30 bytes, with a 16-bit digest in
place of its description. An address that is heard without a position takes 7 bytes every 5 cycles. On a busy channel a radar sends them every second or third cycle.

| the root replies | when |
|---|---|
| send the description | it lacks that digest. It asks one receiver for each, so a name crosses the radio once |
| the ID of its track | that has changed. Each fix repeats it, so a partition keeps the ID, and the leader names a partition's ID in `replaces` |
| repeat a description or a statement | a differing value hides it, and its last observation decides which is newer |
| forget this fix | it has a newer one, which would time out sooner |
| pause this address for 60 to 120 s | another node already reports it |
| resume it | the reporting node is out of contact, or its fix is late |
| a new epoch: send everything | the root merge is new, or has not heard this node for 6 cycles, or the node has reported to another |

## Association

After each picture the root compares each new fix with the radar tracks nearby, by the [fit](association-model.md#the-terms-of-the-score) of
radar sources. When a cycle closes, only its new radar tracks are tested.

- Each pair has a balance: its time together less its time apart, down to −300 s. A pair with a negative balance is two
  targets. Time together counts more at speed, and only at speed for a neighbour that a radar has held beside the transponder's echo.
- A ship at rest would report its departure, so a track must also match its velocity.
- Of two transponders at one echo, the one that has it keeps it, unless the other fits much better on average.
- A position that its address cannot have reached is a second transmitter, or a jump if the first then stops.
