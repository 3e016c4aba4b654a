# A replica that restarted in a clock error of 2 s followed it

**Found by** the independent record check and the independent storage test. The cycle offset became 3600 for good, and an empty picture was saved.

**Cause.** A new process had seen no earlier majority, so it skipped the hold time of 4 s. The leader followed it without marking the cycles as skipped, and aged every track by an hour.

**Fix.** A starting replica takes the confirmed time of a replica or a radar first, and holds a different majority for 4 s. It waits for a radar, or for 1 s, before it trusts the wall clocks alone. A replica that learns of a step from a peer marks the cycles as skipped if any replica's clock shows the new time.

One case is still followed at once: a backward step when no other replica was running and the radars' clocks do not object. That is how the end of an error looks.

**Test.** `a_restart_during_a_brief_error_changes_nothing`; `a_replica_that_learns_of_a_step_from_a_peer_counts_its_cycles_as_skipped`.

**Cost.** A tier that hears no radar confirms its time up to 1.5 s after its start.
