# An old squawk hid a newer one, such as 7700

**Found by** the independent connector test, and the last case by the independent test of clients and
connectors.

**Symptom.** A silent transponder's 1234 stayed although a radar stated 7700. After a failover, a radar's squawk
was frozen. What only a second receiver heard was discarded. One wild position froze the squawk for 30 s.

**Cause.** Senders had a fixed rank: the transponder above the radars, one receiver above the others, and the
radar with the highest ID above the rest. A new leader took the combined description for the transponder's own.
A single wild fix counted as a second transmitter.

**Fix.** Each field carries the cycle of its statement, and the newest wins. One date for the whole description
was rejected: a receiver that hears a callsign would renew its old squawk with it. A receiver with an outdated
field is asked again until it agrees, or a return to that value would go unseen. A new leader removes the fields
that radars state from the restored description. A second transmitter needs two fixes.

**Tests.** `crates/fusion/tests/transponders/descriptions.rs`.

**Cost.** About 20 bytes more for each description on the radio (calculated), in frames of version 5.

**Not transmitting.** A track with a silent transponder raised false alarms while a radar stated its squawk,
because the picture did not say whose squawk it shows. It now has `radar_squawk`, in the offset that a silent
transponder does not use, so the encoding keeps its version
(`a_track_with_a_silent_transponder_is_transmitting_while_a_radar_states_its_squawk`).

**Wrong at first.** A radar's statement went before that of a silent transponder whatever its date, so a dead
radar's 1234 replaced 7700. The independent test of the fix found that. That rule is gone, and the statements of
a radar that is out of contact end.

**Wrong at first.** A coasting track's old squawk was dated anew when its radar repeated it after a rejoin. Such
a track now states nothing, and the root keeps the last description while the fused track is stale
(`a_track_that_has_coasted_for_three_scans_states_no_description`).

**Found later.** Without that rule, a silent transponder's last, wrong squawk hid one that a radar stated in
each scan. Against a silent transponder, a statement is now dated by its last repeat. Still open: a new leader
dates all statements alike (`a_new_root_merge_shows_the_newer_of_two_stated_squawks`).

**Undone.** Dating by the last repeat made 7700 revert to a coasting radar's older squawk, without any fault,
which is worse than the wrong last message that it repaired. A third independent test found that. Both cases
need the time of the radar's observation in the statement.

**Found again** by the independent test of clients, as a regression: after a cut of 9 s or a failover, a tracker's
old 1234 hid the 7700 that ADS-B sent in each second. The root dated a statement by its arrival, and every new
epoch repeats all statements.

**Fix.** The sender dates each value: its first and last observation, and whether it replaced another. The control
state saves those of the shown values, so a new leader guesses nothing. The value that began later wins, until the
other is observed after its end. Repeats stay off the radio, so the root asks the sender of a hidden value for its
last observation. The hold of 10 cycles is now for each field, or the first radar to reach a new leader would win.

**Rejected.** Dating a transponder's value by its last repeat only mirrors the bug: a feed that repeats 1234 then
hides a radar's change to 7700. Renewing all statements every 30 s would take 10 of the 16 that fit a cycle, with
300 tracks at 2 Mbit/s (calculated).

**Tests.** `a_cut_or_a_failover_makes_no_repeated_squawk_newer`, `a_new_root_merge_shows_the_newer_of_two_stated_squawks`,
`the_squawk_that_a_radar_still_states_replaces_that_of_a_silent_transponder`.

**Cost** (calculated). About 19 bytes more for a statement, and 3 for each field of a description. A keyframe has 14
to 35 bytes more for each track with a callsign or a squawk. A delta has none while nothing changes.
