# Recognizing a target after a gap, and learning the tails

## The problem

Of 35 seeds of `search` that failed for another reason than `balance` (seeds 1 to 600), about half had a target that
reappeared after a gap. On `rejoin`, one target that is not recognized within 300 m of its prediction costs about
130 ambiguous cases, where a run allows about 105, and one false merge is a violation. The score treated the
position and the velocity after a manoeuvre as independent, and so had to be wide in both.

## Options

`rejoin`, seeds 1 to 32: violations and ambiguous cases of `exactly_once`, summed. Each row adds to the one before,
unless it is indented.

| model | violations | ambiguous |
|---|---|---|
| before | 136 | 2,544 |
| After one manoeuvre, the offset lies along the change of velocity | 81 | 723 |
| &nbsp; with a margin of 0.3 nats in place of 1.5 | 141 | 163 |
| The tracks that began in the gap compete for the stale one, also beyond 300 m | 36 | 1,027 |
| &nbsp; with a margin of 0.7 (24 seeds) | 73 | 278 |
| Wider changes of speed (sigma 7 m/s for 4, in 40% of the manoeuvres for 30%) | 34 | 859 |

The margin only trades one error for the other, so it stays. The second change came from reading the false merges:
in each, the true target was in the picture too, 250 to 900 m from the prediction, where the density was cut to zero.

The same conditional offset now serves short gaps. It rejects an aircraft on the opposite course 1.7 km abeam, which
had taken an ID (seed 46). A track whose sources have ended hides nothing, so it needs no margin and no radius.

`search`, seeds 2001 to 3200, failures other than of `balance`: 87 before, and 51 with these changes and the ones
under "Labels of another root merge".

## What failed

- **Listing only the last ended source**, so that a radar which has rebooted is not named again. The track then
  looked like clutter that every other radar had missed, and 4 of 600 seeds lost an ID. Only sources that an earlier
  picture has already dropped are forgotten.
- **The age of clutter as of its last data**, by itself. It is right, but the misses were counted as of now, among
  radars that had not been heard then. 9 of 1,200 seeds kept a stale duplicate. The radars of the successor no longer
  count as misses.
- **A limit of 25 m/s² on sharp turns.** `air-formations` turns at 66 m/s², and fell from 32 to 28 of 32 seeds.
- **Two tracks that one radar held together are distinct**, as a cost of 20 nats for live tracks. Sources of moored
  boats are often swapped, and `harbour-restarts` went from 91 to 172 violations. It is kept only for an ended track.

## Labels of another root merge

A partition passes an ID on to the restart of a source. Until the radar had uploaded that, another root merge fused
its data into the old source's track, once 16 km away. Such a source now travels with its number until the new scope
has answered. A report that crosses a marginal link between two partitions is recognized by its label version.

An upload now states the age of each source. Before, each looked new, and could be the restart of anything.
That exposed a second error: the source that it displaces was ended at the upload, and so overlapped it.

## Tails

Violations of `exactly_once` on seeds 1 to 32 (`small`: 64, `harbour-restarts`: 16). "Field" is a tenth of `field`.

| model | field | `small` with `detection_share` 0.9 | `small` | `arctic-slow-scans` | `harbour-restarts` |
|---|---|---|---|---|---|
| Student-t with 26 degrees of freedom | 267 | 309 | 5 | 12 | 91 |
| Up to 4 nats for two tracks that have long stayed two, and no misses in a radar's first scan | 247 | 296 | 8 | 11 | 68 |
| the same on a later build, which the next rows use | 263 | 270 | 5 | 12 | 57 |
| a learned share of outliers | 216 | 334 | 9 | 12 | 93 |
| the same, with 100 degrees of freedom | 196 | 211 | 6 | 8 | 77 |
| and three times the local density | 151 | 163 | 2 | 8 | 78 |

A fixed outlier share of 1% gained 23% on field sensors and made 2.3 times the violations with Gaussian ones, which is
why it is learned. It settles near 0.0007 for Gaussian errors, and near 0.01 for Student-t errors with 5 degrees.
The local density had been summed over the five nearest candidates only, a third of the kernel in a lane.
A higher score for settled sources (10 for 6) gained 6% on field sensors, raised `impure_share` by 5%, and is not used.
These seeds chose the parameters; [figures.md](../docs/figures.md) has fresh ones.

A plot from nearly overhead was linearized at its own ground range, where its error is kilometres, and so fitted an
aircraft 15 km away on the other side of the radar. It is now linearized midway to the track.

## The checker

Two definitions changed, because they failed pictures that were right:

- A node that passed to another partition root was blamed for ends that only the earlier root had learned. The new root
  now answers for the ends since the partition last changed. An unchanged root merge still answers for all.
- The freshness test compared the change of a track's error with the new noise also when the last picture was a
  prediction over a minute. Two of 1,200 seeds raised a false alarm as a partition healed. Such a sample has no angle.
  Skipping it whole [excused a mutant](independent-promise-check.md#fourth-check), so its dead reckoning still counts.

## Turns between two scans

Two of 2,400 seeds broke `true_picture`: the fused velocity was over 1.2 times as wrong as that of the best radar. In a
turn, a mean of observations of different ages trails the newest one. A radar now continues an acceleration that two
successive updates have shown. The RMS velocity error over that of the best radar, on one seed each:

| scenario | straight | continued |
|---|---|---|
| the two failing seeds | 1.21 and 1.40 | 0.74 and 0.75 |
| `air-formations`, global and partial pictures | 0.33 and 1.81 | 0.19 and 0.08 |
| `arctic-slow-scans` | 0.81 | 0.66 |
| a tenth of `field` | 0.99 | 0.75 |

On five seeds of the last, `exactly_once` had 19 violations without it, 10 with the velocity alone, and 8 with the
position too.

## Two faults that the search found

- A leader that lost its majority for about a second, without losing its term, started a new merge from the saved
  picture while its last proposal was still in the log. Both were saved, so IDs were issued twice and ends were lost.
  One of 1,200 seeds showed it. With five roots and three full disks for 1.1 to 1.9 s, 28 of 30 runs did. The merge now
  waits for that proposal. 1,600 small networks with one or two repeated faults at drifting phases found no like fault.
- The end of a dissolved track named the heir of its last fragment, which could be a track of another target (1 of 6
  seeds of `reference`). It now names the track that has most of its listed sources. At first only an older one
  counted, and 1 of 64 seeds still failed, so a newer one now counts if no older one has any.

## Outliers at a start

The outlier term first began at a share of 0.003. It widens the whole covariance, which at a start is mostly the unknown
heading, so clutter joined ships 700 to 850 m away: 2 of 64 seeds of `reference` moved an ID in cycle 3. With a first share
of 0.00003, none of the same 64 did, and a tenth of `field` had 155 violations for 147.

## Two more from fresh scenarios

- A partition root published an inherited track with new data only once one of its radars had sent a request. Reports come
  first, so in `blackout` its first picture had 1,833 of 19,900 tracks. The rule now begins after three cycles.
- The six candidates of a slant plot were ranked by velocity alone. In the swarm of `air-raid` all have one velocity, so a
  new source stayed a duplicate 25 m from its track. It is now ranked by its ground position at each candidate's altitude.
