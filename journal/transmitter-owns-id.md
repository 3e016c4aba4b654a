# The transmitter owns the ID

[docs/identity.md](../docs/identity.md) describes what was built.

## The problem

A radar track was the target, and a transponder its attribute. A second ID lifecycle renamed each finished picture.
On real processes, without a fault: 10 of 10 pilot boats took a moored ship's ID, 5 of 5 boats without AIS were
`confirmed` as a moored ship, and 5 of 5 ships that stopped returned under a new ID. All three are now 0.

## Options

| question | chosen | not built |
|---|---|---|
| Where does the ID live? | In an ordinary registry track with a pin. `merge_track` and `end_track` keep a pinned ID, so every path obeys one rule. | A second layer of IDs, which labels, failover and partitions would have to translate. |
| Is a fix an element of the associator? | No. It has its own comparisons, with the same fit. A coasting track with a newer fix leaves the associator. | A fused input, which lets a false fix move a radar position, and puts 100,000 vessels on the fast path. |
| When does an address own an older ID? | When it is confirmed, or carries the track. | At once: a passing neighbour would then take the ID of a dark vessel. |
| Coexistence | A signed time for each pair, which speed multiplies. | The history of radar sources, which forgets 300 s apart after 30 s alongside, and favours frequent fixes. |
| A beacon, and a helicopter at a slow echo | Never one track; `possibly` links them. | Exclusions from earlier fixes. A failover lost them, and one outlier made them permanent. |
| AIS and ADS-B of one aircraft | One transmitter with two addresses. | Two pins on a track, which doubles every state. |
| A delayed fix | Compared with samples of the tracks at its time. | Prediction alone: a ship that turned got a second track, already at a delay of 15 s. |

## What each change gained

`silent_transponders` has 200 ships, half of them with false positions. Each row adds to the one before. The seeds
differ between the two groups, and the checker of the second also counts `probable` on a wrong track.

| change | failing seeds |
|---|---|
| the release | 10 of 60 |
| the first version of the pin | 11 of 60, 7 by a changed ID |
| a transmitter that has jumped cannot be displaced; a weak fit needs three fixes | 9 of 60 |
| credit falls with the cost; a holder that never fitted leaves the ID | 8 of 24 |
| only a bond of 40 s survives a wrong position | 6 of 48 |
| a first binding needs a clear fit and no crossing velocity; a stated length rules out a long hull | 2 of 48 |

On fresh seeds, against the release and without its `confirmed_early`:

| scenario | now | release |
|---|---|---|
| `silent_transponders` | 3 of 60 fail; 2 untrue ends, 2 wrong identities | 9 untrue ends, 4 wrong identities |
| `partition_with_transponders` | 0 of 8 fail | 2 of 8 |
| 310 targets, two failovers and a partition | no ID leaves its transmitter in 20 seeds | 4 seeds |

The explicit wire messages are 3% to 7% fewer bytes on the air in these runs, together with the other changes of that build.

## Wrong guesses

- **A fix is as sharp as it states.** Trackers trail a turn, so aircraft did not rejoin: 85 doubles in 6 seeds. The errors now grow with the
  acceleration that the fixes show, which left none.
- **Time together proves one target.** In the Solent recording a moored ship lost its echo, and took that of a neighbour 73 m away for
  402 s, as in the release. A track that a radar has held beside the own echo now needs a common voyage: 0 s.
- **A young bond is a chance encounter.** Not if a partition has it by label: a false fix took the ID in 4 of 30 seeds, and now in none.
- **The first scan tells a moored ship from a slow boat.** A gate that refused the boat also refused anchored ships. The binding is now
  `probable`, and ends when velocity and displacement both show a passage.
- **Hiding a carried track from the associator is enough.** Its restart then resumed another stale track. A new track with hints is now
  tested against the fixes first.

Vessels rafted within 30 m still have each other's radar sources in up to 8% of the Solent rows, with two radars of 20 m error. No ID passed
between addresses in five such replays of 58 minutes.

## 100,000 vessels

One of three roots heard 100,000 vessels every 10 s, with a 2 Mbit/s radio and a backbone; one run of the dev profile on a busy host.

| vessels | stale | picture age, ms | leader: cores, MB | a new beacon, s |
|---|---|---|---|---|
| 1,000 | 0 | 385 | 0.04, 79 | 1.0 |
| 100,000, heard by the leader | 0 | 625 | 0.58, 760 | 2.0 |
| 100,000, heard by a follower | 0 | 495 | 0.27, 709 | 1.0 |

After the leader, which was also the receiver, was killed, no ID changed, and no track was stale 15 s later. The release
showed 10,000 vessels, and left 3,938 of 5,000 stale on that radio.

The first version asked the mesh whether the node is the sink. Every replica of a majority is one, so a follower without a
backbone sent its AIS over the radio without a limit or an alarm. The path now follows the node that runs the root merge.

## Adjacent berths

Three moored ships, two radars with errors of 45 m, 40 seeds of 120 pictures. A bond was confirmed unless another transmitter fitted much better. The counts are `confirmed` on the own echo / on another:

| a rival keeps it `probable` unless its cost is higher by | 15 m apart | 30 m | 60 m | 100 m |
|---|---|---|---|---|
| no such rule | 6,742 / 5,138 | 9,590 / 2,290 | 10,772 / 1,108 | 11,880 / 0 |
| 0 | 4,737 / 2,564 | 8,211 / 617 | 10,732 / 50 | 11,880 / 0 |
| 1 | 159 / 159 | 938 / 23 | 9,912 / 10 | 11,880 / 0 |
| **2** | 0 / 0 | 90 / 0 | 4,008 / 0 | 11,870 / 0 |
| 4 | 0 / 0 | 0 / 0 | 266 / 0 | 10,650 / 0 |

I had believed that the error ended at 30 m. Only the status changes: a transmitter that never owned its ID could exchange it with its neighbour.
