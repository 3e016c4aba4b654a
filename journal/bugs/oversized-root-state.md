# The leader saved entries that no replica could decode

**Found by** the independent test of limits at c7adeaa, find 1.

**Symptom.** With a `loitering` and a `closest_approach` zone over 20,000 targets, the followers demanded that their archives be moved aside. No global picture followed, also after restarts, and saved cycles answered 503.

**Cause.** The decoder charged the records of the base times the columns of the new table against its limit, because it scanned the base once for each column. The writer had no limit. A track had 11 columns for each of its episodes, so 150 pairs on one track sufficed. `Vacancies`, `Transmitters` and `CrewChanges` have records of any length too.

**Fix.** The decoder finds all column maxima in one pass, and charges only what it allocates, up to four times the old limit. `limit_log_entry` holds each proposal to the old decoder's accounting. Each episode has its own record. See [the design](../bounded-evaluation.md).

**Test.** `a_tier_that_stopped_at_an_oversized_root_state_opens_whole_and_saves_again` runs on archives that c7adeaa wrote with real processes. `every_release_decodes_limited_tables_with_records_of_any_length` and `all_zones_over_300_000_tracks_fit_a_log_entry_and_each_states_its_overload` test the writer.

**Cost and limits.** A short corrupt entry can now demand 1 GiB, where it could demand 256 MiB. A replica of c7adeaa still cannot read the entries that c7adeaa wrote, so a stopped tier needs all its roots upgraded.
