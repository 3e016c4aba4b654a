# A radar's first flight level was sent as a geometric altitude

**Found by** `tools/check_formats.py` under injected pauses of up to 1.2 s, in 1 of 80 runs.

**Symptom.** `publish` sent a flight level in I062/130 for about one picture.

**Cause.** The altitude travels in the report at the start of a cycle. The radar's barometric flag travels in the sync request,
half a cycle later, when that picture has closed. A radar's own picture never had the flag at all.

**Fix.** A list that sets the flag causes a request at once. The own picture takes the flag from the list. No format changes,
and no simulated sensor is barometric. With pauses of up to 2.5 s, 5 of 82 runs showed the bug before, and 0 of 83 after.

**Tests.** `the_picture_of_the_first_barometric_list`, `the_own_picture_shows_the_domains`.

**Still open.** If that request is lost, or reaches the root after the picture has closed, the altitude is geometric until the next
one arrives (`a_barometric_altitude_that_precedes`). A complete fix needs the flag in the reports, which changes their format.
