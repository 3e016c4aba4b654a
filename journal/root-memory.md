# The memory of a root

Over one hour of `reference`, the leader's resident size went from 263 to 312 MB. The radars were flat.

## What grows

The first guess was a container without an expiry. There is none. A counting allocator showed that the
leader's live heap is 50 to 110 MB, so two thirds of the resident size belong to the allocator.

- **Freed memory.** Roots kept it for ten minutes, to spare each cycle its page faults. Every burst, such
  as a cold start or a stall, therefore added to the resident size until the next purge. A replica that
  had stopped leading held 313 MB for a live heap of 18 to 39 MB.
- **Bindings.** The hash map of each radar kept the capacity for the largest crowd that the radar had
  passed. In `crates/sim/tests/memory.rs` the root's heap was 1.80, 1.84 and 1.90 MB after 650, 1,800 and
  3,600 cycles. With maps that shrink it is 1.63 and 1.64 MB after 650 and 1,800.

Aliases and the change log fill for ten minutes. The catalog of the archive gains one entry a segment,
until the history expires.

## The purge period

One root, 28 radars and 17,600 tracks, with real processes. These are single runs, side by side on a
saturated host whose stalls caused the bursts. The third began six minutes after the others. The live
heap between cycles had a median of 43 to 47 MB in every interval.

| purge | resident MB in successive ten minutes: median (range) | kernel time, share of a core |
|---|---|---|
| every 600 s | 288 (149-288), 226 (175-260), 199 (187-225), 223 (211-227) | 1.8% |
| every 10 s, whole huge pages | 202 (133-241), 212 (202-223), 213 (205-221), 212 (208-228) | 2.0% |
| **every 60 s, whole huge pages** | 178 (120-254), 181 (171-203), 186 (170-209), 187 (185-195; five minutes) | 1.8% |

With 600 s the size is a sawtooth, which rose from 195 to 260 MB between two purges. Two samples of it
can differ by as much as those of `reference`. In shorter runs, a period of 1 s took 1.6 times the kernel
time, and purging single 64 KiB slices every 10 s caused three times the page faults of whole huge pages.

A period of 10 s is the steadiest, but puts a purge into every tenth cycle. Its effect on the track age was
not measured, nor that of 60 s. Whether the rise of 3 MB in ten minutes at 60 s continues is not known.
