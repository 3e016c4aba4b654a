# An edit after a merge reached the wrong mark, or none

**Found by** the independent client test and the independent record check.

**Symptom.** An edit of a mark that had remained after a merge overwrote the live track's mark at any later
time. A removal under a merged ID answered 200 and removed nothing. A restarted leader did not follow a merge.

**Cause.** Merges came from two places: a change log in memory, and the remaining mark, which has no age.
A DELETE was encoded as a PATCH of all defaults, so the two could not differ. "No change" was success before
anything tested that the track exists.

**Fix.** The merges of the last 30 cycles are saved with the picture, and are the only source. A removal is
its own kind of edit, and never follows a merge: the survivor's mark can hold another officer's fields. It is
refused, with the survivor's ID.

Reading the merges back from the archive was rejected, because a leader that is still refilling lacks them.
Refusing every edit of an absent track would have refused the repeat of a successful removal, so removals
are also saved for 30 cycles.

**Tests.** `crates/node/src/annotations/tests/edit_targets.rs`; all failed before.

**Cost.** About 15 bytes for each merge, in one delta and in the keyframes of 30 cycles (calculated).
A DELETE for an ID without a track, a mark or a recent removal now answers 409.
