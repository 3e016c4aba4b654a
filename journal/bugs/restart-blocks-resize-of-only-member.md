# A restart blocked the resize of an only member

**Found by** the independent test of the operator's tools, find 4.

**Symptom.** An only member restarted after its `replicas` had got two new stations. It waited for them although they ran, and `root resize` refused for lack of a leader.

**Cause.** It looks like [an old disk beside two empty ones](old-membership-leads-second-tier.md), and no command could state the difference.

**Fix.** `root resize` tells the replica that the stations are new. It leads if it hears each, and none has a log. The status names that remedy.

**Rejected.** Leading without the command was the first design of that wait, which let the archive of an acceptance test lead a new tier.

**Test.** `an_only_member_that_has_restarted_with_the_new_replicas_is_resized_once_it_hears_them`.

**Cost.** Nothing is saved between the restart and the command.
