# A radar that heard a distress signal counted as having a client

**Found by** the independent test of partitions, finds 1 and 2, in the [fix that fetches the acknowledgements](partition-without-clients-reopens-distress.md).

**Symptoms.** Such a radar displaced a crew's radar as partition root and started without tracks: 10 targets got new IDs, and 20 stale tracks vanished.
On a slow radio, a new client of it got no own picture.

**Cause.** The subscription was that of a client of an empty box. Its pictures therefore gave the rank of a near area, were the base of a partition, and kept the own picture from being due.

**Fix.** A view states whether it has clients. One without them only updates the annotations, and ranks below any picture of a client.

**Test.** `a_subscription_to_annotations_serves_no_picture_and_ranks_below_a_client`.
