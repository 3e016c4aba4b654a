# An expired ID returned in a partition

- **Found by** the independent check of recorded requests. A track expired in a partition, because its radar was outside. The radar joined over two stale limits later, and the ID was back in the same scope without a reset.
- **Cause.** Ended IDs were forgotten after one stale limit, as if no label could be older. A cut-off radar keeps its labels for as long as it tracks the target, and a partition adopts any label that it does not know.
- **Fix.** A partition keeps its ended IDs. The target gets a new ID, as it already did after a shorter absence.
- **Cost.** Up to about 4 MB. Beyond 200,000 ends in one partition, the old ones are forgotten as before.
- **Test.** `a_partition_does_not_adopt_an_id_that_has_long_ended_in_it`, in `crates/fusion/src/registry/tracks.rs`.
