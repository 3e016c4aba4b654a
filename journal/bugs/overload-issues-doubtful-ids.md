# Overload gave second, changed and moved IDs

**Found by** the independent test of the limits at c7adeaa, and traced in `overload` and `channel_surge` without their excused time.

| symptom | wrong assumption | fix | test |
|---|---|---|---|
| About 30 doubles in each surge | Two cycles bring a new track further rows. A paced source is repeated after 3 or 8 | A probable duplicate waits for a row that refutes that | `first_row_fits_poorly` |
| Two ships of a lane exchanged their positions and IDs | A head compares the sources of a track. With one responsible source none does, and a wrong claim took its place | A row that misfits the data of other sources is kept and tested first, also while the track is late | `becomes_the_only_responsible_one` |
| `lost` and a new ID after the only reported source broke | Radars without a source in a track have missed its target, so it was clutter. Their sources were withheld | Sources that are older than their first row count as no miss | `only_reported_source_ends` |
| The same, if the other sources came after 5 cycles | All sources of a target arrive within 5 cycles | The track of a radar with a backlog stays for 8 | `waits_for_the_source_of_another_radar` |

The figures and the failed attempts are in [late-rows.md](../late-rows.md#doubtful-ids-and-congested-routes).

**Cost.** Such a source is listed up to 9 cycles later, and a ship that turns at a handover is stale for a further cycle.
