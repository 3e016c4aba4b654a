//! Scenarios in which the fault search found a failure. Each file names the cause in its first line.
//!
//! Each test forbids that failure on the seed of the file. `budgets/` limits the other kinds.

#[path = "../common/mod.rs"]
mod common;

use std::{collections::BTreeSet, path::Path};

use trackmesh_scenario::Scenario;
use trackmesh_sim::{Options, search::check_generated_scenario};

const SCENARIO_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/regressions");

fn load_scenario(name: &str) -> Scenario {
    Scenario::load(Path::new(SCENARIO_DIRECTORY).join(format!("{name}.toml"))).unwrap()
}

fn assert_failure_is_absent(scenario: Scenario, kind: &str) {
    let directory = tempfile::tempdir().unwrap();
    let result = check_generated_scenario(scenario, Options::default(), directory.path()).unwrap();
    result.failures.iter().for_each(|failure| assert!(failure.kind != kind, "{failure:?}"));
    common::assert_safety(&result.failures);
}

/// Defines one test for each scenario file and the kind of failure that it once showed.
macro_rules! define_regression_tests {
    ($($(#[$attribute:meta])* $name:ident: $kind:literal,)*) => {
        $(#[test]
        $(#[$attribute])*
        fn $name() {
            assert_failure_is_absent(load_scenario(stringify!($name)), $kind);
        })*

        #[test]
        fn every_scenario_file_has_a_test() {
            let expected = ["main.rs", $(concat!(stringify!($name), ".toml")),*].map(Into::into);
            let entries = Path::new(SCENARIO_DIRECTORY).read_dir().unwrap();
            let names: BTreeSet<_> = entries.map(|entry| entry.unwrap().file_name()).collect();
            assert_eq!(names, expected.into());
        }
    };
}

define_regression_tests! {
    turn_beside_late_radars: "true_picture/velocity_error",
    turn_beside_slow_scans: "true_picture/velocity_error",
    ended_sources_after_election_1: "exactly_once/ghost",
    ended_sources_after_election_2: "exactly_once/ghost",
    mixed_sources_after_root_outage: "stable_ids/id_moved",
    reused_number_after_root_outage: "exactly_once/double",
    end_confirmed_by_partition_root: "stable_ids/id_changed",
    age_copied_from_stale_track: "no_silent_drop/wrong_age",
    duplicate_partial_id: "simulator",
    slow_partition_election: "partial_label/no_partial_picture",
    restarted_track_after_pause: "exactly_once/double",
    routing_loop_among_dead_heads: "exactly_once/track_too_old",
    unknown_end_in_partition: "partial_label/ghost",
    read_confirmed_by_other_replica: "simulator",
    all_heads_unreachable_1: "balance/headless_tracks",
    all_heads_unreachable_2: "balance/headless_tracks",
    jammed_radar_combines_twice_1: "balance/loads_unaccounted",
    jammed_radar_combines_twice_2: "balance/loads_unaccounted",
    clock_error_during_partition: "balance/loads_unaccounted",
    partition_root_before_cycle_start: "partial_label/not_fresh",
    groups_part: "partial_label/missing_target",
    late_global_picture: "partial_label/no_partial_picture",
    incomplete_first_partial_picture: "partial_label/missing_target",
    break_before_partition_root_1: "partial_label/id_changed",
    break_before_partition_root_2: "partial_label/id_changed",
    detour_to_jammed_head: "balance/headless_tracks",
    fallback_head_with_stale_route: "balance/headless_tracks",
    own_report_after_return: "balance/headless_tracks",
    slow_route: "balance/headless_tracks",
    returning_head: "balance/head_overloaded",
    returning_head_one_way: "balance/head_overloaded",
    one_way_split: "balance/loads_unaccounted",
    separate_radio_groups: "balance/head_overloaded",
    radar_line: "balance/head_overloaded",
    slow_departing_group: "balance/head_overloaded",
    zone_sides_merge: "balance/head_overloaded",
    departing_group: "balance/head_overloaded",
    read_confirmed_by_partition_root: "simulator",
    two_dead_heads: "exactly_once/track_too_old",
    unknown_domains: "exactly_once/double",
    ends_during_pause: "exactly_once/double",
    lost_end_requests: "exactly_once/ghost",
    end_before_new_partition_root: "partial_label/id_changed",
    partition_root_restarts: "partial_label/id_changed",
    unsaved_proposal: "no_silent_drop/wrong_age",
    source_age_after_pause: "no_silent_drop/untrue_end_reason",
    clock_step_in_pause: "true_picture/false_coverage",
    late_first_lists: "true_picture/false_coverage",
    restart_with_long_latency: "true_picture/not_watching",
    joining_with_long_latency: "true_picture/not_watching",
    first_tracks_when_established: "true_picture/not_watching",
    aligned_adjacent_radars: "true_picture/accuracy_pessimistic",
}

/// On this seed a radar leaves its partition for a root that has just lost its majority.
#[test]
fn the_last_pictures_of_a_lost_majority_do_not_replace_a_partial_picture() {
    let scenario = Scenario { seed: 95026, ..load_scenario("late_global_picture") };
    assert_failure_is_absent(scenario, "partial_label/no_partial_picture");
}

/// The list of a lone radar waits for a link when the radar is paused.
#[test]
fn a_list_from_before_a_pause_proves_no_coverage() {
    let text = "
        duration_s = 64
        clients = 1
        radio = { range_km = 30 }
        roots = [{ position_km = [2, 4] }]
        radars = [
            { kind = 'boat', count = 2, area_km = [1, 1, 6, 8], speed_mps = [5, 10] },
            { kind = 'boat', count = 1, area_km = [14, 1, 18, 8], speed_mps = [5, 10], track_break_rate = 0.01 },
        ]
        targets = [{ domain = 'surface', count = 80, area_km = [0, 0, 30, 8], speed_mps = [1, 15] }]
        faults = [
            { action = 'partition', area_km = [10, -9, 30, 19], at_s = 10, duration_s = 15 },
            { action = 'pause', area_km = [10, -9, 30, 19], at_s = 20.1, duration_s = 40 },
            { action = 'pause', select = 'root', at_s = 20.1, duration_s = 39.9 },
        ]";
    for seed in 41_000..41_003 {
        let scenario = Scenario { seed, ..Scenario::parse(text, Path::new("pause.toml")).unwrap() };
        let directory = tempfile::tempdir().unwrap();
        let result =
            check_generated_scenario(scenario, Options::default(), directory.path()).unwrap();
        let mut kinds = result.failures.iter().map(|failure| &failure.kind);
        assert!(kinds.all(|kind| kind != "true_picture/false_coverage"), "seed {seed}");
    }
}

#[test]
fn a_request_that_precedes_the_first_list_after_a_pause_proves_no_coverage() {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/known_issues/long_pause.toml");
    let scenario = Scenario { seed: 39, ..Scenario::load(path).unwrap() };
    let directory = tempfile::tempdir().unwrap();
    let result = check_generated_scenario(scenario, Options::default(), directory.path()).unwrap();
    let kinds = ["true_picture/false_coverage", "no_silent_drop/wrong_observation_age"];
    assert!(result.failures.iter().all(|f| !kinds.contains(&&*f.kind)), "{:?}", result.failures);
    common::assert_safety(&result.failures);
}
