# A root that is cut off only from the leader refuses changes

**Open** (`a_follower_cut_only_from_the_leader_accepts_changes`). **Found by** the recorded core test, on real processes, in two
topologies in which it cut the link between two of three roots. 34 and 40 checks of changes failed.

The follower answers 503, "cut off from the majority". It and the other follower are a majority, so it is connected, and any root is
promised to take a change. Nothing is lost: the answer truly says that nothing was changed, and the other roots keep saving.

**Cause.** A follower renews `majority_at` only from the leader's own status, and `submit_edit` requires `has_majority`. The other
follower does not relay between the two. The test shows this on the replicas alone, without HTTP.

**No fix was attempted.** Accepting the change would only turn the 503 into a 504, because the request cannot reach the leader.
A fix needs relaying on the backbone, or a transfer of the leadership to the root that reaches both.
