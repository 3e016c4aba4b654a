# Clock errors without a majority spread or split a partition

Found by the independent time test. The tests are in `crates/mesh/tests/mesh/time.rs`. The first three are regressions. The options named here were considered, not run.

- **A stored future cycle spreads** (`a_past_clock_error_of_a_radar`). An unconfirmed cycle is stored, becomes an offset at the next start, and neighbours take any offset of up to 600 s. Storing only confirmed cycles would let a lone radar repeat cycles after a restart with an unset clock.
- **A radar rewinds a replica** (`rewinds_no_replica`). In a tie a replica takes the radar's earlier time. Refusing would split the two; keeping the cycles by an offset would make `is_wall_corrected` undo the adoption. Two radars that agree rewind it by any amount.
- **Two radars over 10 s apart stay apart** (`thirty_seconds_apart`). `MAX_TIE_BREAK_STEP` bounds the error that one clock can impose. A larger bound makes the other radar's clients wait longer for global pictures.
- **A radar with an empty disk stays apart** from one whose confirmed offset exceeds 600 s (`with_an_empty_disk_joins`). A hello does not say whether an offset was once confirmed.
- **An unset radar clock changes the global time** (`an_unset_clock_does_not_affect`). `select_wall_clock` counts a radar that adopted a time as a vote against it, even if its own clock is unset. The earliest replica clock then wins, unless two are within 2 s of each other. That tie-break fixed the case as found, with clocks 0.3 s apart (`two_replica_clocks_within_two_seconds_outvote_an_earlier_one`).

**Fix.** The first four had one cause: a node served the cycles of its partition. See [unconfirmed time](../unconfirmed-time.md). For the last, a hello now says whether a set clock contradicts the sender's time, and only that counts against it.
