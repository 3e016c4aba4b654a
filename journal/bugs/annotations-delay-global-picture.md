# Unchanged annotations delayed the global picture after a partition

**Found by** the independent core test.

**Symptom.** With 300 long marks and 200 zones at 1 Mbit/s, radars served no global picture for 10 to 19 s after a partition healed. Without annotations it took 0.9 s.

**Cause.** After a partition the sink lacks the radar's base, and sends a keyframe. That held all annotations, although the radar had kept them for its partial pictures.

**Fix.** A request without a recent base of the sink's scope carries the CRC-32 of 63 buckets of the marks, zones and alarms. The keyframe omits the equal buckets, and the radar takes them from the annotations that it had when it made the request. The reported case took 10.7 to 13.3 s before. In three runs with three radars it now took 0.9 to 1.0 s, except for 4.9 s once at the farthest radar, which was not traced.

One checksum or the revision would have failed as soon as one marked track had ended. The digest is in new kinds of message, so that other pulls keep their bytes.

**Test.** `known_annotations_do_not_delay_the_global_picture_after_a_partition`, `omitted_buckets_are_restored_from_any_older_or_newer_annotations`.

**Cost.** 253 bytes in such a request, if the annotations exceed 4 kB. One changed record resends its bucket. A restarted radar still pulls everything, and so does one whose MTU is too small for the request with its digest.
