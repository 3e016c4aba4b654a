# A root that is cut off only from the leader refuses changes

**Found by** the recorded core test, on real processes, in two
topologies in which it cut the link between two of three roots. 34 and 40 checks of changes failed.

The follower answers 503, "cut off from the majority". It and the other follower are a majority, so it is connected, and any root is
promised to take a change. Nothing is lost: the answer truly says that nothing was changed, and the other roots keep saving.

**Cause.** A follower renews `majority_at` only from the leader's own status, and `submit_edit` requires `has_majority`. The other
follower does not relay between the two. The test shows this on the replicas alone, without HTTP.

Accepting the change would only turn the 503 into a 504, because the request cannot reach the leader.
A fix needs relaying on the backbone, or a transfer of the leadership to the root that reaches both.

**Fix.** Each hello on the backbone lists the replicas that its sender reaches there, and the mesh sends through one of those when the direct link is silent. Replication is unchanged, so the test is now `a_third_replica_relays_between_two_whose_backbone_link_is_cut` in the mesh.
