# A lone radar with a small clock error calls old data fresh (open)

**Found by** the fault search, as seed 930024.

**Symptom.** A radar restarts out of contact while its clock is 400 ms ahead. Long after the clock is right, its partial pictures
fail `not_fresh` and `wrong_age`.

**Likely cause.** It keeps the time of its start, so each list is late, and is reported in the next cycle. No fix was tried.

**Tests.** `subsecond_clock_error::`, expected failures. The scenario fails on 12 of 12 seeds.
