//! Cold starts in a crowd, with heads and a root merge that are charged for computing.

mod common;

use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
};

use trackmesh_scenario::Scenario;
use trackmesh_sim::{Options, search::Failure};
use trackmesh_verify::{
    Report, ViolationKind,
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

/// Returns `formation_cycles`, or the length of the run if the picture has not formed.
fn get_formation_cycle(report: &Report) -> u32 {
    report.formation_cycles.unwrap_or(report.cycles.len() as u32)
}

/// Lists the kinds that occur from `formation_cycles` on. A gap counts in its first cycle.
fn list_violations_after_formation(report: &Report) -> Vec<ViolationKind> {
    let formation_cycle = get_formation_cycle(report);
    let tallies = report.promises.list_tallies().into_iter().flat_map(|(_, tally)| &tally.kinds);
    tallies
        .filter(|(_, tally)| tally.by_step.range(formation_cycle..).next().is_some())
        .map(|(&kind, _)| kind)
        .collect()
}

/// The radars' latency gives empty first lists.
const LATENCY_SUFFIX: &str = "latency_ms = [400, 600]";

fn run_crowd(seed: u64, suffix: &str) -> Run {
    run_scenario(&format!("seed = {seed}\nduration_s = 14"), suffix, [1.0; 2])
}

/// About 1 run in 70 has an ambiguous exchange of IDs. Both runs of a seed share the layout that causes it.
#[test]
fn heads_group_a_crowd_also_if_the_first_lists_are_empty() {
    let mut ambiguous_seeds = BTreeSet::new();
    for seed in 1..=4 {
        for (suffix, formation_cycle) in [("", 2), (LATENCY_SUFFIX, 3)] {
            let run = run_crowd(seed, suffix);
            assert_eq!(run.report.formation_cycles, Some(formation_cycle), "{seed}, {suffix}");
            let row_count = run.first_row_count;
            assert!(
                row_count < TARGET_COUNT * RADAR_COUNT / 2,
                "{seed}, {suffix}: {row_count} rows"
            );
            assert!(run.report.promises.stable_ids.ambiguous <= 4, "{seed}, {suffix}");
            for failure in run.failures {
                assert_eq!(failure.kind, "stable_ids/ambiguous", "{seed}, {suffix}: {failure:?}");
                ambiguous_seeds.insert(seed);
            }
        }
    }
    assert!(ambiguous_seeds.len() <= 1, "{ambiguous_seeds:?}");
}

#[test]
#[should_panic(expected = "stable_ids/ambiguous")]
fn no_start_in_a_crowd_exchanges_ids() {
    for seed in [75, 156, 1] {
        assert_eq!(run_crowd(seed, LATENCY_SUFFIX).failures, []);
    }
}

#[test]
fn a_slow_root_or_head_is_late_and_never_wrong() {
    for factors in [[200.0, 1.0], [1.0, 100.0]] {
        let run = run_scenario("seed = 2\nduration_s = 24", "", factors);
        let formation_cycle = run.report.formation_cycles.expect("the picture has not formed");
        let is_late = formation_cycle > 4 || !run.failures.is_empty();
        assert!(is_late && formation_cycle < 12, "{factors:?}: cycle {formation_cycle}");
        assert_eq!(list_violations_after_formation(&run.report), [], "{factors:?}");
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

/// Runs a root merge that is 400 times slower, and asserts that its pictures are only late.
fn run_slow_root(seed: u64) -> Report {
    let run = run_scenario(&format!("seed = {seed}\nduration_s = 60"), "", [400.0, 1.0]);
    for failure in &run.failures {
        let is_late = LATENESS_KINDS.contains(&&*failure.kind);
        assert!(is_late && failure.kind != "exactly_once/track_too_old", "{seed}: {failure:?}");
    }
    run.report
}

/// Returns whether no violation follows the formation, and the last 5 pictures take under 1.5 s.
fn has_recovered(report: &Report) -> bool {
    let is_timely = |delay_ms| delay_ms < 1500.0;
    report.formation_cycles.is_some()
        && list_violations_after_formation(report).is_empty()
        && report.cycles[55..].iter().all(|cycle| cycle.picture_delay_ms.is_some_and(is_timely))
}

/// The tests of the tentative sources can leave gaps after the formation.
#[test]
fn a_root_that_needs_seconds_for_its_first_pictures_recovers_without_old_tracks() {
    let reports = Vec::from_iter((1..=6).map(run_slow_root));
    for report in &reports {
        let violations = list_violations_after_formation(report);
        assert!(violations.iter().all(|&kind| kind == ViolationKind::PictureGap), "{violations:?}");
        let delays = Vec::from_iter(report.cycles[35..].iter().map(|it| it.picture_delay_ms));
        assert!(delays.iter().all(|delay| delay.is_some_and(|ms| ms < 1500.0)), "{delays:?}");
    }
    let recovered_count = reports.iter().filter(|report| has_recovered(report)).count();
    assert!(recovered_count >= 3, "only {recovered_count} of 6 runs have recovered");
    let formation_cycles = Vec::from_iter(reports.iter().map(get_formation_cycle));
    assert!(formation_cycles.iter().sum::<u32>() <= 6 * 20, "{formation_cycles:?}");
}

#[test]
#[should_panic(expected = "has not recovered")]
fn every_slow_root_recovers_within_55_cycles() {
    for seed in [20, 13, 2, 8] {
        assert!(has_recovered(&run_slow_root(seed)), "the root of seed {seed} has not recovered");
    }
}
