# A new leader lacked the expired sources, and the names of own units

**Found by** the independent tests of c7adeaa: two rows of the known issues.

**Symptom.** After a failover, radars that coasted tracks beyond the stale limit were not watching. Own units had no names in 1 to 3 saved pictures.

**Cause.** The root state lacked the sources that had expired, so the new leader counted them as missing, and a radar sends a coasting source only once. Of a radar's description, only
the callsign and the squawk were restored, which is right only for a track with a transponder.

**Fix.** The root state has the table `ExpiredSources`, which c7adeaa stores and ignores. A track without a transponder keeps its whole description.

**Tests.** `a_radar_with_expired_coasting_tracks_stays_watching_after_a_failover`, `an_own_unit_keeps_its_name_in_a_failover`.

**Cost.** One key in the root state for each expired source that its radar still lists.
