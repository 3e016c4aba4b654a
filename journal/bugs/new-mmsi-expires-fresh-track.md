# A new MMSI ended a fresh track as `expired`

**Found by** the independent test of transponders.

**Symptom.** A ship whose AIS had been off for over the stale limit resumed under another MMSI. Its ID ended, and its mark with it.

**Cause.** The radar sources moved to the track of the new transmitter, and left the old ID to one that had expired.

**Fix.** The old track continues from the last radar state, as stale, and names the new one in `possibly`.

**Rejected.** Giving the old ID to the new address keeps the mark, but a transponder owns its ID: `no_id_passes_between_two_addresses_of_one_kind` failed.

**Test.** `a_ship_that_resumes_ais_under_another_mmsi_does_not_expire`.

**Cost.** The ship has a stale second track until the stale limit. A new leader omits the link.
