# The manual's replacement of a dead station stopped all saving

**Found by** the independent operator test.

**Symptom.** Its first step restarted a survivor, which never voted again without `--accept-data-loss`.

**Cause.** The backbone addresses were read only at the start. A restart ends a vote, which left one voter of three.

**Fix.** SIGHUP reloads `backbone.addresses`, on a thread of its own, so that a blocked archive disk cannot delay it. Trusting the restarted disk would have weakened what "saved" means.

**Test.** `a_dead_station_is_reported_and_replaced_without_a_restart_of_the_others` follows the manual on real processes.

**Cost.** One idle thread on a root with a backbone.
