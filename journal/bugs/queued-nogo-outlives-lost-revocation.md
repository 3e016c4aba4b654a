# A queued NOGO outlives its lost revocation

**Found by** the independent test of the tools, as a regression of [reading queued statuses](pause-hides-service-status.md).

**Symptom.** After a pause of 30 s, 500 tracks were stale in 117 of 130 pictures, with `tracker_nogo`.

**Cause.** The NOGO was queued, and the full receive buffer dropped its revocation. The tracker stated its status only on a change,
so the NOGO held for its 120 s. A tracker that repeats its status ends it with the next message.

**Open.** The input equals that of a NOGO which still holds. Ignoring a queued NOGO, always or after drops, would show the tracks of a failed
tracker as fresh. That is a wrong answer, whereas these tracks are marked as stale, so the earlier fix stays.

The inputs allow no fix: the test gives the sensor the same calls as the first case of `the_last_nogo_status_in_the_backlog_of_a_pause_holds`,
and expects the opposite. The socket's drop counter does not tell them apart, since the records of a tracker that stays NOGO fill the buffer too.

**Test.** `a_queued_nogo_ends_although_its_revocation_is_lost` is an expected failure.
