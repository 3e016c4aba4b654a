# The console

## Getting pictures into the browser

The binary stream needs its codec a second time, in TypeScript, so the first console read the JSON
stream. That suited only a LAN. It now decodes the binary deltas in a worker, and hands typed arrays to
the page. Bytes on `reference` with the whole sector, counted with `curl` in three runs:

| request | JSON | binary |
|---|---|---|
| the live stream, each second | 6.0 to 6.2 MB | 63 to 65 kB |
| the first picture | the same | 668 to 703 kB |
| a replay step of 1, 5 and 20 s | the same | 63 to 65, 86 to 87, 131 to 134 kB |

So live and replay together take 128 kB a second, and 197 kB at the highest speed. Three more runs
agreed, except that one step of 20 s, from the tenth second of a run, took 750 kB. Cropping to the view was not needed, and would have made the counts
and the search depend on it. WebAssembly would have kept one decoder, but needs a second Rust target in
every build. A test decodes frames of the Rust encoder and compares them with its JSON instead.

Behind a proxy limited to 2 Mbit/s, Chromium had its first picture of `reference` after 3 to 4 s, and then
stayed live on 63 to 65 kB a second in three runs. A replay was not run through that proxy.

Three other things would have filled a slow link. The clock check fetched the leader's status, 361 kB,
every 10 s. A late stream asked every replica for a keyframe at once, and a replay request was repeated
on the next replica after 200 ms; both now wait while bytes arrive. The network view still polls the full
status while it is open.

## Drawing

The page moves the tracks and culls them itself, in screen pixels, and redraws only when a fast track
has moved 0.2 pixels. deck.gl then needs no projection or custom shader, and a second renderer can take
the same arrays. I expected that second renderer to be a slow last resort. Measured in headless
Chromium at 1600 × 900 without a GPU, on a shared host, with all tracks in view, against the `fanout`
example with 0 clients:

| renderer | 20,000 tracks | 100,000 tracks |
|---|---|---|
| deck.gl on software WebGL | 1.2 frames a second | 0.2 frames a second |
| canvas, one 2-pixel `fillRect` for each track | 8 ms a redraw | 149 ms a redraw |
| **canvas, prerasterized symbols and vectors copied into one image** | 18 ms a redraw | 60 ms a redraw |

The last is slower than squares at 20,000, but keeps shapes, headings and vectors. Zoomed in, it runs at
58 to 60 frames a second with either count. So the page uses deck.gl only if the browser has a real GPU,
which virtual desktops often lack. No machine with a GPU was at hand: deck.gl's frame rate there is
unmeasured, and the browser test covers only that it draws.

## What the screenshots showed

- Tinting the heads' regions turned watched sea grey, like unwatched sea. Regions are now outlines.
- In a partition, hundreds of age and "silent" labels hid the tracks. Crowds now get a sample of labels.
- The narration covered tracks, and has moved beneath the chart.
- A time field appeared when a replay began, which resized the slider under the pointer. It also showed
  `01/07/2027 05:05 AM`. It is now always there, in ISO form and UTC.

## The build

`npm ci` takes 10 s and 250 MB, so the build script installs into `web/node_modules`, shared by all
profiles, and only when the lock file is newer. Its first version then removed a developer's linters.

## Land, and the download

Natural Earth's 1:10 million land is 3.1 MB as TopoJSON, or 12 s at 2 Mbit/s. Its 1:50 million set is
546 kB, but too coarse for a sector of 100 km. The build therefore cuts the fine set into tiles at three
zooms: 1.3 MB in the binary, 36 kB for the largest tile, and 4 kB for the tour. The source is cut along
the antimeridian in Chukotka, which shows as a line of coast on that meridian.

The script turned out to be the larger download:

| step | before the first picture is drawn |
|---|---|
| one script, not compressed | 2,084 kB |
| gzip | 611 kB |
| and deck.gl loaded on demand | 76 kB, with the style, the worker and the tour's tile |

With Chromium throttled to 2 Mbit/s and 50 ms, the tour showed after 1.6 s. With `?webgl` it showed after
2.5 s, and deck.gl took over at 5.1 s (one run each).

I expected land to slow a drag. Mean milliseconds a frame in three runs, with 20,000 synthetic tracks and
600 radars on the coast of Norway, on the plain canvas at 1600 × 900, on a loaded host without a GPU:

| metres a pixel | no land | land | land, background moved by CSS |
|---|---|---|---|
| 20 | 39, 35, 29 | 35, 27, 39 | 17, 17, 21 |
| 300, all tracks in view | 83, 83, 76 | 63, 85, 82 | 22, 19, 22 |
| 5,000, Europe in view | 23, 25, 25 | 37, 40, 41 | 20, 21, 19 |

Land costs only on the scale of a continent. The rest was the background's 1,200 circles of coverage, so
the background now slides during a move. It is redrawn with each picture, after 120 ms of rest, and after
200 pixels. The last column is a later run whose drag of 180 pixels stays within that distance; a longer one
pays one slow frame for each 200 pixels. At rest every case takes 17 to 20 ms.

## Positions and short IDs

`geo-coordinates-parser` refuses whole degrees such as `63.0, 4.5` by design. The console instead splits
the text into two angles and checks their form, and `geodesy` converts each.

A partition's sequence has up to 14 digits, so that it is never reused. Shortening it in the API would
break that promise, so only the console does. Six digits are unique among a million consecutive IDs. A radar's own
picture does not number consecutively, so search lists the full IDs if two share their short form.
