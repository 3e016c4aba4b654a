# Sparse serial dates were read as seconds

**Found by** a review of `spreadsheet-input.md`.

**Symptom.** Rows over 13 minutes apart that spanned over 5 days played in seconds.

**Cause.** Only the step and the span decided the unit.

**Fix.** Numbers that are all whole seconds as days, and finer than milliseconds as seconds, are refused as
too coarse.

**Test.** `serial_dates_are_days_and_seconds_of_the_day_stay_seconds`.

**Cost and limits.** Dates with at most three decimals, such as one row a day, still cannot be told from
seconds of the day.
