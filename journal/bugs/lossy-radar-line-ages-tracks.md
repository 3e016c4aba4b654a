# Tracks are too old on a long and lossy line of radars

**Open** (`lossy_radar_line::`). **Found by** the recorded core test, once, on real processes and without a fault. On a line of 36 radars
at 20% loss, the tracks of due targets were 4 and 5 cycles old. A link is usable up to 30% loss, and the promises limit no hop count,
so this breaks `exactly_once`.

The simulator shows `track_too_old` on 1 of 24 seeds of 60 cycles at 20% loss and 5 ms a hop, and on none at 28%. aedcfb8 shows it on
none of either, which is too few to tell a regression. The test uses 30% loss and 20 ms a hop, where about a third of the seeds show it
within 15 cycles. Radars are then also not watching, and some targets and sources are missing.

**Cause.** Only tracks had copies, and each relay held a request for 12 ms. With a timeout of over 60 ms after 40% of its frames, a request took longer than its lifetime of 1.5 s from about 25 hops on.

**Fix.** A message whose route takes over a third of its remaining lifetime gets copies like tracks without slack, and is not held. Of 24 seeds, those with a radar that is not watching fell from 23 to 1, and those with missing targets or sources from 2 to none.

The root merge also repeated each detour four times, and took its head for failed, since a receipt needed 1.6 s and had 200 ms. That timeout now follows the length of the route.

**Open.** Tracks were still too old on 6 of those seeds, with about 45 detours a cycle: [the heads kept changing](radar-line-changes-heads.md).
