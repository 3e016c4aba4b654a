//! The verdict on a simulated run.

#![allow(dead_code, reason = "each test program uses a part of this module")]

use std::path::Path;

use trackmesh_scenario::Scenario;
use trackmesh_sim::{
    Options,
    search::{
        Failure, RunResult,
        budget::{Budget, is_kind_forbidden},
        check_scenario, list_broken_promises,
        measurement::{EPISODE_SUFFIX, Measurement},
    },
};
use trackmesh_verify::{Report, VerifyOptions, verify_run};

/// Asserts that no node crashed, no saved cycle was lost and no partial picture passed for global.
///
/// The message omits the other `failures`, so that it satisfies no `should_panic`.
#[track_caller]
pub fn assert_safety(failures: &[Failure]) {
    for failure in failures {
        assert!(!is_kind_forbidden(&failure.kind), "{failure:?}");
    }
}

/// Checks a run with faults whose subject is not the picture, so that it has no budget of its own.
///
/// Each kind that it shows must be in the budget of the generated scenarios, and last no longer.
#[track_caller]
pub fn assert_within_search_budget(run_directory: &Path) {
    let budget: Budget = toml::from_str(include_str!("../budgets/generated/search.toml")).unwrap();
    let report = verify_run(&[run_directory], &VerifyOptions::default()).unwrap();
    let result = RunResult { failures: list_broken_promises(&report), report: Some(report) };
    assert_safety(&result.failures);
    let measurement = Measurement::from_result(&result, Options::default());
    // Repeated faults may leave no ten stable cycles.
    for failure in result.failures.iter().filter(|failure| failure.kind != "balance/unchecked") {
        assert!(budget.limits.contains_key(&failure.kind), "{failure:?}");
        let metric = format!("{}{EPISODE_SUFFIX}", failure.kind);
        let max_cycle_count =
            budget.limits.get(&metric).map_or(0, |limits| limits[limits.len() - 1].0);
        assert!(measurement.get_value(&metric) <= max_cycle_count, "{failure:?}");
    }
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
