# A leader that could not save locked out all users

**Found by** the independent test of the operator's tools, finds 6 and 11. The user lease had introduced it after c7adeaa.

**Symptom.** In a retired epoch, and while the syncs of a majority took 4 s, every root answered every user with 503, for the partial picture and for saved cycles.

**Cause.** The lease knew two states: a leader that confirms reads, and no leader. It took a partial scope with a leader for a slow link.

**Fix.** The replica states the last saved cycle of a leader that it reaches, and whose own status says that it cannot save. The root admits the users of that cycle. It admits nobody while it hears a replica of another epoch with a later cycle, saving or not.

**Rejected.** Admitting with any leader in a partial scope readmits revoked users on a slow link. A test for retirement alone misses the stalled disks.

**Tests.** `a_root_whose_leader_cannot_save_admits_users_unless_it_knows_of_a_later_cycle`, `each_replica_has_the_cycle_of_a_leader_with_stalled_disks_or_a_retired_epoch`.

**Cost.** A station of a retired epoch that [has not heard](left-stations-admit-revoked-user.md) the next one save counts as cut off, and admits the users that it last saved.
