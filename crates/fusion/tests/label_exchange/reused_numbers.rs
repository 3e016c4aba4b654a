//! A radar reuses a track number, at each offset from a cut and from a change of the root merge.

use std::ops::Range;

use trackmesh_fusion::{Registry, ReportingState};
use trackmesh_types::*;

use crate::network::{Network, ORIGIN, STALE_LIMIT_CYCLES};

/// 15 km from target 0.
const OTHER_TARGET: u16 = 15;
/// All cases take minutes. This is coprime with the 6 variants of each failover step.
const CASE_STRIDE: usize = 11;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Successor {
    Leader,
    /// It starts from a picture as a client or a release has it.
    LeaderWithoutRootState,
    PartitionRoot,
}

/// Radar 0 has number 0 on target 0 in `first_use`, and on `OTHER_TARGET` from `reuse_step` on.
#[derive(Clone, Debug)]
struct Case {
    first_use: Range<i32>,
    reuse_step: i32,
    /// The steps in which radar 1 holds target 0, and those in which it holds `OTHER_TARGET`.
    second_radar_steps: [Range<i32>; 2],
    /// The steps in which radar 0 is cut off, loses only its requests, and has no list.
    cut_steps: Range<i32>,
    lost_request_steps: Range<i32>,
    feed_outage_steps: Range<i32>,
    /// Its reports stand in for the lost requests, as on a saturated channel, and hold no end.
    omits_requests: bool,
    /// The first step of `successor`.
    failover_step: i32,
    successor: Successor,
    /// After the cut, a request of radar 0 precedes its first report by a picture.
    is_request_first: bool,
}

impl Case {
    /// Returns `self` with each successor, each of `failover_steps` and both orders of arrival.
    fn list_variants(&self, failover_steps: Range<i32>) -> Vec<Self> {
        let successors =
            [Successor::Leader, Successor::LeaderWithoutRootState, Successor::PartitionRoot];
        let mut cases = Vec::new();
        for (failover_step, index) in list_pairs(failover_steps, 0..6) {
            let (successor, is_request_first) = (successors[index as usize % 3], index < 3);
            cases.push(Self { failover_step, successor, is_request_first, ..self.clone() });
        }
        cases
    }

    fn apply_step(&self, network: &mut Network, step: i32) {
        let radar = &mut network.radars[0];
        radar.number_by_target.clear();
        radar.number_by_target.extend(self.first_use.contains(&step).then_some((0, 0)));
        radar.number_by_target.extend((step >= self.reuse_step).then_some((OTHER_TARGET, 0)));
        radar.is_cut_off = self.cut_steps.contains(&step);
        radar.loses_requests = self.lost_request_steps.contains(&step);
        radar.has_dead_head = self.is_request_first && step == self.cut_steps.end;
        radar.is_cut_off |= self.is_request_first && step == self.cut_steps.end + 1;
        radar.has_no_list = self.feed_outage_steps.contains(&step);
        let targets = [0, OTHER_TARGET].into_iter().zip(&self.second_radar_steps);
        network.radars[1].number_by_target =
            targets.filter(|(_, steps)| steps.contains(&step)).map(|(t, _)| (t, t)).collect();
    }

    /// Returns the network and the picture of each step.
    fn run_steps(&self) -> (Network, Vec<Picture>) {
        let mut network = Network::new(2, 0);
        network.reporting = self.omits_requests.then_some(ReportingState {
            is_level_outdated: false,
            offered_airtime_ms: 0,
            level: LoadLevel::default(),
            errors: Default::default(),
            has_altitude: false,
            reported_count: 1,
            withheld_count: 0,
        });
        let mut pictures = vec![network.run_cycles(5)];
        for step in -6..self.cut_steps.end.max(self.failover_step).max(self.reuse_step) + 6 {
            if let ([.., saved], true) = (&pictures[..], step == self.failover_step) {
                let scope = match self.successor {
                    Successor::PartitionRoot => {
                        Scope::Partial { root: NodeId(1), since: network.cycle }
                    }
                    _ => Scope::Global,
                };
                let mut saved = saved.clone();
                if self.successor == Successor::LeaderWithoutRootState {
                    saved.root_state = RootState::default();
                }
                network.registry = Registry::new(scope, Some(&saved), STALE_LIMIT_CYCLES);
            }
            self.apply_step(&mut network, step);
            let scope = Some(network.registry.get_scope());
            network.radars.iter_mut().for_each(|radar| radar.labels.sink_scope = scope);
            network.send_reports();
            if self.omits_requests && self.lost_request_steps.contains(&step) {
                network.registry.add_absences(&[Absence::Request(NodeId(0))], network.cycle);
            }
            pictures.push(network.close_cycle());
        }
        (network, pictures)
    }

