# Files and arguments were misread without a message

**Found by** the independent tests of files (finds 1 to 4 and 6) and of the operator's tools (finds 10 and 20) at c7adeaa.

**Symptom.** `position = [63,22, 4,60]` put a root at 22° E, `1.000` beside decimal commas was 1, and a name from Windows-1252 was damaged. `audit --to DATE` omitted that day. `validate` passed different channels and a repeated radar ID. Errors in `[feed]` named only its header.

**Cause.** The TOML parser drops the surplus elements of a fixed array, and a tagged enum loses its spans. The other checks were missing.

**Fix.** Each is refused with its cause, also in scenarios, and a failed `fleet` names its unknown columns. A date as `--to` includes its day. A sender name may be a number.

**Test.** `a_surplus_element_or_a_wrong_type_is_refused_with_its_line`, `a_fleet_is_refused_with_the_cause_if_a_cell_may_mean_something_else`, `a_last_date_includes_its_day`, `errors_name_the_file_the_line_and_the_key`.

**Cost.** `export` and `find` with a date as `--to` give one more day than before.
