# One record dropped its whole datagram or sentence

**Found by** the independent test of connectors at c7adeaa, finds 10 and 23.

**Symptom.** An aircraft on the ground hid every other of its CAT021 datagram. TTD targets after a structure of version 1 were lost silently.

**Cause.** I021/271 of edition 2.1 has data where later editions have FX. Any error dropped the datagram, and TTD stopped at another version.

**Fix.** Both lengths are known. An error is logged, and costs its record or the rest of its block. Earlier records of that block stay only if the malformed one starts with their data source, since under a wrong profile they were misread too.

**Test.** `a_malformed_record_costs_only_the_records_whose_bounds_it_hides`, `ttd_may_mix_protocol_versions_and_an_unknown_one_is_an_error`.
