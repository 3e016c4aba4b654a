# Lost requests counted as carrying their restarts

**Found by** `tracks_that_restart_behind_a_full_radio_keep_their_ids`, after a change of timing gave one seed 6 s without a reply.

**Symptom.** 19 ships ended as `lost` after the outage, and got new IDs.

**Cause.** The radar states that rows are to come until each has been in two requests. The requests of the outage counted.

**Fix.** The counts start again with the first reply after three unanswered requests, and for another scope. That seed then changed 4 IDs.

**Test.** That one, and `the_requests_of_an_outage_or_to_another_scope_carry_no_row`.

**Cost.** After an outage, a vanished target can stay for 8 cycles in place of 5.
