# A crew's `hostile` was saved on a ferry 30 km away

**Found by** the independent test of the fixes of marks, find 1. c7adeaa did not have it.

**Symptom.** A cut-off radar found a skiff that sent the MMSI of a ferry, which only another radar heard. On healing, the crew's mark of the skiff was saved on the ferry.

**Cause.** The address ranked first at any distance, and the change arrived before the fixes that show the address as `duplicate`.

**Fix.** An address counts only within the reach of the target, or on the stale track with the change's own ID.

**Test.** `a_reference_ignores_its_address_on_a_track_beyond_its_reach`.
