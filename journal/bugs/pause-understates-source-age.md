# Live sources ended as lost after a pause

- **Found by** the fault search: `untrue_end_reason` in seeds 500120 and 500693.
- **Cause.** An upload stated the age of a source as a count of lists, which omits those of a pause. The root took the later start for a reused track number.
- **Fix.** The radar adds the missed cycles, up to the monotonic time that has passed. An earlier trial counted cycles alone, which overstates the age after a clock step.
- **Test.** The regression scenario `source_age_after_pause`. Two small scenarios and a shortened copy of it did not show the bug.
- **Cost.** None.
