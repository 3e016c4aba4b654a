//! The `balance` promise of the balanced policy, on the real mesh and in several geographies.

mod common;

use std::path::Path;

use trackmesh_scenario::Scenario;
use trackmesh_sim::{
    Options,
    search::{budget::Budget, list_broken_promises},
};
use trackmesh_types::ClusteringPolicy;
use trackmesh_verify::Report;

/// Runs the first `duration_s` cycles of a shipped scenario.
fn run_scenario(name: &str, duration_s: u32, clustering: ClusteringPolicy) -> Report {
    let scenario = Scenario { duration_s, ..Scenario::load(Path::new(name)).unwrap() };
    let directory = tempfile::tempdir().unwrap();
    let options = Options { clustering, ..Options::default() };
    common::check_run(&scenario, options, directory.path()).0
}

#[track_caller]
fn assert_balanced(name: &str, duration_s: u32) -> Report {
    let report = run_scenario(name, duration_s, ClusteringPolicy::Balanced);
    assert_promises_with_balance(name, &report);
    assert!(report.root_input_per_target.unwrap() <= 1.15, "{name}");
    report
}

#[track_caller]
fn assert_promises_with_balance(name: &str, report: &Report) {
    let balance = &report.promises.balance;
    assert!(balance.checked >= 10, "{name}: {balance:#?}");
    assert_eq!(balance.violations, 0, "{name}: {balance:#?}");
    assert_eq!(list_broken_promises(report), [], "{name}");
}

/// Asserts every promise for 32 radars with two heads, under the `[[faults]]` keys in `fault`.
#[track_caller]
fn assert_fault_is_harmless(fault: &str) {
    let text = format!(
        "duration_s = 40\n[[roots]]\nposition_km = [20, 10]\n\
        [[radars]]\nkind = 'boat'\ncount = 32\narea_km = [0, 0, 40, 30]\nspeed_mps = [5, 10]\n\
        [[targets]]\ndomain = 'surface'\ncount = 130\narea_km = [0, 0, 40, 30]\nspeed_mps = [1, 9]\n\
        [[faults]]\n{fault}"
    );
    let scenario = Scenario::parse(&text, Path::new("fault.toml")).unwrap();
    let directory = tempfile::tempdir().unwrap();
    assert_eq!(common::check_run(&scenario, Options::default(), directory.path()).1, []);
}

/// Simulates 44 boats in 60 by 40 km, with the inline tables in `faults`.
fn run_fleet(faults: &str) -> Report {
    let text = format!(
        "seed = 1
        duration_s = 26
        clients = 1
        roots = [{{ position_km = [10, 10] }}, {{ position_km = [30, 10] }}, {{ position_km = [50, 10] }}]
        radars = [{{ kind = 'boat', count = 44, area_km = [0, 0, 60, 40], speed_mps = [5, 20] }}]
        targets = [{{ domain = 'surface', count = 600, area_km = [0, 0, 60, 40], speed_mps = [1, 20] }}]
        faults = [{faults}]"
    );
    let scenario = Scenario::parse(&text, Path::new("fleet.toml")).unwrap();
    let directory = tempfile::tempdir().unwrap();
    common::check_run(&scenario, Options::default(), directory.path()).0
}

#[test]
fn heads_that_stall_for_250_ms_are_not_taken_for_failed() {
    let stalls = "{ action = 'pause', select = 'head', count = 2, at_s = 5.98, duration_s = 0.25, \
        repeat = 10, every_s = 2 }";
    let [idle, stalled] = ["", stalls].map(run_fleet);
    let get_radio_bytes = |report: &Report| report.resources.radio_bytes_per_cycle.unwrap();
    let ratio = get_radio_bytes(&stalled) / get_radio_bytes(&idle);
    assert!(ratio < 2.2, "the stalls multiply the bytes on air by {ratio}");
    let failures = list_broken_promises(&stalled);
    assert!(failures.iter().all(|failure| failure.kind == "balance/unchecked"), "{failures:?}");
}

#[test]
fn a_line_of_light_radars_founds_zones_beside_the_fallback_head() {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/regressions/radar_line.toml");
    let faults =
        "faults = [{ action = 'kill', select = 'head', count = 9, at_s = 12.5, duration_s = 0.2 }]";
    let text = format!("{}\n{faults}", std::fs::read_to_string(path).unwrap());
    for seed in [1, 7] {
        let scenario = Scenario { seed, ..Scenario::parse(&text, Path::new(path)).unwrap() };
        let directory = tempfile::tempdir().unwrap();
        let (_, failures) = common::check_run(&scenario, Options::default(), directory.path());
        assert!(failures.iter().all(|it| it.kind != "balance/headless_tracks"), "{failures:?}");
    }
}

