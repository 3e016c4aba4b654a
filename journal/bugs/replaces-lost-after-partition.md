# `replaces` was lost on a restarted radar, and in the Rust client

**Found by** the independent test with recorded runs: `watch` got 0 of 15 links, and the raw stream of the same node all.

**Causes.** The [reset that ends a partition](reset-omits-replaces.md) listed only what the node had logged, and nothing fetched the
cycles before the client's last one. The Rust client then replaced that reset by one of its own, and its queue dropped the lists of a reset that it merged.

**Fix.** A radar fetches the global changes since the start of the partition, for at most 300 cycles, and the reset waits for them. The client keeps the node's reset, and its queue keeps the links of tracks that still exist.

**Tests.** `a_restarted_radar_pulls_the_replacements`, `the_reset_after_a_partition_has_the_replacements`, `a_slow_reader_gets_the_replacements`.

**Cost.** One more object at each healing, with the ends of that time. The independent test of partitions, find 3, measured it: with 20,000 ends at 0.5 Mbit/s, the longest gap of a stream
is 4.5 to 4.9 s instead of 1.7 to 2.6 s. The wait stays, since a timeout would lose links for good. An object with only the links would remove it, and needs a new part on the wire.

**Open.** Only a radar's labels link the two IDs, so a target whose radars all restart has no link. A restarted root does not read its archive for the links.
