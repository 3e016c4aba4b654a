# Reports without shared state

## Problem

The radio limits the track age, so bytes per track matter. Deltas against acknowledged state are smallest, but they tie a sender to one receiver.

## Options

Calculated for the default sensor (15 m × 0.2°, 1 m/s, correlation time 5 s):

| encoding | bytes a track | airtime at a corridor radar (5,100 tracks, 10 Mbit/s) |
|---|---|---|
| fixed 16-byte records | 16 | 65 ms |
| **columns fitted to each frame, steps of half a sigma** | 6.7 | 27 ms |
| deltas against the last acknowledged cycle | about 2.5 | 10 ms |

Deltas would gain about 17 ms at the corridor radars and about 30 ms at the busiest root radio. They would lose what makes faults cheap: a frame could no longer be combined by whichever node holds it, and a new head or leader would need a full resend just when the network is disturbed. The self-contained encoding was chosen.

## Details

- The cross-range sigma follows the range, so it would cost 4 bits a track. A floor and a slope in the header predict it, and the column of ratios takes no bits when the model fits.
- Surface and air velocities have separate columns: 14 bits against 20 for the pair.
- The Rice parameter comes from the mean bit length, not the mean value. One partition ID among global IDs is a gap of 2⁶³, which would otherwise set the parameter for the whole column.
- Scale values are small floats cut from the bits of an `f32`. That needs no logarithm, and is identical on every machine.
