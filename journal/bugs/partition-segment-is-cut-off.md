# A large segment could not be read at 100 Mbit/s

**Found by** the independent test of limits at c7adeaa, find 5.

**Symptom.** The only client got 45 of 159 MB, on every attempt.

**Cause.** The whole answer was one buffer. That alone exceeded the limit of the backlog, which dropped it after 3 s.

**Fix.** The answer is encoded in parts of 8 MiB, each once the client has read the last. Between parts the server holds only indexes. Measuring the age from the last read was rejected: a slow client would hold 256 MiB for as long as it likes.

**Test.** `an_answer_of_several_parts_is_one_document_and_is_encoded_as_the_client_reads`.

**Cost.** The answer is encoded twice, the first time for its `Content-Length`, and each part decodes the segment up to its end.