#[test]
fn a_jammed_only_head_hands_its_zone_over() {
    let path =
        concat!(env!("CARGO_MANIFEST_DIR"), "/tests/regressions/all_heads_unreachable_1.toml");
    for seed in [13, 14, 19, 21] {
        let scenario = Scenario { seed, duration_s: 45, ..Scenario::load(path).unwrap() };
        let directory = tempfile::tempdir().unwrap();
        let report = common::check_run(&scenario, Options::default(), directory.path()).0;
        let balance = report.promises.balance;
        assert!(balance.checked > 0 && balance.violations == 0, "seed {seed}: {balance:#?}");
    }
}

#[test]
fn a_head_that_hears_but_is_not_heard_causes_no_duplicates() {
    assert_fault_is_harmless(
        "at_s = 14.6\naction = 'partition'\nselect = 'head'\none_way = true\nduration_s = 6",
    );
}

#[test]
fn heads_that_lose_half_of_their_frames_are_replaced() {
    assert_fault_is_harmless("at_s = 12.5\naction = 'jam'\nselect = 'head'\ncount = 2\nloss = 0.5");
}

#[test]
fn one_jammed_head_leaves_a_network_of_32_radars_another() {
    assert_fault_is_harmless("at_s = 12.5\naction = 'jam'\nselect = 'head'\nloss = 0.5");
}

#[test]
fn a_radar_that_returns_just_before_a_cycle_is_no_idle_head() {
    assert_fault_is_harmless(
        "at_s = 11.9\naction = 'partition'\nselect = 'radar'\nduration_s = 4\nrepeat = 3\nevery_s = 7",
    );
}

#[test]
fn three_radars_with_ten_targets_are_balanced() {
    assert_balanced("tiny", 40);
}

#[test]
fn clumps_across_the_antimeridian_are_balanced() {
    assert_balanced("clumped", 20);
}

#[test]
fn a_thin_coast_is_balanced() {
    assert_balanced("thin", 20);
}

#[test]
fn a_fleet_without_a_root_is_balanced_by_itself() {
    // Both fleets are checked in each cycle after the first ten.
    assert_eq!(assert_balanced("split", 20).promises.balance.checked, 20);
}

/// The layout of a seed sets its root input, from 1.13 to 1.30. The mean of these four is 1.19.
#[test]
fn one_way_links_change_no_head() {
    let shipped = Scenario::load(Path::new("one-way")).unwrap();
    let root_inputs = [15, 16, 17, 18].map(|seed| {
        let scenario = Scenario { seed, duration_s: 25, ..shipped.clone() };
        let directory = tempfile::tempdir().unwrap();
        let (report, _) = common::check_run(&scenario, Options::default(), directory.path());
        assert_promises_with_balance("one-way", &report);
        assert_eq!(report.head_change_share, Some(0.0), "seed {seed}");
        report.root_input_per_target.unwrap()
    });
    assert!(root_inputs.iter().sum::<f64>() / 4.0 <= 1.205, "{root_inputs:?}");
}

#[test]
fn regions_cure_the_hotspot_that_whole_radars_leave() {
    let get_ratio = |report: Report| report.promises.balance.worst_ratio.unwrap();
    assert!(get_ratio(assert_balanced("small", 20)) <= 1.35);
    assert!(get_ratio(run_scenario("small", 15, ClusteringPolicy::NuFtg)) > 2.0);
}

#[test]
fn a_radar_becomes_the_fallback_head_when_all_heads_are_jammed() {
    assert_fault_is_harmless("at_s = 12.5\naction = 'jam'\nselect = 'head'\ncount = 2\nloss = 0.9");
}

#[test]
fn a_fast_group_leaves_without_unbalancing_the_heads_ashore() {
    let scenario =
        Scenario { seed: 116, duration_s: 50, ..Scenario::load(Path::new("rejoin")).unwrap() };
    let directory = tempfile::tempdir().unwrap();
    let (report, failures) = common::check_run(&scenario, Options::default(), directory.path());
    let budget: Budget = toml::from_str(include_str!("budgets/shipped/rejoin.toml")).unwrap();
    assert!(failures.iter().all(|it| budget.limits.contains_key(&it.kind)), "{failures:?}");
    assert_eq!(report.promises.balance.violations, 0, "{:#?}", report.promises.balance);
}

#[test]
fn coasting_tracks_do_not_bypass_the_head() {
    let text = "duration_s = 60\n[[roots]]\nposition_km = [0, 0]\n\
        [[radars]]\nkind = 'boat'\ncount = 5\narea_km = [1, 1, 12, 8]\nspeed_mps = [5, 10]\n\
        sensor_range_km = 5\nscan_period_s = 5\nmiss_probability = 0.2\n\
        [[targets]]\ndomain = 'surface'\ncount = 100\narea_km = [0, 0, 14, 8]\nspeed_mps = [1, 15]";
    let scenario = Scenario::parse(text, Path::new("coasting.toml")).unwrap();
    let directory = tempfile::tempdir().unwrap();
    let (report, failures) = common::check_run(&scenario, Options::default(), directory.path());
    assert_eq!(failures, []);
    let balance = &report.promises.balance;
    assert_eq!((balance.checked, balance.violations), (50, 0), "{balance:#?}");
}
