# Changed tests, and whether they are as strict

A reader who wrote none of these changes compared each test with its predecessor. *Weaker* means that a
product which failed the old test can pass the new one. The reader wrote only the two restorations.

## Three tests that held only by their seed

They failed at f82627fe. `simulate` ran their scenarios on the same seeds with both builds, and the product is not worse.
The reviewer of the checks wrote the replacements, so no other reader has checked them.

| test | failing seeds: c7adeaa, f82627fe | replacement | planted regression |
|---|---|---|---|
| `one_way_links_change_no_head` | 14, 16 of 20, all by a root input over 1.15. Its mean is 1.190 in both, and no head changes | Seeds 15 to 18, each without a change of heads or a broken promise. The mean root input is at most 1.205. That is 1.3% over c7adeaa; the old limit was 0.4% over it, and the builds differ by up to 2.3% on one seed | A `CONFIRMATION_MARGIN` of 7.5 for sources gives 1.23. A `MIN_RECEPTION` of 0.999 changes heads |
| `heads_group_a_crowd_…` | 2, 4 of 220 runs, all by `stable_ids/ambiguous` | 8 runs instead of 2, with the old limits for formation and rows in each. The runs of one seed may have up to 4 ambiguous cases each. That is weaker for ambiguous cases. The layout of seed 1 gives them in 5 of 14 runs over seven radio rates | An election that ends at once delays the formation. Without `latency_list_count` the test passes, so the old one did not test that fix either |
| `a_root_that_needs_seconds_…` | 4, 4 of 20, by skipped cycles. The picture forms in cycle 36.2 and 35.2 on average | Seeds 1 to 6. Each is only late, and has nothing but gaps afterwards. Three meet the old assertions, and the mean formation is at most 43 (it was 55). It detects a moderate rise of late relapses less often than one seed did | An overdue close without the queued reports gives `track_too_old` |

The strict forms of the last two are the expected failures `no_start_in_a_crowd_exchanges_ids` and `every_slow_root_recovers_within_55_cycles`. No promise limits the root input.
The reports of six radio rates from 9.7 to 10.3 Mbit/s meet all three replacements. A first form allowed one ambiguous run and required every formation; these rates showed that both were marginal.

## Repairs of the checks after c7adeaa

