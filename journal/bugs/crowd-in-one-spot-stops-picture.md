# One radar's tracks in one spot stopped the picture of the whole sector

**Found by** the independent test of the core at its limits, find 1.

**Symptom.** While a faulty tracker listed 60,000 tracks within 100 m, no global picture came for 80 s. The leader stepped down, and its successor repeated the work.

**Cause.** Nothing limited the density of a list. Each source predicted and scored up to 4,096 candidates, in each pass and round, and one spot is one region, so it ran on one core.

**Fix.** A query scores only the 128 candidates with the nearest gates. A radar rejects its tracks after the first 64 in a cell of 100 m, which is a spacing of 12.5 m.
They count like other rejected tracks, so above 8% the radar is not shown as watching.

Longest gap between pictures in s, on real processes and a busy host, one run each:

| tracks | before | with 128 candidates | with both |
|---|---|---|---|
| 20,000 within 100 m | 16.7 | 10.2 | |
| 60,000 within 100 m | 80 | | 1.1 |
| 8,000 within 400 m, on each of two radars | 30 | | 1.4 |
| 40,000 within 2.5 km, which is the greatest accepted density | | | 2.5 |

**Wrong at first.** The scoring was 55% of the time, so bounding it seemed enough. The scan of 4,096 gates and the selection among them then took its place.

**Cost.** Of a real swarm of over 64 targets in one cell, one radar shows only 64.

**Tests.** `a_radar_reports_at_most_64_tracks_of_one_cell_and_all_others`, `a_query_in_a_crowd_scores_a_bounded_number_of_candidates_and_finds_the_nearest`.
