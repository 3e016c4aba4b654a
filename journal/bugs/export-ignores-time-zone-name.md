# `export` read a time with a zone name as UTC

**Found by** the independent operator test.

**Symptom.** `--to 2027-01-09T11:43:52[Europe/Oslo]` exported cycles of the hour after that time, and exited 0.

**Cause.** The parser for a time without an offset accepts the annotation and ignores it.

**Fix.** Such a time is refused, with an example that has an offset. Applying the zone would need a time zone database on
the host, and is ambiguous for one hour each year.

**Test.** `a_time_zone_name_without_an_offset_is_refused`.
