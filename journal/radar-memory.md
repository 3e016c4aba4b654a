# The memory of a radar

## The problem

The largest radar took 64 to 70 MB on `reference` and 103 MB on `afloat`, against a limit of 64.

## Where it goes

A radar without load has 25 MB resident, of which **22 to 24 MB are pages of the program**, shared by all processes of a host. Its text grew from 25 MB at
4375386 to 35 MB, and the kernel maps 64 KiB around each page that runs. It has 3 or 4 threads. So about 40 MB are left for the heap.

A sampling allocator that tags each block with the running node gave the peak of each radar's live heap in `simulate afloat`, 16 cycles:

| radar | live MB | largest parts, MB |
|---|---|---|
| median | 3 | |
| in the corridor, cycle 3 | 25 to 37 | matching announced labels: converted reports 9, associator 7 to 14; its own lists and labels 7 |
| client of the whole picture | 15 | up to four versions of the tiles 8, two pictures 4, sources 2 |
| all three roles, with that of a head | 33 | the above, bases of reports 5, the head's entries 4 |

The resident heap is up to twice the live one, because mimalloc keeps freed memory for 1 s.

## What each change gained

Real processes on 32 cores, three alternating runs of `up reference --duration-s 24` and `up afloat --duration-s 20`. The first column is from earlier, longer runs.

| | before | the matching frees its reports before the assignment, and reserves its vectors | and freed memory is returned at once |
|---|---|---|---|
| `reference`, largest radar, MB | 64 to 70 | 57, 58, 60 | 51, 52, 49 |
| track age p50 / p99, ms | | 129 / 166, 129 / 166, 122 / 135 | 132 / 244, 135 / 162, 124 / 147 |
| `afloat`, largest radar, MB | 103 | 91, 90, 98 | 78, 76, 78 |
| p99 ashore, ms | | 558, 427, 380 | 266, 233, 228 |

Returning memory at once costs `reference` 2 to 6 ms at the median. The host took more processor time from those three runs, most of all from the first.
Why it lowers the p99 of `afloat` is not traced. A delay of 50 ms gained nothing for clients of the whole picture (46 to 49 MB, against 41 to 42; one run).

## Wrong guesses

- **The bases of reports.** They and the head's entries were two thirds of the heap in a strip of 42 radars, whose three heads had four times the usual load.
- **The grouping at heads.** The peak of the cold start is on every radar of the corridor, head or not.

## What is left

`afloat` exceeds the limit by 12 to 14 MB. Pictures could share the tracks of the tiles, which would save 4 MB. A smaller program would help every radar.

## On a saturated host

`up scale --duration-s 30` on 32 cores, three alternating runs, with freed memory returned at once and with that change reverted:

| | at once | after 1 s |
|---|---|---|
| p99, ms | 5,587, 2,602, 4,635 | 3,222, 4,851, 1,783 |
| cores | 18.8, 17.1, 19.4 | 16.5, 19.3, 17.5 |
| violations of `exactly_once` | 3,810, 5,060, 4,827 | 408, 592, 260 |

So it does not explain why `scale` is slower on one host than at 4375386, but it multiplies the violations there by ten. It is kept for the memory
of `afloat`; the comparison is worth repeating on machines that are not saturated.
