# A new leader applied a request again

**Found by** the independent client test and the independent record check.

**Symptom.** An officer's confirmed `hostile` reverted to `friendly`, a deleted zone returned, and a saved
change was answered with 409. One pause of the leader between its proposal and the commit was enough.
With 15 writers on each of five replicas, changes also stalled for 6 s.

**Cause.** A replica repeats its request to each new leader, and the only duplicate filter was in the old
leader's memory. That list also kept each answered request for 20 s, within a limit of 1,024.

**Fix.** The outcomes of the last 20 cycles are part of the picture (`ControlState`). The leader continues
them from the last picture in its log, and the requester reads its answer from a saved one. The leader's
queue now holds only requests without a saved outcome.

| option | verdict |
|---|---|
| Keep outcomes for a time only | A replica that is suspended does not see its own timeout pass, and repeats after the expiry |
| Keep the last 1,024 outcomes | The same, and about 20 kB in every keyframe for good (calculated) |
| A time, and each request states the saved cycle at which it was taken | Chosen. A request from before the newest expired outcome is never applied, whatever any clock says |

The old code applied each unsaved edit again to every picture in flight. That hid that the roster was
continued from a list without the edits, so the roster now also starts from the last proposed picture.

**Tests.** `crates/sim/tests/edits.rs`: both failed before ("zone 368 was created again after its
deletion"). `a_request_that_is_repeated_after_its_outcome_has_expired_is_not_applied` covers the expiry.

**Cost.** Optional picture section 4, which older decoders skip. It takes about 20 bytes a picture after
the first edit, and as much for each request (calculated). The request has a new field: frames have version 5.
