# `root init` beside a restored root reinstated revoked users

**Found by** the independent test of the fixes of access, find 1.

**Symptom.** All disks were lost. With `root restore` on one station and `root init` on the others, the tier saved on in its old epoch, and a token
that was revoked after the backup worked on every root.

**Cause.** An initialized empty archive counted as intact, so only one of three logs seemed lost. No recovery was needed, and only that
[suspends the users](../restored-credentials.md).

**Fix.** Beside a restored log, an empty archive counts as lost. The tier waits for `root recover`.

**Test.** `a_backup_beside_newly_initialized_archives_waits_for_a_recovery`.
