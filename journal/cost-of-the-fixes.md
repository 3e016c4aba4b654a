# What the bug fixes cost on `reference`

`trackmesh up reference --seed 9100 --duration-s 60`, release builds, on an otherwise idle AMD EPYC of 32 cores.
The two commits ran alternately, three times each. Every run kept every promise.

| figure | aedcfb8 | cc073a6 |
|---|---|---|
| p99 track age, ms | 127, 123, 124 | 199, 205, 207 |
| CPU, cores | 3.71, 3.48, 3.58 | 3.94, 4.11, 4.03 |
| radio, MB a cycle | 4.43, 4.42, 4.25 | 4.43, 4.42, 4.47 |
| archive, bytes a track | 4.20, 4.26, 4.26 | 4.18, 4.19, 4.20 |

In a run this short, one slow cycle sets the p99. The searches for a
misalignment after a picture were the first suspect: on `field` they raised the slowest root input from 96 to 142 ms.
But they do not run on `reference`: in a CPU profile of `simulate reference --seed 9100 --duration-s 20` (dev build), none of about 4,500 samples
was in the search. The largest function of the bias estimation had 0.27%, and no function over 3.1%.

## The cause

Only every fifth cycle is slow, and a simulated run has no such period. In that cycle every radar syncs its
`cycle_offset` file, so that its cycles continue after a restart, and under `up` all 600 share one disk. With the data
directories in memory the period and the difference disappear. Same method; every run kept every promise.

| p99 track age, ms | aedcfb8 | 1aed476 |
|---|---|---|
| on disk, 60 s | 131, 132, 137 | 199, 197, 213 |
| `--data` on tmpfs, 40 s | 124, 120, 132 | 138, 121, 123 |

Deployed radars each have their own disk, so the write was left as it is.

## Four scenarios

`trackmesh up SCENARIO --duration-s 45` with `--data` on tmpfs, on seeds 9100, 9200, 9201 and 9202. The same machine type,
three alternating runs. The host delayed the virtual CPUs most in the second run of each commit.

| scenario | p99 in ms, aedcfb8 | 8c86171 | median cores, aedcfb8 | 8c86171 |
|---|---|---|---|---|
| `reference` | 133, 241, 128 | 124, 199, 135 | 3.96 | 4.02 |
| `field` | 232, 266, 203 | 212, 212, 212 | 4.26 | 4.33 |
| `narrowband` | 293, 354, 393 | 340, 314, 328 | 3.70 | 3.96 |
| `shared-channel` | 745, 749, 685 | 749, 660, 377 | 4.27 | 4.63 |

No median p99 is above the earlier range. Only `field` broke promises: 2, 2 and 1 violations at aedcfb8, and 10, 2 and 7 at
8c86171, of which 5, 2 and 3 were of `exactly_once`. Each commit ran its own checker, and the later one excuses less.

## After the last fixes

The same method, on `reference`. Every run kept every promise.

| | aedcfb8 | 21ca39c |
|---|---|---|
| p99, ms | 123, 131, 132 | 129, 130, 143 |
| cores | 3.74, 4.03, 3.89 | 3.82, 3.84, 3.80 |
