# The duplicates of a partition raised late entries

**Found by** the independent check of the promises, find 2. It was a regression of the [late alarms](../late-alarms.md).

**Symptom.** After radars had restarted in a cut, healing saved an `entry` for each of 400 ships that had never left their zone.

**Cause.** One picture of the partition listed each ship twice, and the replay took the new IDs for entries.

**Fix.** The replay looks 15 pictures ahead. A track that appears and then merges into an occupant starts as an occupant. Withdrawing the alarm at the merge was rejected, since by then it has evicted true ones.

**Test.** `a_duplicate_of_an_occupant_raises_no_entry_unless_it_came_from_outside`.

**Cost.** The replay holds 15 more pictures.
