# Searching the past

## The problem

The archive is a chain of deltas, so any question about an area decoded every picture: an export of a
2 km square took 41 s for each hour of 20,000 tracks. There was no search by MMSI. Eight exports at once
cost seven times as much as in turn, and after a start `/v1/timeline` waited for the check of the whole
archive, which is 72 minutes for 30 days.

## The design

Each sealed segment, a minute, gets one file outside the archive. It has one **leg** for each track: its
first and last position, and the largest distance of a saved position from the line between them. A leg
is certainly in a circle, certainly outside, or undecided. Only an undecided leg that could change the
answer is decoded. Legs are in buckets by address, so a search by MMSI reads one bucket of each file.

| option | verdict |
|---|---|
| A bounding box for each track and minute | Not built. An aircraft's box is 12 km long and never inside a small circle, so every crossing would be decoded |
| Exact times of entry and exit | Not built. They need the segment of each crossing, which in a lane is every segment: about 100 ms each, or 12 s for two hours. The answer has two cycles in which the track was inside, within 60 cycles of its first and last |
| Names in the index | Not built. About 23 bytes for each vessel and minute, as much as the leg. They are read from one keyframe |
| One database for all segments | Not built. Files follow refills, restores and retention by a comparison of names, and need no transaction |
| Labels as postcard options and enums | 12.0% of the archive below. With the kinds in one byte, 10.1% |

Replicas cut their segments differently, so their first and last cycles of a visit can differ, within the
tolerance. Their lists are equal.

The header of a file lists the cycles of its segment. After a start those give the timeline, before the check
has read the segments. The check itself is unchanged. `status` raises no alarm for it once the files are listed and no gap is known.

The reader kept one replay position, which concurrent exports took from each other. It now keeps up to 32.
Eight exports at once cost 1.1 times as much as in turn, and cost 7.2 times before.

## Results

`cargo bench -p trackmesh-index -- DIRECTORY HOURS TRACK_COUNT`, three times each, on 8 threads at the lowest
priority of a host with a load of 50 to 100 on 32 cores. The files were on tmpfs, so no figure includes a cold disk.
A quarter of the targets are in a lane of 20 by 2 km, and two thirds have an MMSI.

| | 24 hours of 20,000 tracks | 30 days of 100 tracks |
|---|---|---|
| index over archive | 576 MB of 5,681: 10.1% | 82 MB of 1,017: 8.1% |
| building it, on one thread | 241 s | 26 s |
| vessels within 2 km at sea, 2 hours | 0.71, 0.15, 0.15 s (45 tracks) | 0.04 s or less |
| vessels within 1 km in the lane, 2 hours | 1.58, 0.98, 1.03 s (4,470) | 0.03 s or less |
| the same with aircraft | 3.53, 2.98, 2.51 s (7,263) | 0.03 s or less |
| all tracks within 50 km, 2 hours | 1.08, 1.25, 1.50 s (20,088) | 0.01 s |
| vessels within 2 km at sea, whole archive | 1.84, 1.48, 1.76 s | 0.96, 0.93, 0.71 s |
| one MMSI, whole archive | 0.11, 0.12, 0.10 s | 0.88, 0.74, 0.65 s |

A circle's time grows with the range and the number of tracks, and not with the rest of the archive. By
extrapolation, 30 days of 20,000 tracks take 50 s for a circle and 3.3 s for an MMSI. The aircraft of the lane
turn back at its edges every few seconds, so their legs have large errors and most of their segments are decoded.

The generated archive has 3.3 bytes a track and cycle, since its sources never change. `reference` has 4.8 to 5.2.

A root process on the 30 days answered `/v1/timeline` 1.2, 1.6 and 1.4 s after its start, and a search for an MMSI
over all of it after 2.0, 2.7 and 2.2 s.

## Columns and split legs

| change | index of the 24 hours | the lane with aircraft, library calls on a busy host |
|---|---|---|
| postcard records | 576 MB: 10.1% | 2.2 and 1.8 s, after one starved run |
| Rice-coded columns, and legs split at their worst point while the error exceeds 250 m | 513 MB: 9.0% | 1.2, 1.3, 1.2 s |

The two changes were not measured apart. A further leg of a track now also omits its addresses, which can only shrink the file, and was not measured.

A release root with the index of 9.0% served the 24 hours from tmpfs, on 32 cores with a load of 300 to 370. Times are in seconds.

| query | `trackmesh find` | `GET /v1/visits` | processor time of the root |
|---|---|---|---|
| vessels within 2 km at sea, 2 hours | 1.67, 1.53, 0.51 | 0.32, 0.41, 0.37 | 0.8 |
| vessels within 1 km in the lane | 1.69, 1.24, 2.09 | 1.54, 1.65, 1.34 | 2.8 |
| the same with aircraft | 1.73, 1.72, 1.67 | 1.76, 1.88, 1.48 | 3.5 |
| all tracks within 50 km | 1.83, 1.92, 2.05 | 1.67, 1.39, 1.57 | 2.5 |
| one MMSI, 24 hours | 0.29, 0.24, 0.25 | 0.20, 0.19, 0.25 | 0.2 |

An earlier series, beside a network of 100,000 tracks that was being stopped and resumed, took 0.6 to 26 s: a search has the lowest priority, and so no bound on a
saturated host. There is no series on a quiet one.

## The live track age

`tools/time_under_searches.sh BINARY 2 60` against a `LOOP_COUNT` of 0, alternately, on 32 quiet cores at 97e1407f. Six loops made 55 searches a second,
each of which decodes the open segment, and doubled the processor time of the host, their own processes included.

| | p50, ms | p99, ms |
|---|---|---|
| without searches | 126, 125, 123 | 220, 206, 189 |
| with searches | 149, 143, 144 | 235, 224, 226 |

The median p99 rises by 9.7%, which is less than the spread of the runs without searches, and the p50 by 15%. The merging of matches has since moved to the
threads of low priority too.
