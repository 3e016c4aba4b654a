# The picture encoding and the archive

## Problem

The archive may take 5.8 bytes per track and cycle. Any cycle must read back in 200 ms, and one track's last hour in 500 ms, although that hour is 280 MB. The same encoding is on the critical path three times.

## Encoding

Residuals against dead reckoning, in Rice-coded columns. An inserted track is a residual against a blank one, so a keyframe is a delta against nothing and there is one code path. By calculation that wastes 1.3 of a keyframe's 35 bytes a track, or 0.02 bytes a cycle.

| workload | bytes per track and cycle, keyframes included |
|---|---|
| sample pictures, 20,000 tracks, 7 sources, 2,400 source changes a cycle | 3.91 |
| simulated `failures` | 4.33 |
| simulated `blackout` | 4.54 |

Choosing the Rice parameter by a track's domain would save about a bit a track. It was left out, because a block could then not be parsed without the whole base picture.

## One track's history

| option | cost for an hour |
|---|---|
| decode every picture | 7 s, from the decode time |
| a second index by track | more writes on every replica, and more to refill |
| **blocks of 256 tracks that parse alone, and a cursor that follows one index** | 95 to 190 ms, with every checksum verified |

## Speed

`cargo bench -p trackmesh-archive`, medians in ms. The three versions ran side by side on a machine with a load of 45 to 55 on 32 cores, so compare the rows and distrust the absolute values.

| change | encode | decode |
|---|---|---|
| first version | 2.45 | 4.61 |
| Rice codes in batches | 2.15 | 3.91 |
| load the reference counts of a block's source lists before cloning them | 2.14 | 1.93 |
| the same prefetch in the encoder (a separate run; reverted) | 2.09 | 2.07 |

I expected the bit codes to dominate. The decoder in fact waited for 20,000 cache misses, one at a time, because the atomic increment of `Arc::clone` does not overlap with the next. The aim of 0.5 ms was missed. A follower decodes while its acknowledgement travels, which hides one of the three steps.

## Files

A keyframe every 60 entries costs about 0.6 bytes per track and cycle, and bounds both a restart and a read at 60 decodes: 150 to 180 ms under that load, the same with an hour or 30 days of segments. The span of a sealed segment is its file name, and directories are listed in the background, so there is no index that could disagree with the files.

Refilling by whole files was rejected on paper. Replicas cut segments at different indexes, so a gap of 20 entries would move two files, 10 MB, over the radio. A replica instead extends the segment before the gap entry by entry.

The checks of history and the refill run on the replica's thread, a segment at a time, and only in the 600 ms after a saved picture.

## The velocity of slow targets

A step of 0.1 m/s cost a vessel at 2.6 kn up to 2.75°. A finer step for every track would store over 4 more bits of noise for each axis. Instead, a steady track below 10 m/s has a remainder in steps of 5 mm/s, in two columns that are nearly empty for noisy tracks. The picture then costs a target at 1 kn under 0.5° and 0.01 kn. Over 40 cycles, the archive of `small` stayed at 3.90 bytes for each track, and that of 7 boats with `field`'s sensors went from 5.24 to 5.25.
