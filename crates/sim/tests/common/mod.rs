//! The verdict on a simulated run.

#![allow(dead_code, reason = "each test program uses a part of this module")]

use std::path::Path;

use trackmesh_scenario::Scenario;
use trackmesh_sim::{
    Options,
    search::{Failure, check_scenario, list_broken_promises},
};
use trackmesh_verify::{Report, VerifyOptions, verify_run};

/// The kinds that open bugs cause on a few seeds of the fault search. Any change of timing selects
/// other seeds, so a test of one seed cannot forbid them all. Remove a kind with its last bug.
const OPEN_KINDS: [&str; 26] = [
    "balance/head_overloaded",
    "balance/headless_tracks",
    "balance/loads_unaccounted",
    "exactly_once/ambiguous",
    "exactly_once/double",
    "exactly_once/missing_target",
    "exactly_once/picture_gap",
    "exactly_once/track_too_old",
    "no_silent_drop/ended_source_listed",
    "no_silent_drop/source_unlisted",
    "no_silent_drop/untrue_end_reason",
    "no_silent_drop/wrong_age",
    "no_silent_drop/wrong_observation_age",
    "partial_label/ambiguous",
    "partial_label/double",
    "partial_label/id_changed",
    "partial_label/missing_target",
    "partial_label/no_partial_picture",
    "partial_label/source_unlisted",
    "partial_label/track_too_old",
    "partial_label/wrong_age",
    "stable_ids/ambiguous",
    "stable_ids/id_changed",
    "true_picture/false_coverage",
    "true_picture/missing_altitude",
    "true_picture/not_watching",
];

/// Asserts that no node crashed, no saved cycle was lost and no partial picture passed for global.
///
/// The message omits the other `failures`, so that it satisfies no `should_panic`.
#[track_caller]
pub fn assert_safety(failures: &[Failure]) {
    let prefixes = ["saved_cycles/", "partial_label/false_global", "simulator"];
    for failure in failures {
        assert!(!prefixes.iter().any(|prefix| failure.kind.starts_with(prefix)), "{failure:?}");
    }
}

#[track_caller]
pub fn assert_only_open_kinds(failures: &[Failure]) {
    for failure in failures {
        assert!(OPEN_KINDS.contains(&failure.kind.as_str()), "{failure:?}");
    }
}

pub fn check_recording(run_directory: &Path) -> Vec<Failure> {
    list_broken_promises(&verify_run(&[run_directory], &VerifyOptions::default()).unwrap())
}

/// Simulates and checks `scenario`, and applies [`assert_safety`].
#[track_caller]
pub fn check_run(
    scenario: &Scenario,
    options: Options,
    run_directory: &Path,
) -> (Report, Vec<Failure>) {
    let result = check_scenario(scenario, options, run_directory).unwrap();
    eprintln!("seed {}: {:?}", scenario.seed, result.failures);
    assert_safety(&result.failures);
    (result.report.unwrap(), result.failures)
}
