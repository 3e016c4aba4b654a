//! Runs in which the root merge is charged for computing.

use std::path::Path;

use trackmesh_scenario::Scenario;
use trackmesh_sim::{Options, simulate};
use trackmesh_verify::{VerifyOptions, recording::REPORT_FILE, verify_run};

const SCENARIO: &str = "duration_s = 14\n[[roots]]\nposition_km = [0, 0]\n\
    [[radars]]\nkind = 'boat'\ncount = 6\narea_km = [0, 0, 9, 9]\nspeed_mps = [5, 5]\n\
    [[targets]]\ndomain = 'surface'\ncount = 200\narea_km = [0, 0, 9, 9]\nspeed_mps = [1, 9]";

/// Returns the median track age in ms, and the text of the report.
fn run_scenario(compute_factor: f64, thread_count: usize) -> (u32, String) {
    let scenario = Scenario::parse(SCENARIO, Path::new("charged.toml")).unwrap();
    let directory = tempfile::tempdir().unwrap();
    let options = Options { compute_factor, ..Options::default() };
    let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count).build().unwrap();
    let outcome = pool.install(|| simulate(&scenario, options, directory.path(), |_| {})).unwrap();
    assert_eq!(outcome.problems, [""; 0]);
    let report = verify_run(&[directory.path()], &VerifyOptions::default()).unwrap();
    let text = std::fs::read_to_string(directory.path().join(REPORT_FILE)).unwrap();
    (report.track_age_ms.unwrap().percentiles.p50, text)
}

#[test]
fn the_track_age_grows_in_proportion_to_the_compute_factor() {
    // From a factor of about 900, jobs queue behind those of the previous cycle.
    let [free_ms, charged_ms, slower_ms] = [0.0, 200.0, 600.0].map(|f| run_scenario(f, 1).0);
    assert!(charged_ms > free_ms + 20, "{free_ms}, {charged_ms}");
    let ratio = f64::from(slower_ms - free_ms) / f64::from(charged_ms - free_ms);
    assert!((2.0..4.0).contains(&ratio), "{free_ms}, {charged_ms}, {slower_ms}");
}

#[test]
fn a_charged_run_gives_the_same_report_on_any_number_of_threads() {
    assert!(run_scenario(300.0, 1) == run_scenario(300.0, 3));
}
