# AIS sentences were lost without a warning

**Found by** the independent connector test.

**Symptom.** A datagram with a field after the checksum and no line end gave no report. Of two receivers on
one host that interleaved one sequence ID, one lost its message.

**Cause.** The checksum had to be last, and sequences were told apart by host only.

**Fix.** Fields may follow the checksum. Sequences are also told apart by port and tag block source. A
sentence without a checksum is still refused with a warning.

**Test.** `an_ais_sentence_may_have_fields_after_its_checksum`,
`two_ais_receivers_may_interleave_one_sequence_identifier`.
