# The archive of a tier that began with `root recover` stopped another tier

**Found by** the independent test of the rules against forks.

**Symptom.** One member started on such an archive. The healthy majority stopped saving, or after a restart of all counted as abandoned.

**Cause.** The [fix for empty disks](recovery-of-an-empty-disk.md) made such a log a fork of every other.

**Fix.** It is a fork only if the members differ. A recovery that kept the members ran on a majority of them, so the majority decides, as for any foreign archive.

**Test.** `another_tier_that_began_with_root_recover`.

**Limit.** With other members, the archive equals a recovery of an empty disk of this tier, and the rules for that apply.