    fn find_violation(&self) -> Option<&'static str> {
        let (network, pictures) = self.run_steps();
        let tracks = pictures.iter().flat_map(|picture| &picture.tracks);
        let (other_tracks, first_tracks): (Vec<_>, Vec<_>) =
            tracks.partition(|track| is_on_other_target(track));
        let label = network.radars[0].labels.get_label(0);
        let has_source = |track: &Track| track.sources.iter().any(|s| s.radar == NodeId(0));
        let is_bound = |picture: &Picture, is_other_target: bool| {
            picture.tracks.iter().any(|track| {
                is_on_other_target(track) == is_other_target
                    && has_source(track)
                    && picture.ending.iter().all(|&(id, _)| id != track.id)
            })
        };
        // A partition lists an inherited track only with recent data.
        let mut later_pictures = (pictures.iter().skip_while(|picture| !is_bound(picture, true)))
            .filter(|picture| picture.tracks.iter().any(is_on_other_target));
        if first_tracks.iter().any(|first| other_tracks.iter().any(|other| other.id == first.id)) {
            Some("an ID moved")
        } else if is_bound(pictures.last()?, false) {
            Some("the first use is still bound")
        } else if !is_bound(pictures.last()?, true) {
            Some("the second use is not bound")
        } else if other_tracks.iter().any(|track| Some(track.id) != label) {
            Some("the ID of the second use changed")
        } else if self.successor == Successor::LeaderWithoutRootState {
            // Its picture does not tell the two uses apart, so it ends the second one and resumes it.
            None
        } else {
            later_pictures.any(|p| !is_bound(p, true)).then_some("the second use was ended")
        }
    }
}

fn is_on_other_target(track: &Track) -> bool {
    let [origin, position] = [ORIGIN, track.position].map(|point| GeoPoint::from(point).to_ecef());
    origin.distance_m(position) > 1500.0
}

fn list_pairs(first: Range<i32>, second: Range<i32>) -> impl Iterator<Item = (i32, i32)> {
    first.flat_map(move |a| second.clone().map(move |b| (a, b)))
}

fn create_case(first_use: Range<i32>, reuse_step: i32) -> Case {
    Case {
        first_use,
        reuse_step,
        second_radar_steps: [0..0, 0..0],
        cut_steps: 0..0,
        lost_request_steps: 0..0,
        feed_outage_steps: 0..0,
        omits_requests: false,
        failover_step: 0,
        successor: Successor::Leader,
        is_request_first: false,
    }
}

fn assert_no_violation(cases: &[Case]) {
    let mut violations = std::collections::BTreeMap::new();
    // Inside a pool of one thread, the parallel sections of the registry need no thread switch.
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
    for case in cases.iter().step_by(CASE_STRIDE) {
        if let Some(kind) = pool.install(|| case.find_violation()) {
            violations.entry(kind).or_insert((0, case)).0 += 1;
        }
    }
    assert!(violations.is_empty(), "count and first of {} cases: {violations:?}", cases.len());
}

/// The cut begins in step 0. Radar 1 holds target 0 from `start_step` until `second_end_step`.
fn list_cut_cases(start_step: i32, second_end_step: i32) -> Vec<Case> {
    let mut cases = Vec::new();
    for (end_step, gap_cycles) in list_pairs(0..5, 1..5) {
        for heal_step in 0..11 {
            let case = Case {
                second_radar_steps: [start_step..second_end_step, 0..0],
                cut_steps: 0..heal_step,
                ..create_case(start_step..end_step, end_step + gap_cycles)
            };
            cases.extend(case.list_variants(0..heal_step + 3));
        }
    }
    cases
}

#[test]
fn a_number_that_is_reused_during_a_cut_takes_no_id_after_a_failover() {
    assert_no_violation(&[-6, 2, 6, 99].map(|end_step| list_cut_cases(-6, end_step)).concat());
}

#[test]
fn a_reused_number_does_not_take_an_id_that_is_new_in_the_saved_picture() {
    let mut cases = Vec::new();
    for (start_step, second_end_step) in list_pairs(-2..0, 0..2) {
        cases.extend(list_cut_cases(start_step, 99 * second_end_step));
    }
    cases.retain(|case| case.failover_step < 3);
    assert_no_violation(&cases);
}

