# Feed health, several senders, and what CAT062 says

## The problem

Small feeds after public bug reports gave wrong pictures under default settings: `feed_ok` with no
usable data, one track jumping between two radars' targets 07, a ship as an aircraft, and a coasted
aircraft under a new ID.

## Decisions

**Only the radar proves that the radar runs.** Any valid sentence used to count, so a GNSS receiver
kept a dead radar's sea watched. The price is that a radar which is silent over an empty sea shows a
fault. A list is now built under a fault too, so that its tracks age and end, and so that a radar
whose feed has never worked is in the picture.

**Two radars on one port are both read.**

| option | why not, or why |
|---|---|
| Take the first sender | hides the targets that only the second has, with `feed_ok` true |
| Refuse both with an alarm | a normal bridge has two radars on one group, and would give nothing |
| Read both | every shared target is a duplicate, because fusion never joins two tracks of one node |
| Read both, and list a shared target once (chosen, until [each sender became a radar](sensor-input.md)) | costs one gate. Its first version swapped two ships 30 m apart in each list, so a pair now keeps priority |

**A UDP port is no identity.** Some senders use a new one for each datagram. So senders can be
indistinguishable, and track numbers need a test of their own: an update that cannot be of the held
target starts a second source, and the first ends unless it is updated within 1.5 scans. That one rule
covers a reused number, two senders with one number, and a single wild plot. Ending the first source
at once would have made two such senders end each other's track in every scan.

The native format promises unique numbers, and has stated sigmas that may be far too small. Its gate
is therefore 2 km and 20 sigma, against 100 m and 5 sigma.

**Latency and scan period are observed.** Only an update that advances a track's time is a sample.
Otherwise a relay that repeats one sentence would raise the latency with each copy, and stay fresh.

**Barometric altitude is a flag of the radar.** A flag on each track would be exact, but would pass
through every report, the fusion and the picture encoding. With the radar's flag, a geometric altitude
from a mixed radar goes out as barometric, and never the reverse.

**STTN is sent with both values at a start.** The bit must change at each renumbering, and `publish`
keeps no state on disk. A value from the clock would be right only half of the time.

## Wrong guesses

- I062/130 was preferred whenever present. In the real capture its SRC says "default height" and
  "height from coverage", and it is 2,519 ft below and 4,331 ft above the flight levels.
- I062/070 was taken as the time of the observation. The capture's plots are 3.25 and 4 s older.

## Quantization of slow targets

The largest errors at 2.6 kn, over all courses, from rounding east and north alone:

| step | course | speed | courses with over 2° |
|---|---|---|---|
| 0.1 m/s | 2.75° | 0.126 kn | 9% |
| 0.25 m/s, fixed by I062/185 | 6.05° | 0.234 kn | 56% |

A step of 0.05 m/s halves the first row, which is within 2° and 0.1 kn. JSON and Cursor on Target
rounded the speed once more, by up to 0.097 kn, and now have two decimals.
