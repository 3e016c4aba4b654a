# Every error in a CSV file with CR line ends was on line 1

**Found by** the independent operator test.

**Symptom.** `fleet` named line 1 for an error on line 5.

**Cause.** The `csv` crate ends a record at CR, but counts only LF as a line.

**Fix.** The table reader counts LF, CRLF and CR itself.

**Test.** `every_kind_of_line_end_gives_the_same_line_numbers`.
