# Recording a run without disturbing it

## Problem

`scale` has 200 clients and 100,000 tracks, and a run may last an hour. The checker needs every
picture and what each client got, but the recorder shares its host with the system that it times.

## What is stored

| option | size for `scale`, calculated | verdict |
|---|---|---|
| Every picture of every client | 200 times the archive, about 90 MB a cycle | Rejected. |
| Digests only, with pictures read from an archive afterwards | A few kB a cycle | Rejected: partial pictures and false global ones are in no archive, and the checker would trust the system under test. |
| **Each distinct picture once as a delta, and a digest for each receipt** | About 0.45 MB a cycle | Chosen. One hour of `small` takes 26 MB of pictures and 15 MB of events. |

A client takes its time stamp and hands over a pointer. The work starts 300 ms later, when the other
clients have decoded the same picture. For 100,000 tracks with 7 sources each, a digest takes 2.9 ms,
a comparison with the last picture 1.1 ms, and freeing the picture 1.8 ms. So the recorder compares
first. The first version had one thread, which 200 clients would have kept 60% busy at best, and its
full queue would have blocked them. It now has four.

The digest hashes the `Picture` type itself, so it is independent of the codec and also checks that
the codec is lossless. The price is that a recording cannot be read once that type has changed.

## The checker

It regenerates the truth and decodes one picture at a time, and keeps 16 cycles of target states.
Track age needs no sample list: each target gets a 10-bit mask of the pictures that satisfy it, and
equal masks are counted before they meet the clients.

Measured on a machine that was running other work, so the wall times are upper bounds:

| run | CPU | wall | memory |
|---|---|---|---|
| `reference`, 60 cycles, 8 threads | 10 to 11 s | 4.0 to 5.6 s | 240 MB |
| `small`, 3,600 cycles, 6 threads | 49 s | 22 s | 38 MB |

The profile is flat: no function has over 9%, and generating the truth takes about a quarter.
Overlapping the serial parts gave 4.0, 4.9 and 5.6 s against 4.7, 4.8 and 6.2 s, which is within the
noise of that machine.
