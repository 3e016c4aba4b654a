# An excluded receiver set the magnetic variation

**Found by** the independent test of connectors at c7adeaa, find 17.

**Symptom.** A moored ship had three IDs in 45 s, up to 600 m off.

**Cause.** The last variation of any sender counted, for ever.

**Fix.** A variation passes the filter of its sentence and has a `History`, in which the receiver in use ranks first. On a moving platform it expires after 10 minutes.

**Test.** `the_variation_is_that_of_the_receiver_in_use`.
