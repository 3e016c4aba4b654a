# Times of the sensors, alerts and displays

Each is one run of real processes, on a host of 32 cores with a load of 60 to 170, so the wall times are upper bounds.
[Corrections](corrections-by-hand.md#time-to-the-effect) and [searches](search-index.md) have their own tables.

## Sensors

`tools/time_sensors.py BINARY TRACK_COUNT`, in the development profile: one root, and one radar node for each 1,000 targets at rest. The times are the range of five new targets,
from the first message until an HTTP client has the track. In every run all tracks became fresh.

| format | 200 tracks, s | 20,000, s | 100,000, s | cores at 100,000: root, one radar |
|---|---|---|---|---|
| CAT062 | 0.4–1.0 | 0.2–1.0 | 0.9–2.3 | 0.84, 0.013 |
| CAT048 | 0.2–0.4 | 0.2–0.9 | 0.5–1.4 | 0.84, 0.012 |
| CAT010 | 0.3–0.9 | 0.2–1.0 | 0.6–1.4 | 0.80, 0.013 |
| TTM | under 0.7 | 0.2–0.7 | 0.6–1.9 | 0.89, 0.015 |
| TTD | 0.2–0.8 | 0.3–1.0 | 0.4–1.4 | 0.77, 0.014 |
| TLL | 5.3–5.7 | 5.4–5.8 | 4.8–6.7 | 0.77, 0.014 |
| CAT021 | 1.9–2.3 | 2.1–2.9 | 1.2–2.7 | 0.39, 0.008 |
| AIS | 2.0–2.6 | 2.0–2.8 | 2.0–2.8 | 0.39, 0.005 |

TLL needs three scans of 2 s for a velocity. All input was UDP; serial ports, MAVLink and gpsd were not timed.

## Alerts and displays

`npm run bench:outputs` in `web`. The 200 tracks are `tests/marks.toml`, in the development profile. The others ran in release on one root, with 12 and 60 radars that are 16 km apart.
Five alarm zones cover everything, and the timed zone reports a `dwell` of 1 s.

| | 200 tracks | 20,000 | 100,000 |
|---|---|---|---|
| from the zone's confirmation to its alarm in the API, s | 10.0–10.1 | 7.1–10.4 | 9.6–15.2 |
| a webhook has it later by at most, s | 0.1 | 0.7 | 0.1 |
| the console has it later by at most, s | 0.1 | 0.2 | 0.8 |
| `publish` over TCP, processor ms and MB for one picture: CAT062 | 5, 0.007 | 55, 0.7 | 207, 2.3 (at its limit of 65,535 tracks) |
| Cursor on Target | 13, 0.09 | 98, 8.8 | 482, 44 |
| TLL | 5, 0.011 | 65, 0.9 | 387, 6.1 |
| AIS | 7, 0.003 | 58, 1.2 | 263, 6.0 |
| GeoJSON of the picture over HTTP, s | 0.02 | 0.96 | 0.79 |
| `export` of one cycle as GeoJSON, s | 0.97 | 2.35 | 1.40 |

## The gaps

| gap | state |
|---|---|
| A circle in a lane with aircraft took 3.5 s, the only figure beyond a stated limit | Fixed by [split legs](search-index.md#columns-and-split-legs). |
| A zone is tested every 5 s, and a duration needs two tests, so an alarm can be 10 s late at any size | Open. |
| Four pictures as Cursor on Target took 4.9 s at 20,000 tracks and 6.9 s at 100,000, where 3 s skips none | At 20,000 tracks it did not repeat: 15 pictures took 13.3 to 14.5 s over TCP and UDP in six runs, with a reader that only discards and 0.16 s of processor time for each. At 100,000 it was not measured again; `--bbox` avoids it. |
