# A restart blocks the resize of an only member (open)

**Found by** the independent test of the operator's tools, find 4.

**Symptom.** An only member restarted after its `replicas` had got two new stations. It waited for them although they ran, and `root resize` refused for lack of a leader.

**Cause.** It looks like [an old disk beside two empty ones](old-membership-leads-second-tier.md), and no command could state the difference.

**Failed attempt.** In 7b6de92e, `root resize` told the replica that the stations were new, and it led if it heard each and none had a log. An empty log does not prove a new station. The independent test of the operator's fixes, find 1, resized from one member to three, revoked an administrator, erased all disks, and started the first station from an image of before the resize. The status recommended `root resize`, which exited 0 without a warning or a suspension, and the saving tier admitted the revoked user. That is worse than this bug, so the commit is reverted.

**Rejected.** Leading without a command was the first design of that wait, which let the archive of an acceptance test lead a new tier.

**Not tried.** Requiring that the empty stations pin no later epoch, or suspending the users as `root recover` does.

**Workaround.** Restart with the former `replicas`, then set the new ones and send SIGHUP.

**Expected failure.** `an_only_member_that_has_restarted_with_the_new_replicas_is_resized`.
