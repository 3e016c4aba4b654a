# A second receiver hid an emergency

**Found by** the independent test of edge cases at c7adeaa, find 2.

**Symptom.** Beside a receiver that had missed the message, or has no field for it, 0 of 30 pictures showed the distress.

**Cause.** The last fix replaced the state, although a fix without distress says only that its receiver knows of none. The root also paused the receiver that knew.

**Fix.** The node keeps the state for each input, and the root for each boot of a node. A node ignores a pause while it holds the distress of a ship or an aircraft. See [the design](../distress-sources.md).

**Test.** `a_source_that_states_no_distress_does_not_end_that_of_another`.

**Cost and limits.** Every node that hears such a distress reports it. If those lose the transmitter, it ends after 60 s, or 300 s for AIS.

**Regression.** An independent test found that an aircraft without GNSS could not end its distress after a failover, so its next one raised no alarm. Its node had dropped the fix, and so never repeated the distress to the new root merge. The node now retains that fix while it hears the address. Letting any old fix end the restored distress was rejected, because a delayed input sends such fixes too. Test: `a_distress_without_a_position_ends_after_a_failover_only_by_its_source`. An end during the failover itself is still a [known issue](../../docs/known-issues.md).
