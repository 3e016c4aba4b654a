//! The pictures just after a radar restarts.

mod common;

use std::path::Path;

use trackmesh_scenario::Scenario;
use trackmesh_sim::Options;

/// Radars restart within one cycle, just before a picture.
const BRIEF_RESTARTS: &str = "
    duration_s = 50
    clients = 1
    roots = [{ position_km = [0, 0] }]
    radars = [{ kind = 'boat', count = 5, area_km = [1, 1, 12, 8], speed_mps = [5, 10] }]
    targets = [{ domain = 'surface', count = 60, area_km = [0, 0, 14, 8], speed_mps = [1, 15] }]
    [[faults]]
    action = 'kill'
    select = 'radar'
    count = 2
    at_s = 12.58
    duration_s = 0.2
    repeat = 3
    every_s = 7.1";

fn assert_kind_is_absent(scenario_text: &str, kind: &str) {
    let scenario = Scenario::parse(scenario_text, Path::new("test.toml")).unwrap();
    for seed in 1..=8 {
        let (scenario, directory) =
            (Scenario { seed, ..scenario.clone() }, tempfile::tempdir().unwrap());
        let (_, failures) = common::check_run(&scenario, Options::default(), directory.path());
        assert!(failures.iter().all(|failure| failure.kind != kind), "{failures:?}");
    }
}

#[test]
fn a_restart_just_before_a_picture_is_no_false_coverage() {
    assert_kind_is_absent(BRIEF_RESTARTS, "true_picture/false_coverage");
}

#[test]
fn the_coasting_sources_of_a_new_boot_have_true_ages() {
    assert_kind_is_absent(
        include_str!("known_issues/radar_outages.toml"),
        "no_silent_drop/wrong_age",
    );
}
