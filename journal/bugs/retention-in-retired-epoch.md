# `root retention` confirmed a limit in a retired epoch

**Found by** the independent test of the operator's tools, find 8.

**Symptom.** On a station that a resize had left out, `--off` exited 0, and the tier went on deleting after one day.

**Cause.** A retired epoch still commits settings, and the command took that commit for the tier's.

**Fix.** The command refuses in a retired epoch, also to show the limit, and exits 1 if the retirement overtakes it. A test for a heard successor would miss a station that is cut off. With full disks the limit is still submitted, to free their space, with exit code 1.

**Test.** `a_station_that_a_resize_has_left_out_neither_sets_nor_shows_the_retention_limit`.
