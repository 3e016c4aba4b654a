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
