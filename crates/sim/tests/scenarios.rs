//! Judges every promise on the shipped and audit scenarios.
//!
//! Open bugs break some promises briefly on some seeds, and any change of timing selects other
//! seeds. So only their kinds may occur, within limits that a lasting fault or a collapse exceeds.

mod common;

use trackmesh_scenario::Scenario;
use trackmesh_sim::Options;
use trackmesh_verify::Report;

const AUDIT_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tools/audit/scenarios");
/// The open kinds that need transponders or a long partition, in addition to `common::OPEN_KINDS`.
const FURTHER_OPEN_KINDS: [&str; 7] = [
    "no_silent_drop/source_listed_twice",
    "partial_label/ended_source_listed",
    "partial_label/id_moved",
    "partial_label/untrue_end_reason",
    "stable_ids/id_moved",
    "true_picture/transponder_id_changed",
    "true_picture/wrong_identity",
];
/// The number of cycles in which one kind may occur.
const MAX_VIOLATING_CYCLE_COUNT: usize = 30;
/// The same limit as a share of the run, which applies to short runs.
const MAX_VIOLATING_CYCLE_SHARE: f64 = 0.4;
/// The violations and ambiguous cases of a promise about tracks, over its checks.
const MAX_CASE_SHARE: f64 = 0.02;

fn assert_counts_are_limited(report: &Report) {
    let max_cycle_count = MAX_VIOLATING_CYCLE_COUNT
        .min((MAX_VIOLATING_CYCLE_SHARE * f64::from(report.cycle_count)) as usize);
    for (promise, tally) in report.promises.list_tallies() {
        for (kind, counts) in &tally.kinds {
            let cycle_count = counts.by_step.len();
            assert!(
                cycle_count <= max_cycle_count,
                "limit exceeded: {promise}/{kind} in {cycle_count} cycles"
            );
        }
        // `balance` has one check for each cycle, so the number of cycles is its only limit.
        let case_count = tally.violations + tally.ambiguous;
        assert!(
            promise == "balance" || case_count as f64 <= MAX_CASE_SHARE * tally.checked as f64,
            "limit exceeded: {promise} has {case_count} cases in {} checks",
            tally.checked
        );
    }
}

fn load_scenario(name: &str) -> Scenario {
    let name = name.replace('_', "-");
    let load_audit_scenario = |_| Scenario::load(format!("{AUDIT_DIRECTORY}/{name}.toml"));
    Scenario::load(&name).or_else(load_audit_scenario).unwrap()
}

fn judge_scenario(scenario: &Scenario) {
    let directory = tempfile::tempdir().unwrap();
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
    let (report, mut failures) =
        pool.install(|| common::check_run(scenario, Options::default(), directory.path()));
    assert_counts_are_limited(&report);
    failures.retain(|failure| !FURTHER_OPEN_KINDS.contains(&failure.kind.as_str()));
    common::assert_only_open_kinds(&failures);
}

/// Defines one test for each scenario, with its seed and its duration in seconds.
macro_rules! define_scenario_tests {
    ($($name:ident: $seed:literal, $duration_s:literal;)*) => {
        $(#[test]
        fn $name() {
            let scenario = load_scenario(stringify!($name));
            judge_scenario(&Scenario { seed: $seed, duration_s: $duration_s, ..scenario });
        })*
    };
}

define_scenario_tests! {
    air_formations: 801, 100;
    air_raid: 802, 90;
    arctic_slow_scans: 803, 100;
    convoy_rendezvous: 804, 120;
    disk_faults: 805, 100;
    ferry_lanes: 806, 90;
    fjord_patrol: 807, 90;
    fleet_churn: 808, 100;
    harbour_restarts: 809, 100;
    island_relay: 810, 90;
    pauses_and_clocks: 811, 100;
    radio_roots: 812, 100;
    river_chain: 813, 110;
    squall_line: 814, 90;
    strait_cuts: 815, 100;
    tour: 816, 90;
    rejoin: 817, 200;
    sudden_crowd: 818, 70;
    travelling_crowd: 819, 90;
    storm: 820, 20;
    shared_channel: 821, 20;
}

#[test]
#[should_panic(expected = "limit exceeded")]
fn a_collapsed_network_exceeds_the_limits() {
    let mut scenario = Scenario { duration_s: 25, ..load_scenario("small") };
    scenario.radio.rate_mbit_s = 0.02;
    judge_scenario(&scenario);
}
