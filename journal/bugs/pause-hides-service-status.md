# A pause hid a CAT065 status

**Found by** a lead from the independent test of the connectors.

**Symptom.** A tracker declared NOGO while its node was paused. All 80 tracks were still fresh 20 s later.

**Cause.** The backlog of a pause was read only for the ends of single tracks. A status holds until the next one, whatever its age.
A revocation of NOGO and a change of STTN were lost likewise.

**Fix.** Each status in the backlog is applied, in order. It is no sign of life. The 120 s for which a NOGO holds count from the end of the pause.

**Tests.** `the_last_nogo_status_in_the_backlog_of_a_pause_holds`, `a_change_of_sttn_in_the_backlog_of_a_pause_ends_the_sources_once`.
