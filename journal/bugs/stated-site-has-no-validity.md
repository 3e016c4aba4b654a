# A CAT034 site never expired, and was not waited for

**Found by** the independent test of connectors at c7adeaa, finds 21 and 22.

**Symptom.** A moving radar without a fix kept its target fresh, 602 m off. At each start the targets of a second site appeared around the first.

**Cause.** A site had no time, its revocation was dropped, and a sender without one took the position of the feed.

**Fix.** `Site` has a time and a revocation, and expires when its sender stops repeating it. The lists of a CAT048 sender are withheld until its north marker, for at most 1.5 scans.

**Test.** `a_site_ends_when_its_radar_revokes_it_or_stops_stating_it`, `the_targets_of_a_radar_wait_for_its_site_and_its_first_whole_scan`.

**Cost.** Without CAT034 and `sensor.source`, the first list comes up to 1.5 scans after the first target.
