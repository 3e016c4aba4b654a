# A second header with other columns was skipped

**Found by** the independent test of the operator's tools.

**Symptom.** A fleet file held two tables, the second with `lon` before `lat`. `fleet` exited 0, and wrote swapped positions.

**Cause.** The CSV reader took every row with the required names for a repetition of the header.

**Fix.** It refuses a later header unless that has the same columns in the same order, and names both lines. Replay files use the same reader.

**Test.** `a_repeated_header_is_skipped_only_if_it_has_the_same_columns`.
