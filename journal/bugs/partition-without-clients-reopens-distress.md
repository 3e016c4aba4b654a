# A partition whose nodes had no client reopened acknowledged distress alarms

**Found by** the check of [the first fix](partition-reopens-acknowledged-distress.md).

**Cause.** Only a client's request brought the annotations to a radar.

**Fix.** A radar that hears a distress signal fetches the picture without tracks. A radar that holds a picture outranks one whose client has only just come, so the partition's root has the acknowledgements.

**Not chosen.** The reply to a receiver could state the acknowledgement. That needs new fields in both directions, and a second copy of the alarm in the registry.

**Test.** `a_partition_whose_nodes_had_no_client_knows_the_acknowledgements`. The expected failure of that name tested a new `AnnotationKeeper`, which no fix could inform. It now runs a whole node beside a replica, cuts the link, and makes the same assertion, for a beacon without a position and for one with a track.

**Cost.** The summary of each cycle to those radars, and every mark once.
