# A correction was lost if the leader changed while its radar was off

**Found by** the independent fusion test. The tracks were 3 km off, without an alarm.

**Cause.** Only the memory of the radar and of the leader held it.

**Fix.** The control state of each picture holds it, with the boot that applies it. It goes when the root merge forgets the radar,
after the stale limit: no earlier track could then show a repair.

**Test.** `a_correction_outlasts_failovers_while_its_radar_restarts`.

**Cost.** One more table in the control state.
