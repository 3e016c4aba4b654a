# A pause of the roots beyond the stale limit expired every track

**Found by** the independent record check. It stopped a majority of the replicas for longer than `stale_limit_s`. The first picture afterwards was empty and saved, and every target returned under a new ID, without its mark. A paused partition root did the same.

**Cause.** Only a new root merge waited 10 pictures before it expired anything. A resumed leader keeps its merge, and closes a cycle before any radar has rejoined.

**Fix.** A cycle without a picture counts toward the stale limit only after 10 later pictures (`crates/fusion/src/registry/expiry.rs`). Ages are unchanged.

The first idea was to restart the count of pictures at each gap. With slow disks every picture follows a gap, so nothing would ever have expired. A second test covers that.

**Test.** `a_pause_beyond_the_stale_limit_keeps_the_ids`, for the global scope and for a partition.

**Cost.** After an outage of the roots, the track of a dead radar stays for up to 10 pictures past the limit, as it did after a restart.
