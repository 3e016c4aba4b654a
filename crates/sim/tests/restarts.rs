//! The pictures just after a radar restarts.

mod common;

use std::path::Path;

use trackmesh_scenario::Scenario;
use trackmesh_sim::Options;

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
fn the_coasting_sources_of_a_new_boot_have_true_ages() {
    assert_kind_is_absent(
        include_str!("known_issues/radar_outages.toml"),
        "no_silent_drop/wrong_age",
    );
}
