# `export` read a date without separators as a cycle

**Found by** the independent operator test.

**Symptom.** `--from 20270110` exported the whole history with exit code 0.

**Cause.** `parse_bound` tried a number first, although `20270110` is also the basic form of an ISO 8601 date.

**Fix.** A valid date of 8, 12 or 14 digits is a time, and any other 8 digits, such as `10012027`, are refused.
A cycle has 8 digits only under a clock in 1970 to 1973; a
leading zero selects it. Ten digits are always a cycle.

**Test.** `every_spelling_of_a_time_gives_the_same_bound`.
