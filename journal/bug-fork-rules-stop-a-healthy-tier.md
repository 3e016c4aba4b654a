# The rules against forks can stop a healthy tier

**Found by** the independent test of those rules. Both cases are open, and have no test yet.

| trigger | cause |
|---|---|
| A replica starts on the disk image of a discarded recovery, after the others have restarted in turn | `shared_cycles` is only in memory, and `classify_forced_recovery` calls even a shorter log ambiguous. With `replicas` restored too, the real history is set aside, as before those rules |
| After two replacements, a replica restarts with its old `replicas`, and another fails | `check_other_tier` keeps it from the live leader, and `waiting_for` then names only the failed one |

The rules stay, because without them saved cycles stopped being served in three other cases. Saving `shared_cycles` is the next thing to try.
