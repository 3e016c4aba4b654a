# A correction was lost if the leader changed while its radar was off

**Found by** the independent fusion test. The tracks were 3 km off, without an alarm.

**Cause.** Only the memory of the radar and of the leader held it.

**Fix.** The control state of each picture holds it, with the boot that applies it. A first version dropped it after the stale limit, as no
earlier track could then show a repair. The independent test of that fix found the radar 2.1 km off without an alarm, so it now stays.

**Tests.** `a_correction_outlasts_failovers_while_its_radar_restarts` and `a_correction_outlasts_an_outage_beyond_the_stale_limit`.

**Still open.** A heading that is repaired during an outage keeps its correction and its alarm until the radar shares two targets, if none
of its earlier targets is left. Its data equals that of a radar which returns with its error.

**Cost.** One more table in the control state.
