# A radar that a lost node had once hosted could not be revoked

**Found by** the independent test of the operator's tools at c7adeaa, find 16.

**Symptom.** `units revoke` named the lost host, and `status` excused the radar's silence.

**Cause.** Three places preferred the host's last report to the radar's own. A captured radar could also have named itself as hosted.

**Fix.** `find_unit_report` prefers the own report for all of them, and `--force` revokes any ID but a root's.

**Test.** `a_radar_with_a_report_of_its_own_is_revocable_whatever_a_host_has_reported`.
