# Each new root of a partition repeated its alarms

**Found by** the independent test of recorded runs, as a lead.

**Symptom.** One entry or beacon was saved up to three times. On real processes, one ship entered a zone and two partition roots were stopped in turn: 2 alarms in each of two orders of upload, and now 1.

**Cause.** A replay continued only from the previous segment of the same node. Under a new root it began from the last global picture, in which the ship was still outside.

**Fix.** It also runs through the segments that lasted until 15 s before it and share a heard radar with it, unless that radar has since returned to the global picture. An unrelated partition is left out, since its pictures would end the ongoing signals.

**Test.** `a_replay_continues_from_the_former_root_of_its_partition_and_from_no_other`.

**Cost.** The first segment of a root reads up to 8 others.

**Still open.** If the later segment is uploaded first, its alarm stands, with its later time. With three roots, the first and the third raise one each while the second is not uploaded. Waiting for it could hide an alarm for good.
