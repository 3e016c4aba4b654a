# Links that drop long frames

## The problem

A radio that dropped IP packets over 1,000 bytes left 47 to 53 of 200 ships in the picture, and `status` showed no alarm. Beacons, acknowledgements and requests are short, so the link looked good, while every full report was retried until it expired.

## Options

| Option | Result |
|---|---|
| An alarm only | The ships stay hidden until somebody reconfigures the fleet. |
| The origin lowers its packet size | It does not learn of a limit behind a relay. Not built. |
| Hellos spread the smallest size | One false detection would shrink every frame of the network. Not built. |
| **The link splits the frame** | Chosen. It is local to one hop, and changes no packet, route or report. |

Detection uses the frames that are sent anyway: 16 lost ones that are longer than all that arrived meanwhile, five of them directly followed by a shorter one that arrived, and at least half of the shorter ones delivered. An outage fails the second condition, and a bad link the third. No limit was set in 300,000 random frames at 10 to 50% loss with outages.

## Measurements

On real processes with that limit, all 200 ships are fresh in 8 of 8 pictures, after 31 dropped packets. In the test network, with 10% loss and one report a second:

| Longest frame, bytes | Reports lost before the limit is found: on the first hop | behind a relay |
|---|---|---|
| 1,150 or 972 | 1 | 8 |
| 548 | 4 | 13 |
| 300 | 8 | 18 to 19 |

A relay is slower, because it sends fewer short frames on that link.

## Wrong guesses

The first receiver held the segments of one body. Copies of a report leave in a row and arrive mixed, so behind a relay only about half of the reports arrived at 548 bytes. It now holds 16 bodies, and all arrive.

A byte policer drops long frames first, so it passes for a size limit, and segments add to its load. With 1,500 tracks and 20 kB/s into each root, three runs of 21 s had 4 to 6 global pictures with segments, 5 to 11 without them, and 8 to 12 in the release. At 23 kB/s all had 12 to 17. Two remedies were undone:

| Remedy | Why it was undone |
|---|---|
| No segments for 5 minutes after short ones fail too | It did not help behind the policer. After a restart it also took a true limit of 600 bytes for one, and the tier saved nothing. |
| No segments on the backbone | A limit below 1,200 bytes then stops all saving. That is worse than fewer pictures on a link that is too slow in any case. |

## Later: padded probes

With one report a second, the 16 losses took up to 19 s, in which the radar was shown as watching. Segmenting after a few losses would have hit every outage, so the test stayed as strict, and now gets its frames sooner. Three lost long frames start a short probe. If that arrives, rounds of three long and three short probes follow, first at the lost length and then at each new limit. In all eight cases of the table, 20 of 20 reports now arrive after the limit appears.

Probes are not sent on a saturated channel, where timeouts are mostly late acknowledgements, or on the backbone, where a policer would look like a limit sooner.

A report used to test the limit. If it had first been lost together with an acknowledgement, it was shorter than the lost length, and never lifted the limit. A probe of that length does.

## Cost and limits

The loss of one segment costs the whole frame: with seven segments and 10% loss, 1 report of about 140 missed its lifetime. A node that never sends a long unicast frame finds no limit, so its long hellos stay lost. The alarm is on the sender, which `status` on a root does not ask.
