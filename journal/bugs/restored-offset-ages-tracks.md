# After a restore, a larger cycle offset ages the tracks

**Found by** the independent restore test.

**Symptom.** The backup precedes a clock error of an hour. After a total restore, `age_cycles` is 3,643, and 8 of 8 targets get new IDs, in 6 runs.

**Cause.** By the code, `prepare_base` counts the increase of the offset as elapsed time.

**Open.** No fix was tried.

**Test.** None.
