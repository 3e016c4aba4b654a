# Marks, emergencies and NMEA on other displays

## The problem

A track that an officer had named and marked hostile left as `a-u-S` without its name, a beacon was a track like any other,
TLS needed a proxy, nothing fed a chart plotter, and exports had no marks.

## Decisions

Only the kept options were built.

| question | rejected | kept |
|---|---|---|
| The sentence for plotters | TTM: it is relative to a radar, and the picture has none. TLL alone: it has no velocity, and many plotters take it for a waypoint. AIS only for the tracks with an MMSI: it would omit the dark vessels. | Both `tll` and `ais`, the latter with substitute MMSIs that no country has. |
| Stale tracks on a plotter | Their dead reckoning: neither sentence can show an age. | They are lost, except in distress. |
| Target numbers | Those of CAT062, which take the number that has been free longest, and so pass 999. | Freed numbers first, after their end has been sent five times. |
| The end of an emergency | Expiry: a TAK server repeats an emergency until it is cancelled. One cancellation: a datagram can be lost. | Ten cancellations. A restart of `publish` forgets them. |
| The server's traffic under TLS | Discarding the ciphertext, as for TCP: TLS 1.3 refuses a client certificate after the handshake, in an alert that must be read. | Decrypted and discarded before each picture. |
| Marks in the history of one track | Fetching the annotations of each cycle in `export`: one whole picture for each row. | The cursor of the track also follows the section of the annotations. |

`tools/check_displays.py` passes against taky 0.10 with mutual TLS, pynmea2, pyais and GDAL 3.6. TAK Server, ATAK and OpenCPN were not run.
