# The CSV export lacked `radar_squawk`

**Found by** the independent client test.

**Symptom.** The manual gives each member of `identity` a column, and this one had none.

**Cause.** The [fix that added the member](old-squawk-hides-new.md) missed the list of columns.

**Fix.** It is the last column, so the others keep their indices.

**Test.** `csv_shows_that_a_radar_states_the_squawk_of_a_silent_transponder`.
