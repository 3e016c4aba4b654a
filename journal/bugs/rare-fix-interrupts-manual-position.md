# A rare fix interrupted a right manual position

**Found by** the independent test of clients and connectors. With a GGA every 10 s from an antenna 70 m away, 10 of 50 pictures had `no_own_position`.

**Cause.** The detection of a departure by GGA assumed that the measured position takes over. Each of these fixes only suspended the manual one.

**Fix.** Fixes that are over 5 s apart contradict a manual position only beyond 400 m, the length of a ship.

**Test.** `a_rare_fix_from_a_distant_antenna_does_not_interrupt_a_manual_position`.

**Open.** Such fixes do not reliably show a departure, as in earlier releases (`a_rare_fix_replaces_a_manual_position_after_a_departure`).
