# A refused partial picture blocked the client's stream

**Found by** reading the client during the work on [unconfirmed time](../unconfirmed-time.md). A radar restarted alone with its clock an hour ahead. Its client rightly refused those pictures, but then got none in 10 s after two radars corrected the time, and none in 12 s after the replicas returned.

**Cause.** The node sends only cycles after the last one that it sent on a stream, whether the client accepted that or not. A client with one node never reopened the stream. The simulator's client has no stream, and could not show it.

**Fix.** While a node announces a picture that is too far ahead, the client asks it only for global pictures. Each change opens a new stream after the last accepted cycle. The same run now gives 8 and 12 pictures.

**Test.** `a_partial_picture_that_the_client_refuses_hides_no_earlier_global_one`.