#[test]
fn a_number_that_is_reused_after_a_feed_outage_takes_no_id_after_a_failover() {
    let mut cases = Vec::new();
    for (outage_cycles, second_end_step) in list_pairs(1..6, 0..2) {
        for (cut_step, cut_cycles) in list_pairs(outage_cycles - 2..outage_cycles + 3, 0..5) {
            let case = Case {
                second_radar_steps: [-6..99 * second_end_step - 6, 0..0],
                cut_steps: cut_step..cut_step + cut_cycles,
                feed_outage_steps: 0..outage_cycles,
                ..create_case(-6..outage_cycles, outage_cycles + 1)
            };
            cases.extend(case.list_variants(cut_step - 1..cut_step + cut_cycles + 2));
        }
    }
    assert_no_violation(&cases);
}

/// The old root merge binds the second use from reports, and its successor gets the end of the first.
fn list_late_end_cases(second_radar_steps: Range<i32>) -> Vec<Case> {
    let mut cases = Vec::new();
    for (loss_step, reuse_step) in list_pairs(-2..3, 1..4) {
        for (cut_step, cut_cycles) in list_pairs(reuse_step + 1..reuse_step + 6, 0..4) {
            let case = Case {
                second_radar_steps: [0..0, second_radar_steps.clone()],
                cut_steps: cut_step..cut_step + cut_cycles,
                lost_request_steps: loss_step..cut_step,
                ..create_case(-6..0, reuse_step)
            };
            cases.extend(case.list_variants(cut_step..cut_step + cut_cycles + 2));
        }
    }
    cases
}

#[test]
fn a_late_end_of_an_earlier_use_does_not_end_the_only_source_of_a_restored_track() {
    assert_no_violation(&list_late_end_cases(0..0));
}

#[test]
fn a_late_end_of_an_earlier_use_does_not_end_one_of_two_sources_of_a_restored_track() {
    let mut cases = list_late_end_cases(-6..99);
    // A partition does not list the source of a radar that it has not heard.
    cases.retain(|case| case.successor != Successor::PartitionRoot);
    assert_no_violation(&cases);
}

#[test]
fn a_late_end_of_an_earlier_use_changes_no_id_of_a_track_with_two_sources() {
    for case in list_late_end_cases(-6..99).iter().step_by(CASE_STRIDE) {
        let violation = case.find_violation().filter(|&kind| kind != "the second use was ended");
        assert_eq!(violation, None, "{case:?}");
    }
}

/// Radar 0 omits its requests from the end in step 0 until it is cut off. It reuses the number
/// `reuse_delays` cycles after the start of the cut.
fn list_omitted_request_cases(reuse_delays: Range<i32>) -> Vec<Case> {
    let mut cases = Vec::new();
    for (cut_step, reuse_delay) in list_pairs(1..5, reuse_delays) {
        let case = Case {
            cut_steps: cut_step..cut_step + 4,
            lost_request_steps: 0..cut_step,
            omits_requests: true,
            ..create_case(-6..0, cut_step + reuse_delay)
        };
        cases.extend(case.list_variants(cut_step..cut_step + 6));
    }
    cases
}

#[test]
fn a_number_that_is_reused_after_omitted_requests_takes_no_id_after_a_failover() {
    assert_no_violation(&list_omitted_request_cases(1..5));
}

#[test]
fn a_number_that_is_reused_just_after_an_omitted_request_takes_no_id_after_a_failover() {
    assert_no_violation(&list_omitted_request_cases(0..1));
}

#[test]
fn targets_that_exchange_their_numbers_in_a_partition_resume_their_ids() {
    let mut network = Network::new(1, 3);
    network.run_cycles(8);
    network.radars[0].has_no_list = true;
    let saved = network.run_cycles(8);
    let scope = Scope::Partial { root: NodeId(0), since: network.cycle };
    network.registry = Registry::new(scope, None, STALE_LIMIT_CYCLES);
    network.radars[0].has_no_list = false;
    network.radars[0].number_by_target.clear();
    network.run_cycle();
    network.radars[0].number_by_target.extend([(0, 1), (1, 2), (2, 0)]);
    network.run_cycles(3);
    // The upload binds the reused numbers one picture before their first data.
    network.registry = Registry::new(Scope::Global, Some(&saved), STALE_LIMIT_CYCLES);
    network.exchange_labels_of(saved.cycle);
    network.close_cycle();
    let picture = network.run_cycles(3);
    let list_positions = |picture: &Picture| -> Vec<_> {
        picture.tracks.iter().map(|track| (track.id, track.position)).collect()
    };
    assert_eq!(list_positions(&picture), list_positions(&saved));
    network.assert_consistent(&picture);
}
