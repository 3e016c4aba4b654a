# A single replica on an old disk reported a complete history

**Found by** the reading of the manual at c7adeaa (row 27), and shown by the independent test of storage.

**Symptom.** The cycles and marks since the image are gone, and `status` raises no alarm.

**Cause.** An old disk cannot be recognized from inside, and nobody asked the radars. Each knows from its receipts how much of its source log was saved.

**Fix.** A radar that gets a receipt for less than that states the cycle of its last saved list. If that lies between the end of the log at the start and the first new picture, the replica names the missing cycles, and its history is incomplete until its next start.

**Rejected.** The base of a radar's next page shows the same without a new field, but it can also be a list that was never saved.

**Test.** `radars_show_an_only_member_which_cycles_its_old_disk_lacks`.

**Cost.** None in a healthy network. The cycles stay lost, since there is no second copy. If every radar has restarted too, nothing can show the loss.
