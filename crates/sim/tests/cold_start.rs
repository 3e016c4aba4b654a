//! Cold starts in a crowd, with heads and a root merge that are charged for computing.

mod common;

use std::{collections::BTreeMap, path::Path};

use trackmesh_scenario::Scenario;
use trackmesh_sim::{Options, search::Failure};
use trackmesh_verify::{
    Report,
    recording::{Entry, read_records},
};

const TARGET_COUNT: u32 = 900;
const RADAR_COUNT: u32 = 8;
/// Every radar covers a lane in which the ships are about 200 m apart.
const SCENARIO: &str = "
    [[roots]]\nposition_km = [0, 0]\n[[roots]]\nposition_km = [6, 0]\n[[roots]]\nposition_km = [12, 0]
    [[targets]]\ndomain = 'surface'\ncount = 900\narea_km = [1, 3, 11, 7]\nspeed_mps = [2, 20]\nmotion = 'lane'
    [[radars]]\nkind = 'boat'\ncount = 8\narea_km = [3, 2, 9, 8]\nspeed_mps = [5, 5]\n";
/// What a late picture lacks. It shows each of these in its cycle, its ages or its radars.
const LATENESS_KINDS: [&str; 6] = [
    "exactly_once/picture_gap",
    "exactly_once/picture_late",
    "exactly_once/missing_target",
    "exactly_once/track_too_old",
    "no_silent_drop/source_unlisted",
    "true_picture/not_watching",
];

struct Run {
    report: Report,
    failures: Vec<Failure>,
    /// The rows that the root merge has taken in for the first cycle with any.
    first_row_count: u32,
}

/// `settings` precede `SCENARIO`, and `suffix` continues its table of radars. The factors are those
/// of the root merge and of the heads.
fn run_scenario(settings: &str, suffix: &str, [compute_factor, head_factor]: [f64; 2]) -> Run {
    let text = format!("{settings}\n{SCENARIO}{suffix}");
    let scenario = Scenario::parse(&text, Path::new("crowd.toml")).unwrap();
    let directory = tempfile::tempdir().unwrap();
    let options =
        Options { compute_factor, head_compute_factor: Some(head_factor), ..Options::default() };
    let (report, failures) = common::check_run(&scenario, options, directory.path());
    let mut row_counts = BTreeMap::new();
    read_records(directory.path(), |record| {
        if let Entry::RootInput { cycle, track_count, .. } = record.entry {
            *row_counts.entry(cycle).or_default() += track_count;
        }
    })
    .unwrap();
    Run { report, failures, first_row_count: row_counts.pop_first().unwrap().1 }
}

/// Asserts that every violation precedes `formation_cycles`. A gap counts in its first cycle.
#[track_caller]
fn assert_no_violation_after_formation(report: &Report) {
    let formation_cycle = report.formation_cycles.expect("the picture has not formed");
    for (promise, tally) in report.promises.list_tallies() {
        for (kind, kind_tally) in &tally.kinds {
            let late_steps = Vec::from_iter(kind_tally.by_step.range(formation_cycle..));
            assert!(late_steps.is_empty(), "{promise}, {kind:?}: {late_steps:?}");
        }
    }
}

#[test]
fn heads_group_a_crowd_also_if_the_first_lists_are_empty() {
    for (suffix, formation_cycle) in [("", 2), ("latency_ms = [400, 600]", 3)] {
        let run = run_scenario("seed = 1\nduration_s = 14", suffix, [1.0; 2]);
        assert!(run.failures.is_empty(), "{suffix}: {:?}", run.failures);
        assert_eq!(run.report.formation_cycles, Some(formation_cycle), "{suffix}");
        let row_count = run.first_row_count;
        assert!(row_count < TARGET_COUNT * RADAR_COUNT / 2, "{suffix}: {row_count} rows");
    }
}

#[test]
fn a_slow_root_or_head_is_late_and_never_wrong() {
    for factors in [[200.0, 1.0], [1.0, 100.0]] {
        let run = run_scenario("seed = 2\nduration_s = 24", "", factors);
        let formation_cycle = run.report.formation_cycles.expect("the picture has not formed");
        let is_late = formation_cycle > 4 || !run.failures.is_empty();
        assert!(is_late && formation_cycle < 12, "{factors:?}: cycle {formation_cycle}");
        assert_no_violation_after_formation(&run.report);
        for failure in &run.failures {
            assert!(LATENESS_KINDS.contains(&&*failure.kind), "{factors:?}: {failure:?}");
        }
    }
}

#[test]
fn a_head_that_dies_in_a_start_costs_no_id() {
    // With the factor 30 the head dies in its first job, and with 20 before the labels have arrived.
    for head_factor in [30.0, 20.0] {
        let fault = "[[faults]]\nat_s = 3.6\naction = 'kill'\nselect = 'head'";
        let run = run_scenario("seed = 3\nduration_s = 18", fault, [10.0, head_factor]);
        assert_eq!(run.report.faults[0].nodes.len(), 1);
        assert!(run.failures.is_empty(), "{head_factor}: {:?}", run.failures);
    }
}

#[test]
fn a_root_that_needs_seconds_for_its_first_pictures_recovers_without_old_tracks() {
    let run = run_scenario("seed = 2\nduration_s = 60", "", [400.0, 1.0]);
    for failure in &run.failures {
        let is_late = LATENESS_KINDS.contains(&&*failure.kind);
        assert!(is_late && failure.kind != "exactly_once/track_too_old", "{failure:?}");
    }
    assert_no_violation_after_formation(&run.report);
    for cycle in &run.report.cycles[55..] {
        assert!(cycle.picture_delay_ms.is_some_and(|delay_ms| delay_ms < 1500.0), "{cycle:?}");
    }
}
