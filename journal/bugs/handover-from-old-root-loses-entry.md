# An entry was lost if a root of c7adeaa had led the partition before a radar

**Found by** the independent test of the operator's fixes, find 3.

**Symptom.** A ship entered a zone under a partition root of c7adeaa, and stayed there under the next root. No alarm was saved.

**Cause.** A replay [continued from the former root](new-partition-root-repeats-alarms.md), and assumed that its segment raises its own alarms. Nothing replays a segment that c7adeaa has sealed or fetched.

**Fix.** A replay continues from another node's segment only if this root knows that its alarms are saved or pending: it has the marker, it is an upload, or this process has seen its report.

**Test.** `a_replay_continues_from_the_former_root_of_its_partition_and_from_no_other`.

**Cost.** An entry is saved twice again if two radars upload to different roots, or the root restarts between the uploads. A repeated alarm is better than a lost one.

**Rejected, without a run.** Also replaying the former root's last segment: the entry can be in any earlier one.
