# On a busy channel, a restarted radar waited six cycles for announcements

**Found by** an independent test in which two heads of 44 radars restarted on a channel with collisions. Their sources were unlisted for 2 to 14 cycles.

**Cause.** Being a head was irrelevant. The radar's own new sources made a backlog, so [the rule for none](pacing-outlasts-the-backlog.md) did not apply. Its secondary sources then waited for labels that its neighbours had announced long ago.

**Fix.** A radar whose first reply states that the network has heads does not wait for an announcement in its first 10 lists, unless it hears some. Its credit still paces the sources.

With 1,200 targets at 4 Mbit/s, all of seeds 1 to 8 had unlisted sources before, 9,676 in total. Now 3 have, with 936, of which 881 are on one seed that was not traced. Other fixes landed between the two builds.

**Test.** `a_radar_that_has_just_joined_waits_for_no_announcement`.
