# Corrections by hand

## The problem

Two boats 33 m apart, each seen by another radar, were one track, and two reports of one ship 390 m apart were two.
An officer could see that and not change it. A correction has to take effect within 3 cycles, hold against an
associator that retests every binding, survive a failover, and be reversible.

## Where it is applied

Only the kept option was built.

| option | verdict |
|---|---|
| Rewrite the finished picture, as marks do | The registry and the labels of the radars would disagree with it, and heads would go on fusing the split sources. |
| Send the request to the root merge, and confirm its effect | A second write path, whose outcome depends on a worker thread. A failover between effect and outcome could apply it twice. |
| A record in the annotations that the registry carries out (kept) | The edit path is unchanged. Picture N saves the record as pending, the registry applies it in the idle half, and picture N+1 saves the effect together with the new state of the record. |

The registry gets the records at the proposal of N, not when N is saved. Otherwise `reassociate` could change the
tracks first. If N is never saved, the merge restarts from the log anyway.

## What binds the associator

| design | result |
|---|---|
| Lock every source of both parts of a split in its track | Not built. A source that its radar moves to another target could never leave, and a restarted one had no lock. |
| The two IDs exchange no source | Failed on seed 2 of the simulated failovers. A split source joined a neighbour, left that for a new track without an ID, and returned from there. |
| The IDs, and each listed source against the other ID (kept) | Holds. Sources are still free to go to any third track. |

A restart of a split source fits the other part best, which is why the two were one. So a radar that has just lost one
part is reserved for it, for the 10 cycles of a break.

A merge needs the opposite, so its sources count as confirmed whatever the heads find. The usual fusion then excludes
one of two inputs that disagree. A merged track fuses all, and half of their spread is added to its error.

An officer can be wrong, and a merge of two targets hides one. It therefore lapses once its parts have diverged by 500 m.
A drop lapses for the same reason when its track begins to transmit.
That was not enough: in 2 of 5 cases, a boat that started at a dropped echo took the track along, and entered an alarm zone unseen.
A lapse at each new source would show every restarted clutter track again, so it also needs the track to have moved.

## Found by random corrections

40 seeds of 250 cycles, with one correction or undo in each cycle, restarts of sources, and a failover in 5% of the cycles:

- A new leader knows only the radar position of a bound transmitter. After a rebinding to a distant echo, the next fix
  was out of reach and started a second transmitter. The root state now says that an officer has bound it.
- A track that a correction creates can merge before any picture has shown it, and `ended` then named an unknown ID.

**Wrong guess:** that two single sources 390 m apart stay two in the test sector. In open sea the associator merges them,
so the first tests of a merge asserted nothing. They use 700 m.

## Time to the effect

`npm run bench:corrections` in `web`, on real processes, in seconds from the request until the client sees the effect. The 200 tracks ran on a
busy host, and `reference` and `scale` three times each on 32 cores, at 6762a70e. In the rounds that completed, no effect came later than 3 cycles after its request.

| tracks | API: split | its undo, a merge | API: drop, or its undo | command: split | console: split |
|---|---|---|---|---|---|
| 200 | 1.4–1.8 | 1.3–1.9 | 0.04–1.0 | 1.2–2.1 | 1.2–2.1 |
| 20,000 | 1.0–1.8 | 1.0–1.6 | 0.1–0.9 | 1.6–2.1 | 1.4–2.1 |
| 100,000 | 1.2–1.3 | 1.3–2.0 | 0.1–0.8 | 1.3–2.0 | 2.9 and 6.8, without a GPU |

Three of the six rounds at 100,000 tracks failed, in the two runs whose processors waited 255 and 388 s for their host: one request got 504, and
two splits were saved and were not active 10 s later.

That was reproduced by stopping 40% of the processes for up to 2.5 s at a time, while splits were requested. Those two rounds logged too little
to tell their own cause, so each lapse is now logged, and the benchmark prints the last state.

| tracks | saved | active at the next reading | of those after over 10 s | without effect | refused: 409, 503 |
|---|---|---|---|---|---|
| 2,000 | 362 | 362 | 0 | 0 | 7, 31 |
| 100,000 | 176 | 175 | 7 | 1 | 15, 9 |

No correction stayed pending after a newer picture, so a late one had waited until such a picture could be read. The one without effect split a track of two sources, which the
registry found changed when it came to apply it. On 4 cores `reference` gave almost no pictures, and 16 of 20 requests got 504. **Wrong guess:** that a
worker which is a picture ahead overwrites a saved record. The records reach it before its next job.

## The undo of an answer to a hint

The associator scores only young or hinted tracks, so a hint that an answer had removed never returned. The undo now restores the hint, and the
associator keeps or drops it. Two further causes showed only with a failover: the undo of a rejection removed its record at once, so that a
successor never saw it, and the start of a track was saved only while it had a hint.

## What a drop can still hide

A vessel without a transponder that has the position and the velocity of a dropped echo can join that track. [Later work](parts-of-corrections.md) ends the drop of a moving track that manoeuvres.
