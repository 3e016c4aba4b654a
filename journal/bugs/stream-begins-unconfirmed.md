# A stream began with an older picture than another client had

**Found by** the independent check of recorded requests.

**Symptom.** A stream without `after` on a replica that had just been cut off began with that replica's last picture.

**Cause.** Only `/v1/picture` confirmed its answer with the leader. The stream took any live picture as the newest.

**Fix.** The first global picture of such a stream waits for a confirmed read. Partial pictures and heartbeats do not.
A 503 was rejected, since programs open a stream before the network has a picture. On a radar whose transfers
outlast a read, the second pulled picture counts as confirmed.

**Tests.** `a_stream_without_after_begins_with_a_confirmed_picture`,
`the_stream_of_a_radar_that_pulls_pictures_begins_although_no_read_completes`.

**Cost.** One round trip to the leader before the first picture.
