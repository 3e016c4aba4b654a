# Late track lists

## The problem

A radar reported when its list arrived, and the root waited for it. One late list therefore delayed
every client's picture. A list that was steadily 920 ms late looked like a wrong sensor clock, was
redated, and was shown as fresh.

## Options

| option | result |
|---|---|
| Report on arrival (the old rule) | with a tenth of the lists 100 to 900 ms late, the slowest picture came after 423 ms |
| Always report the held list at the start of the cycle | not built: a punctual list arrives a moment after the start, so all data would be 1 s older |
| Report a punctual list on arrival, and else the held list after 90 ms | slowest picture after 100 ms. With punctual lists, a median of 5 ms, as before |
| A wait that adapts to each feed's jitter | not built: it would gain at most 90 ms on irregular feeds, and cost a second of age whenever a busy host delays a punctual one |

The figures are of one root and three native radars with five tracks each, on loopback, over 60
cycles, one run each on a busy machine. The new version was a dev build and the old a release build.

A time stamp in the past is now believed. A clock that is behind cannot be told from a delay, and
only one of the two mistakes shows old data as fresh. A clock that is ahead can be told, and is still
corrected.

## Wrong guesses

- The first version waited only if a list had been punctual within 5 s. After a pause that ended at
  0.94 s of a cycle, the backlog's last list was reported 2 ms before the punctual one arrived, and
  the fault search found a wrong age. Now a feed is waited for until it has been late for 2.5 s.
- The feed counted as working as soon as a list arrived. After the same pause, the radar told the
  root so before it had reported, and a double followed. It now counts from a report.
- A sender with a phase of its own, such as 0.2 s, is not late, but its lists always wait 0.8 s. Its
  older tracks would have been coasting for good, so that wait is added to its latency.
- CAT062 and TTM lists were built on the second of the wall clock. With a clock 300 ms off they would
  all be late, so they are now built on the network's second.
