# Altitudes were rounded to steps of 224 m

**Found by** the independent connector test.

**Symptom.** 60 m was shown as 224 m with default settings. `tools/check_formats.py` hid it with a smaller
sigma.

**Cause.** The radar and the head each rounded to a step that followed the scaled sigma.

**Open.** A step of at most 12 m leaves an error of 4 m on real processes. It redraws `clumped`, whose root input
per target then rises from 1.143 to 1.159, above its test's limit of 1.15. Over seeds 12 to 27 the mean is 1.117,
as at aedcfb8; two seeds exceed the limit, and one did.

**Test.** `a_large_sigma_does_not_coarsen_an_altitude`, an expected failure.
