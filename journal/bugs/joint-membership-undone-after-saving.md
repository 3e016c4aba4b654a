# A recovery undid a joint membership after its end had saved cycles

**Found by** the independent test of exclusions, finds 1 and 2, by reading, and shown on real processes.

**Symptom.** An excluded member C returns, or `root replace` brings in a station C. The disk of B fills up between the joint membership and its end. A and C go on saving. Later A loses its disk while C is down, and A and B save a second history at once. Ten saved cycles answered 404, a confirmed mark was gone, and both reported `history_complete`. c7adeaa has the case of `root replace`, if the old station returns.

**Cause.** A recovery took a log that ends in a joint membership to mean that the change had not happened. But its end can be in another log alone, and a recovery from that log gives C a vote at once, without B storing any entry. The model missed it, because its leader needed a restart to coordinate, and no bounds had both two restarts and five entries.

**Fix.** A joint membership makes a recovery wait for its incoming voters. A member that it readmits takes part in the round. A new station must have answered since the start of every incarnation in the round, so a better log on it is seen. A round also counts only its future voters as disks that can write, or it would repeat beside a full disk.

**Rejected.** A round that gives C no vote until the end is known to be committed. When B is replaced beside an excluded member, that leaves one voter.

**Tests.** `a_log_that_ends_in_a_joint_membership_does_not_revive_an_exclusion`, `no_recovery_undoes_a_replacement_while_its_new_station_is_absent` and the model's ignored `no_saved_entry_is_replaced_under_repeated_exclusions_and_restarts`, whose bounds 4, 1, 5 fail without the fix. `a_station_whose_replacement_was_undone` relied on the unsafe recovery to reach an undone replacement, and got one more moment of the crash.

**Cost.** If C fails for good between the two entries, and the majority of voters ends before the next commit, the tier waits for `root recover`.
