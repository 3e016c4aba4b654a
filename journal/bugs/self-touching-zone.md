# A zone that crossed itself at a vertex was accepted

**Found by** the independent client test.

**Symptom.** A figure of eight with a vertex at its crossing, or a ring listed twice, got 200. By the even-odd
rule the doubled ring has no inside, so it raised no alarm.

**Cause.** Validation looked only for proper crossings, because adjacent edges always share a point.

**Fix.** Adjacent edges are skipped by index, and any others may have no common point. That also refuses a
ring that only touches itself. Zones that are already saved stay as they are.

**Test.** Two new cases of `a_polygon_without_one_inside_is_invalid`.
