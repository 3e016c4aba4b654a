# Two AIS vessels with one echo exchanged their IDs

**Found by** the independent test of fusion. A ship and a tug 30 m apart had 2 to 4 IDs each in 150 s, and the tug's mark ended on the ship.

**Cause.** Both transponders fit the radar track, and each cycle gave it to the higher score. The margin of a first binding applied only against
other tracks, not against the bound transponder, so noise decided. Each change merged one ID and issued another.

**Fix.** A transponder with a track of its own needs that margin, 5 nats, to displace one whose fix still fits.

**Options,** in a sector without a radio, with one radar and 40 runs of each case. In the last column the tug is heard first, 60 m away,
gets its own echo after 8 s and later leaves.

| margin | ID changes with one echo at 20 m | pictures with a name over 120 m from its vessel |
|---|---|---|
| none | 308 | 0 |
| 1 nat for every unbound transponder | 12 | 30 |
| 5 nats for every unbound transponder | 0 | 723 |
| 5 nats, only with a track of its own (kept) | 0 | 0 |

A margin against a first fix preserves a binding that the order of arrival has made. Letting every bound transponder test all nearby tracks removed most
wrong names, but the IDs then alternated between two echoes, with 140 changes against none.

**Cost.** A wrong binding lasts longer too. In 3,200 runs in which vessels 15 to 60 m apart got a second echo and then parted, names were over 120 m
off in 2.7 pictures of a track per run, against 1.9. All were right at the end. The IDs changed 2,354 times, against 14,778.

**Test.** `two_vessels_alongside_with_one_echo_keep_their_ids`. With real processes, the original case passed 3 of 3 runs, against none.

**Open.** A displaced transponder leaves its ID with the radar track (`a_tug_that_is_heard_before_its_ship_keeps_its_id`). At 30 m an ID changed in 102 of 200 runs
if the tug was heard first, against 200, and in 9 against 140 otherwise. If a tug that was heard first leaves, its ID always stays on the ship, as before.

The independent test of the fix counted 2.2 times the pictures with a wrong confirmed MMSI over 100 m off, on real processes.