Their author wrote this table. [Another reader's verdicts](#verdicts-on-these-repairs) follow it.

| test | change | reason |
|---|---|---|
| `every_picture_passes_radios_that_drop_long_frames` | Also asserts that each relay still broadcasts 3/4 of the usual bytes | Without the relay's `FrameLimit`, the pictures arrive as routed unicasts. It now fails then, with 2,928 of 223,459 bytes |
| `backlogged_senders_keep_the_target_load_…` | The margin is 25% again for two cases. The third keeps 41%, and has the expected failure `the_load_is_within_25_percent_…` | The load is 0.41 |
| `a_random_heading_error_of_one_of_two_radars_widens_the_errors` | Unchanged, beside the expected failure `…_gives_no_false_accuracy` | The promise allows no false accuracy |
| `a_restore_after_a_loss_with_clocks_ahead_…` | Unchanged. Its old case is again an expected failure, `restored_replicas_continue_the_cycles_of_restarted_radars` | That case was never fixed |
| `the_profile_of_a_version_1_feed_is_observed` | The same assertions, in a helper. Its old form is the expected failure `no_track_coasts_in_the_first_scans_…` | The first scans were skipped |
| `a_clock_error_of_under_two_seconds_spreads_to_no_unconfirmed_node` | Also bounds the cycle offset by the clock's error, rounded up to a second | The old bound of 0.5 s fails, since the cycles continue and only the time is corrected |
| `a_fast_group_leaves_without_unbalancing_…` | Forbids each kind that the budget of `rejoin` lacks | Its six kinds are among the 26 that 4375386 allowed. `assert_balanced` and `coasting_tracks_…` already forbid all |
| `a_run_applies_its_faults_…` in `up.rs` | Also forbids nine kinds that no delay can cause, and requires a track for over half of the due targets | It asserted only `saved_cycles` |
| `has_ended` in `up.rs` | A process with another working directory counts as ended | The host can reuse a process ID |
| The checker's matching and `extra` | [A fresh track is not paired with, or extra for, a target that it does not observe](bugs/checker-pairs-through-dead-radar.md) | Looser for `double`: it reported doubles of a ship with one track |
| The checker's `id_reassigned` | [New](bugs/checker-misses-reassigned-ids.md) | Stricter |
| Budgets | No limit changed. [Some kinds are expected failures](rate-budgets.md#a-test-of-the-rates) | They exceed their limits |

The checker's excuses of the table under "The checker since 4375386" are kept, and `docs/promises.md` now states each with its reason. So is one more: an end in a picture that no client got.
`two_radars_with_one_wrong_compass_…` stays as it is, since the data cannot show which side is wrong. So does `radars_that_restart_without_the_roots_…`: its pictures are renumbered, and it asserts every promise.

### Verdicts on these repairs

A verdict without a planted violation rests on reading alone.

| change | verdict | planted violation |
|---|---|---|
| `every_picture_passes_radios_…`, `backlogged_senders_…`, `a_clock_error_…`, `a_fast_group_…`, the new assertions of `up.rs` | Stricter than c7adeaa: each only adds assertions or lowers a limit | |
| The three tests that gained an expected failure | As strict. Their helpers keep the old values | |
| `has_ended` | As strict. A node that changed its directory would count as ended, but `the_nodes_die_with_their_launcher` asserts that running nodes do not | |
| `id_reassigned` | Stricter. Its budgets are nearly powerless: it is left out of the sums, and of `--rates` for the generated scenarios | |
| Matching and `extra` | Weaker, sound. The extra track is still a double of the target that it observes. It escapes only while that target is not due, or changes within 4 pictures | `an_extra_track_is_a_double_of_the_target_that_it_observes` is new, and fails if no track observes any target |
| `missing_altitude` | Weaker, sound: only a frozen altitude met the old rule. The excuse had no test | `a_missing_altitude_is_excused_only_…` is new. An outage of 7 cycles excuses nothing, and a longer one from its 8th cycle until 3 after it |
| Saturation in `up` | It changes a message and no verdict. Its limit applies to the sum of a node's waits in one cycle | |
| `--rates` and `expected_rate_failures` | As strict: the default check still judges those kinds. `--rates` omits the sums, so it cannot replace that check. No expected failure of a budget notices its own fix | |
| `track_too_old` in `cold_start` | Was **weaker, no reason**: any number of old tracks passed, for any time. **Restored** to its highest thresholds by `expected_frequency_failures`, which 40 seeds meet. It occurs in 11 of 12 seeds, and in 10 at c7adeaa | `an_expected_frequency_failure_keeps_its_highest_threshold` |
| `not_watching` in `one_way_radio_cut` | **Weaker**: the kind has no limit. It occurs in 17 of 104 seeds, and in 15 at c7adeaa. 13 exceed the highest threshold, so that cannot be kept without raising it | |
| `a_flood_is_withheld_until_it_ends_…` | Weaker, sound. 20 to 149 of 2,001 tracks pass instead of one, since that sample is what releases the filter. The old test required the latch that was the bug | A sample of 1 cell in 8 fails |
| The tags of `LaterFields` | As strict. The test needs tags that this build lacks, and 1 and 2 are now in use | |

## From 35e80780 to the final code

No budget and no rule of the checker changed, and no test became an expected failure.

| test | change | reason | verdict |
|---|---|---|---|
| `.ci/run`, also against 4375386 | Other order, four checks at a time, further checks, no expected failure of the feeder | Run time | As strict. No check is lost, and a failed job or background build fails the script |
| Kills in `up` (e9e1c15e) | A node sends no frame from the scheduled time of its kill | The signal came late, while the generator had stopped the feed | As strict. The checker still counts the node as running until the signal, and judges what it serves and syncs. Only `has_active_kill` has a test |
| `after_a_short_gap_a_boat_resumes_one_track_…` | Now a case of `a_boat_between_two_stale_tracks_…`, which expects a new ID, both hints and both old IDs in the end | No ID passes while a rival has no match | As strict |
| `a_node_without_a_sensor_reads_its_position_…` | Sends two fixes, and asserts that the first locates nothing | A first fix needs confirmation | As strict |
| `assert_different_ranges`, `the_audit_log_and_the_users_survive_…`, `check_upgrade.py` | Pictures of the new epochs, a refused export, unknown fields | Further cases | As strict |
| The other changed test files | Names, messages, new fields and moved helpers | | As strict |
| Property tests of `wire`: segments, spool, crew changes | A fixed seed | Repeatable results; the fuzz targets draw new input | Weaker, sound |

## The checker since 4375386

The rules for `observation_age_s`, hints, transmitter IDs and renumbered cycles follow promises that were extended with them. No numeric limit rose. These rules are looser than the released ones.

| rule | change | reason | verdict |
|---|---|---|---|
| `ghost` after a cut | Waits for a radar that is cut off within 4 cycles of an end. It was 3, and only before a picture held that data | The track may restart in 3 cycles and must then keep its ID. Losing it meanwhile is now `id_changed` | Weaker, sound |
| `ghost` without sources | A stale track whose numbers were reused may stay for 5 cycles | Listing, omitting and ending each broke a promise | Weaker, sound |
| `ghost` of a transmitter | A stale and `silent` track may stay until the stale limit | A transmitter reports no end | Weaker, sound |
| `id_changed` when partitions meet | An older ID is accepted if the old one is absent | A reset lists no merges | Weaker, sound |
| `transponder_id_changed` | Not for a first binding that was only probable | That binding gives no ID, and `wrong_identity` judges it | Weaker, sound |
| `untrue_transponder` | The position's tolerance grows with the age of the last fix sent | `observation_age_s` can be that of a radar | Weaker, sound |
| Reused numbers | A source can mean its earlier use in a first picture, or its newest if `radars` shows its radar as heard | Each applies only to the same target | Weaker, sound |

## Other changes since 4375386

| test | change | reason | verdict |
|---|---|---|---|
| Rate budgets after fabf2bdf | Every limit of every commit was compared: none rose | | As strict |
| Rate budgets in cea81116 and fabf2bdf | Thresholds moved both ways | The released product was measured on more seeds | Weaker, sound |
| `a_fixed_batch_keeps_every_promise`, 21 tests of `scenarios.rs`, the other kinds in `regressions` | Fixed seeds and hard limits became budgets | Any change of timing selects other seeds. [The power is low](rate-budgets.md) for one small scenario | Weaker, sound |
| `retries_do_not_congest_a_backbone_reduced_to_330_kbit_s` | At most 3 of 48 seeds with a gap; it was 0 of 3 | The release has gaps too. At ccb14cc2 none of the 48 has one | Weaker, sound |
| Read-back in `up` | Does not compare the replicas' control states | Clients no longer get them. The simulator compares them; neither compares the root states | Weaker, sound |
| `a_confirmed_split_shows_…_until_its_undo`: the undo | Stops at the picture of the undo | The associator may then move the source. The first form fails on seed 10; that move was not traced | Weaker, sound |
| The same: its seeds | 2 instead of 12 | None stated | **Restored**; all 12 pass |
| `a_slow_root_or_head_is_late_and_never_wrong`, `a_root_that_needs_seconds_…` | New, and excused six kinds in any cycle | None stated | **Restored** to a limit: no violation from the cycle of formation on. A root that is 400 times slower still gives no picture for 37 s |
| `backlogged_senders_keep_the_target_load_…` | The load may be 41% over its target; it was 25% | None stated. The loads are 0.32, 0.37 and 0.41 for a target of 0.32, so the old margin fails | **Weaker, no reason** |
| `a_random_heading_error_of_one_of_two_radars_widens_the_errors` | Requires no correction, and allows a false `accuracy_m` in 15% of the layouts. The release had to correct half | Two radars cannot show which is wrong. But the limit followed the result (30%, 25%, 15%), and the promise allows none. It is a known issue | **Weaker, no reason** for the limit |
| `every_picture_passes_radios_that_drop_long_frames` | New. It passes with the relay's `FrameLimit` disabled, also at 400 and 800 bytes | Probably the mesh's own probes find the limit first | **Does not test its fix** |

## Tests of 4375386 that are gone

203 names of passing tests are gone, renamed ones included. None that remains is ignored or an expected failure.

| tests | change | reason | verdict |
|---|---|---|---|
| About 80 of forced recoveries, forks and stale archives | 28 tests of the root tier, and a model | An operator's pin replaced the rules that chose a history | Mechanism deleted |
| Pairing of senders and guessed domains in the feed; observation ages by source; the picture pull; `SourceBudget`; guessed scopes and refused pictures; zone sizing | Tests of `ingest`, the source log, tiles, admission, cursors and apportionment | Redesigns | Mechanism deleted |
| Four `…_is_corrected` tests of alignment with fewer than two references | Expect wider errors | The data does not tell which radar is wrong | Weaker, sound |
| `a_manoeuvring_target_whose_sources_restarted_in_an_outage_keeps_its_id` | Expects a new ID with a hint | A newcomer gives the same data | Weaker, sound |
| `a_server_that_closes_after_each_scan_keeps_a_manoeuvring_source` | The same step of 300 m now ends the source; one of 185 m does not | A reused number gives the same data | Weaker, sound |
| `a_vessel_with_a_distress_beacon_aboard_is_one_track`, `…_radio_cut_joins_its_vessel`, `…_below_a_helicopter_is_a_surface_track` | Expect two tracks with a hint | A beacon in the water, or a second target, gives the same data | Weaker, sound |
| `a_track_is_lost_if_its_receiver_restarts_and_hears_nothing` | Expects expiry at the stale limit | A transmitter reports no end | Weaker, sound |

## The compute factor

`the_track_age_grows_in_proportion_to_the_compute_factor` compares factors 200 and 600 instead of 300 and 900, with the same limits. At 900 the root saturates: four seeds give a median age of 154 to 855 ms at c7adeaa and 143 to 422 ms now, and at 1,200 both builds give over 10 s. At 600 they give 86 to 95 ms and 86 to 97 ms.

## Not read

- Most of the 203 tests were matched to their successors by name and subject, not case by case.
- Tests that kept their names and changed before 35e80780, other than those above.
- New tests, and the checker's added modules `afloat`, `timing`, `hints`, `confirmations` and its recording of views.
- The changes of `tools/audit` before 35e80780.

## Changes of the speed work

| test | verdict of the independent check |
|---|---|
| `a_tentative_row_waits_only_if_its_track_has_all_that_it_measures` | Weaker: it lost the case of a tentative row without a confirmed one |
| The renamed test of a backlog's primary sources | Weaker: no test shows that a pair with a rival still waits |
| `a_root_that_alternates_between_its_leader_and_a_partition_admits_no_user` | Its mock states the lag, and another test covers how a root finds that. None covers both |
| `the_load_is_within_25_percent_of_its_target` | It covers only the mode with slots |
| The test of restarts whose rows arrive only in requests | Its case of 12 cycles is [an expected failure](bugs/clutter-postpones-ends.md). Nobody else has checked that |

The early flush of a head applies only from 4 hops on. That condition was added after its first version failed tests near the sink, and no measurement supports the number.

## Replaced scripts of the independent tests

Eleven scripts of the independent tests of c7adeaa demanded more than was required, or something else. Their replacements are in [`tools/regressions`](../tools/regressions/README.md). Their author wrote none of the fixes. No other reader has checked them.

| old script | its demand | replacement, and what it asserts | c7adeaa | with the fixes |
|---|---|---|---|---|
| `known_retired_epoch_loses_changes` | The mark survives `root retire`, and no cycle has two global pictures | `retire_lists_lost_changes`: both epochs state `epoch_conflict`, and the command lists the lost mark but no common one. The kept epoch has its own marks | Lists nothing | Passes |
| `journal_3_retired_epoch_loses_changes` | The mark survives | `retire_of_first_epoch_lists_lost_changes`: the same for the other epoch | Lists nothing | Passes |
| `known_single_replica_trusts_old_disk` | The cycles survive, or the history is incomplete | `single_replica_reports_old_disk`: the history is incomplete, and the stated range has the cycle of the lost mark. The present disk raises no alarm | Reports nothing | Passes |
| `known_15_mark_limit_evicts_confirmed_mark` | 200 for the 1,001st mark | `mark_limit_refuses_new_mark`: 409, and all 1,000 marks remain | 200, and one mark is gone | Passes |
| `known_06_cut_off_root_admits_revoked_user` | A cut-off root enforces a revocation that it never heard | `isolated_root_expires_sessions`: a session gets 200 there before its expiry and 401 after it, while a newer one gets 200 | 200 after the expiry | Passes |
| `known_04_restore_undoes_revocation` | Working token files after a recovery, and 401 for the revoked user | `recovery_suspends_users`: the commands list the users, the roots save, and passwords and tokens get 503 on each root. After a repeated revocation and `user confirm`, only the other user gets 200 | The revoked user gets 200 | Passes |
| `journal_4_restore_reinstates_user` | Working token files after a restore | `restore_of_single_root_suspends_users`: the same with one root | The same | Passes |
| `journal_5_restore_loses_undistributed_revocation` | Working token files, and the radar stays locked out | `undistributed_revocation_is_reported`: `units revoke` exits 1, and `root restore` lists the radar | Exits 0 | Passes |
| The same | | `restore_suspends_radars`: the radar is not admitted without a confirmation | Admitted | **Fails** alike |
| `crew_mark_lands_on_other_vessel` | The mark on the skiff | `crew_mark_stays_off_other_vessel`: a saved mark is on the skiff, and any other is on no live track | Saved on the ship | Passes, saved on the skiff |
| `settings_miss_radars_without_unit_key` | Exit code 0 of `units set`, although its find allows a refusal | `settings_reach_all_radars_or_are_refused`: all radars restart, or the command names the radar without a key and none restarts. With the key, all restart | Exits 0, and one of two restarts | Passes, by a refusal |
| `old_image_leads_second_tier` | 200 for every saved cycle, although its find allows the station to wait | `old_image_neither_saves_nor_answers`: the station saves nothing in its old epoch and names `root join`. Each later cycle gets 503 or the saved picture | Saves its old epoch | Passes |

The requirement was that every credential which a restore reinstates works again only after a confirmation. Only users meet it: [radars are not suspended](restored-credentials.md#radars). So the case of the radar has two scripts, and the second is an expected failure.

The replacements have no option that omits the trigger. A precondition that does not hold gives no verdict, so each failure on c7adeaa is that of an assertion.

## Tests that each change of timing redrew

| test | what was wrong | replacement |
|---|---|---|
| `tracks_that_restart_behind_a_full_radio_keep_their_ids` | It allowed 12 changed IDs in 4 seeds. A seed changes 0 to 17, and the code that it was written for averages 2.6 on 48 seeds. Builds with the same mean gave 6, 9, 14, 17 and 27 | The same 3 IDs a seed, on 48 seeds. They changed 124 before the fixes of overload, and 118 after |
| The expected failure `reduced_to_170_kbit_s` | It expected the message of a gap, but on some seeds the simulator first reports a follower that stays behind | It expects either |

The independent test of the mesh checked both. It found the first as strict, and the second weaker while it accepted any panic. It now accepts only those two failures.

## Tests of the fixes at the limits

Each verdict is that of the independent test of the fix.

| test | change | verdict |
|---|---|---|
| Five tests of failure notices | Deleted with the notices | Justified. One also checked that every radar learns of a dead head, which no test does now |
| Two tests of detours | Expect a retry before a replica combines a report | As exact; the behaviour changed |
| `a_line_of_light_radars_founds_zones_beside_the_fallback_head`, which is new | Checks only `headless_tracks` | Weaker than its first form, which fails by an overloaded head on seed 1. That is the known issue of slow lines |
| `a_jammed_only_head_hands_its_zone_over`, which is new | Became a test with mocks | Weaker, so it is restored beside that |
| `a_merged_track_stays_between`, which is new | Lost its failovers | Weaker. A failover still misplaces the track for a picture, which is a known issue |
| `a_partition_whose_nodes_had_no_client` | Runs a whole node | The old one was wrong. Its located case is added again |
| The fixtures of `forks.rs`, `upload.rs`, the AIS tag blocks and two tests of senders; the military emergency; the saved bias | Follow the fixes | As strict |
| The ranks of clients; `a_replay_continues_from_the_former_root` | Follow the fixes of two regressions | Not checked |

The independent test of the replaced scripts found all 12 failing on c7adeaa for the right reason, and as strict, with one exception. `known_single_replica_trusts_old_disk` was not wrong, and passes.
Its replacement asserts more, but waits 5 s before the kill. Without that wait the alarm names a range that ends 2 cycles too early. The test of 170 kbit/s is weaker than its first form, since a lagging follower also satisfies it.
