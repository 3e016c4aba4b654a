# Altitudes were rounded to steps of 224 m

**Found by** the independent connector test.

**Symptom.** 60 m was shown as 224 m with default settings. `tools/check_formats.py` hid it with a smaller
sigma.

**Cause.** The radar and the head each rounded to a step that followed the scaled sigma.

**Fix.** A step is at most 12 m. It is part of frames 5. `check_formats.py` now uses the default sigma.

**What failed.** The same change was first held back: it redrew `clumped`, whose root input per target rose from 1.143
to 1.159, above its test's limit of 1.15. Over seeds 12 to 27 the mean was 1.117, as at aedcfb8. After later fixes of
the clustering, that test passes unchanged.

**Test.** `a_large_sigma_does_not_coarsen_an_altitude`.
