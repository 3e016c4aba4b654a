# A replica served its abandoned history as global

**Found by** the independent test of the storage fixes.

**Symptom.** 12 of 22 cycles answered 200 with the abandoned picture, and one or two still did just after the archive was quarantined.

**Cause.** A read looked at the status only if it found nothing, and the cache of recent pictures outlived the archive.

**Fix.** The status says `partial_history: abandoned`, and each read of saved cycles checks it first. The cache is cleared when the archive's generation changes.

**Tests.** `an_abandoned_history_is_not_served` and `an_abandoned_archive_refills_no_replica`.

**Cost.** One status request for each saved picture. The verdict is not stored: it lasts while the replica hears the other side.
