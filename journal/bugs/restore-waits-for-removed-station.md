# A total restore waited for a station that had been replaced

**Found by** the independent operator test.

**Symptom.** After a total loss, the present stations are restored from a backup that precedes a `replace`. They wait for the removed station forever.

**Cause.** The restored log overrode `replicas`.

**Fix.** `restore` marks its result. If all configured replicas hold only fresh restores or nothing, the configuration sets the members.

Without the mark, configurations that had not been updated yet would undo a confirmed `replace` after a power cut. The seeded test also found a race: two restored replicas of a former tier of two resumed before the third was heard. They now wait for it.

**Tests.** `after_a_total_loss_the_configured_replicas_resume_from_a_backup_with_other_members`. `old_configurations_do_not_undo_a_replacement` guards the other direction.

**Cost.** A single replica that is restored from a backup with other members still needs `root recover`, because it must not lead alone on its configuration only.
