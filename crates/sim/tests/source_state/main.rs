//! Sources that end, restart and reuse their numbers, at each offset from a cut and a failover.
//!
//! Each case adds sensor events and faults to `sector.toml`. It runs through whole nodes, and the
//! checker judges it, so it depends on no message or data structure.

#[path = "../common/mod.rs"]
mod common;

use std::path::Path;

use rayon::prelude::*;
use trackmesh_scenario::Scenario;
use trackmesh_sim::Options;

/// The tracks of the west radar end at this time.
const END_S: f64 = 15.0;
const WEST_RADAR: &str = "select = 'radar', area_km = [0, 0, 15, 20]";

#[derive(Clone, Debug, Default)]
struct Case {
    /// By radar, west first.
    track_outages_s: [Vec<[f64; 2]>; 2],
    /// When the ships that only the west radar holds appear, and when they vanish.
    appearing_s: f64,
    vanishing_s: Option<f64>,
    /// The inline tables of `faults`.
    faults: Vec<String>,
}

impl Case {
    /// The tracks of the west radar restart after `gap_s`, and take each other's numbers.
    fn create_restart(gap_s: f64) -> Self {
        Self { track_outages_s: [vec![[END_S, END_S + gap_s]], Vec::new()], ..Self::default() }
    }

    /// `offset_s` counts from `END_S`.
    fn add_fault(mut self, action: &str, nodes: &str, offset_s: f64, duration_s: f64) -> Self {
        let at_s = END_S + offset_s;
        let fault =
            format!("{{ action = '{action}', {nodes}, at_s = {at_s}, duration_s = {duration_s} }}");
        self.faults.push(fault);
        self
    }

    fn add_cut(self, offset_s: f64, duration_s: f64) -> Self {
        self.add_fault("partition", WEST_RADAR, offset_s, duration_s)
    }

    fn add_failover(self, offset_s: f64) -> Self {
        self.add_fault("kill", "select = 'root_leader'", offset_s, 5.0)
    }

    fn build_scenario(&self, seed: u64) -> Scenario {
        let text =
            format!("faults = [{}]\n{}", self.faults.join(", "), include_str!("sector.toml"));
        let mut scenario = Scenario::parse(&text, Path::new("sector.toml")).unwrap();
        for (group, outages_s) in scenario.radars.iter_mut().zip(&self.track_outages_s) {
            group.track_outages_s = outages_s.clone();
        }
        (scenario.targets[0].start_s, scenario.targets[0].end_s) =
            (self.appearing_s, self.vanishing_s);
        Scenario { seed, ..scenario }
    }
}

/// Asserts that the global pictures of every case break no promise about tracks.
fn assert_promises_hold(cases: impl IntoIterator<Item = Case>) {
    let cases: Vec<_> = cases.into_iter().zip(1..).collect();
    let list_failures = |(case, seed): &(Case, u64)| {
        let directory = tempfile::tempdir().unwrap();
        let (_, failures) =
            common::check_run(&case.build_scenario(*seed), Options::default(), directory.path());
        // Two radars need no balanced heads.
        let mut failures =
            failures.into_iter().filter(|failure| !failure.kind.starts_with("balance"));
        failures.next().map(|failure| format!("{case:?}, seed {seed}: {failure:?}"))
    };
    let failures: Vec<_> = cases.par_iter().filter_map(list_failures).collect();
    assert!(
        failures.is_empty(),
        "{} of {} cases:\n{}",
        failures.len(),
        cases.len(),
        failures.join("\n")
    );
}

fn list_pairs(first: &[f64], second: &[f64]) -> Vec<(f64, f64)> {
    first.iter().flat_map(|&a| second.iter().map(move |&b| (a, b))).collect()
}

/// The root sees the same in both worlds until the radar returns.
#[test]
fn a_track_whose_radar_is_cut_off_after_its_end_resumes_or_is_lost_when_that_returns() {
    let restart = Case::create_restart(2.0);
    let vanishing = Case { vanishing_s: Some(END_S), ..Case::default() };
    assert_promises_hold(list_pairs(&[0.3, 0.8, 1.8], &[6.0, 14.0]).into_iter().flat_map(
        |(offset_s, duration_s)| {
            [&restart, &vanishing].map(|c| c.clone().add_cut(offset_s, duration_s))
        },
    ));
}

#[test]
fn clutter_is_lost_in_time_although_its_radar_is_then_jammed_or_rebooted() {
    let clutter = Case { appearing_s: END_S - 5.0, vanishing_s: Some(END_S), ..Case::default() };
    let jam = format!("{WEST_RADAR}, loss = 0.95");
    assert_promises_hold([1.7, 2.7].into_iter().flat_map(|offset_s| {
        let jammed = clutter.clone().add_fault("jam", &jam, offset_s, 12.0);
        let rebooted = jammed.clone().add_fault("kill", WEST_RADAR, offset_s + 1.5, 2.0);
        [jammed, rebooted.add_failover(offset_s)]
    }));
}

#[test]
fn a_track_that_restarts_as_an_outage_of_all_roots_begins_keeps_its_id() {
    let faults = ["pause", "kill"].into_iter().flat_map(|action| [(action, 1.7), (action, 2.7)]);
    assert_promises_hold(faults.map(|(action, offset_s)| {
        Case::create_restart(3.0).add_fault(action, "select = 'root', count = 3", offset_s, 10.6)
    }));
}

#[test]
fn numbers_that_are_reused_during_a_cut_move_no_id_in_a_failover() {
    let offsets_s = list_pairs(&[-0.6, 0.3, 1.3, 2.3], &[-0.5, 0.8, 1.3, 2.8, 5.3, 7.3]);
    assert_promises_hold(offsets_s.into_iter().map(|(cut_s, failover_s)| {
        Case::create_restart(1.0).add_cut(cut_s, 5.0).add_failover(failover_s)
    }));
}

#[test]
fn a_radar_that_is_cut_off_after_its_reboot_keeps_its_ids_in_a_failover() {
    let offsets_s = list_pairs(&[1.7, 2.7], &[2.5, 4.5, 9.5]);
    assert_promises_hold(offsets_s.into_iter().map(|(cut_s, failover_s)| {
        let case = Case::default().add_fault("kill", WEST_RADAR, 0.2, 1.0);
        case.add_cut(cut_s, 14.0).add_failover(failover_s)
    }));
}

#[test]
fn a_track_that_the_other_radar_loses_waits_for_a_rebooted_radar() {
    assert_promises_hold([1.7, 2.7].map(|cut_s| {
        let outages_s = [Vec::new(), vec![[END_S + 6.0, END_S + 22.0]]];
        let case = Case { track_outages_s: outages_s, ..Case::default() };
        case.add_fault("kill", WEST_RADAR, 0.2, 1.0).add_cut(cut_s, 16.0)
    }));
}

#[test]
fn numbers_that_are_reused_during_a_pause_move_no_id() {
    assert_promises_hold(list_pairs(&[-1.5, -0.2, 0.3], &[4.0, 12.0]).into_iter().map(
        |(offset_s, duration_s)| {
            Case::create_restart(1.0).add_fault("pause", WEST_RADAR, offset_s, duration_s)
        },
    ));
}

#[test]
fn a_radar_that_restarts_just_before_a_picture_is_not_watching_without_its_tracks() {
    let add_restart = |offset_s| Case::default().add_fault("kill", WEST_RADAR, offset_s, 0.1);
    assert_promises_hold([0.58, 0.7, 0.85].map(add_restart));
}
