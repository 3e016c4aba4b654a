# Judging 600 clients on radars without storing their pictures

## Problem

No recording client sat on a radar outside a partition, so `up` passed while 30 crews got no global picture for 97 s. The recorder stores each distinct picture, and 600 boxes are 600 distinct pictures a cycle.

## Options

| option | cost on `afloat` | verdict |
|---|---|---|
| Store every view, and run the whole checker on each | estimated: 9 MB and 600 matchings a cycle. Every check would need to know that leaving a box is no end | rejected |
| **A digest of each view, compared with the saved cycle cropped to its box** | measured, 30 cycles of seed 4411: 1.9 MB of digests, 2.7 MB of saved cycles and 3.4 MB of partial fragments, beside 6.3 MB without them. `verify` takes 5.8 s | chosen. The saved cycle is judged once, and equality carries that to each client |
| One digest for each tile, with its cycle | built, and deleted before it ran | The API never serves a view of mixed cycles. One that did would differ from its saved cycle |

The digest of a box is a sum over its tracks, so the checker hashes each saved track once. The saved cycles come from the read-back of a replica, because a cycle may reach only radars.

A partition has no saved cycle. Each distinct track of its views is stored once. A view must equal the partition's whole picture if a client has that, and otherwise the union of the views. In a stable partition it must also hold each due target that lies 6 sigma inside its box. Doubles, IDs and coverage are judged only through the whole picture.

## The checks on the old product

60 radars, 2,000 targets and a shared channel of 2 Mbit/s, simulated with seed 2. With 30 whole-picture clients, 10 waits exceeded 3 s, and the p99 afloat was 4,228 ms. With 60 boxes of 30 km and the roots cut off for 12 s, `partial_label` had 38,760 violations.

## Wrong guesses

- The first simulated clients with a box got no picture at all. I searched the node, but the simulator's host dropped every cropped picture, since no client had needed one. The new 3 s check found it.
- `afloat_age_ms` has a sample for each target, so the 30 whole-picture clients give about half of all samples. Its p50 was 6.4 s in a run with only 36 gaps.
