//! In a crowd, a picture waits for three sources of each target, and the others follow it.

use trackmesh_fusion::{ErrorProfile, Registry, ReportingState};
use trackmesh_types::*;

use crate::network::{Network, STALE_LIMIT_CYCLES, create_report};

const TARGET_COUNT: usize = 600;

/// Eight radars on an idle channel hold the same targets.
fn create_crowd(offered_airtime_ms: u16) -> Network {
    let mut network = Network::new(8, TARGET_COUNT as u16);
    network.reporting = Some(ReportingState {
        level: LoadLevel(0),
        is_level_outdated: false,
        offered_airtime_ms,
        errors: ErrorProfile::default(),
        has_altitude: true,
        reported_count: TARGET_COUNT as u32,
        withheld_count: 0,
    });
    let defers_rows = network.reporting.is_some_and(|state| state.defers_rows());
    network.radars.iter_mut().for_each(|radar| radar.labels.defers_rows = defers_rows);
    network.run_cycles(6);
    network
}

/// Returns the rows of all radars in `cycle` that precede the picture, and those that follow it.
fn list_rows(network: &mut Network, cycle: Cycle) -> [Vec<(Reporter, ReportedTrack)>; 2] {
    let mut rows = [Vec::new(), Vec::new()];
    for (id, radar) in (0..).zip(&mut network.radars) {
        let mut report = create_report(NodeId(id), radar, cycle);
        let deferred = radar.labels.label_report(&mut report).deferred;
        for (rows, tracks) in rows.iter_mut().zip([report.tracks, deferred]) {
            rows.extend(tracks.into_iter().map(|track| (report.reporter, track)));
        }
    }
    rows
}

#[test]
fn only_a_crowd_limits_the_sources_on_an_idle_channel() {
    let source_counts = [5, 100].map(|ms| create_crowd(ms).reported_count / TARGET_COUNT);
    assert_eq!(source_counts, [8, 3]);
}

#[test]
fn the_redundant_sources_of_a_target_follow_the_same_picture_once_in_five_cycles() {
    let mut network = create_crowd(100);
    let mut labels = Vec::new();
    for offset in 1..=5 {
        let cycle = network.cycle + offset;
        let [_, mut deferred] = list_rows(&mut network, cycle);
        deferred.sort_by_key(|(_, track)| track.key);
        for rows in deferred.chunk_by(|a, b| a.1.key == b.1.key) {
            assert_eq!(rows.len(), 5);
            labels.push(rows[0].1.key);
        }
    }
    labels.sort();
    labels.dedup();
    assert_eq!(labels.len(), TARGET_COUNT);
}

#[test]
fn a_redundant_source_alone_does_not_move_its_track_to_a_neighbour() {
    let mut network = create_crowd(100);
    let (last_picture, cycle) = (network.run_cycle(), network.cycle + 1);
    let (reporter, track) = list_rows(&mut network, cycle)[1][0];
    let label = track.key.get_label();
    let estimate = Estimate {
        domain: Domain::Surface,
        position_m: [track.position_m[0] + 120.0, track.position_m[1]],
        position_covariance: Covariance { xx: 400.0, xy: 0.0, yy: 400.0 },
        velocity_variance: 1.0,
        ..Estimate::default()
    };
    let members = vec![Member { reporter, number: None, ages: SourceAges::default() }];
    let tracks = vec![ClusterTrack { label, estimate, members }];
    network.registry.begin_cycle(cycle);
    network.registry.add_report(&ClusterReport { cycle, origin: crate::network::ORIGIN, tracks });
    let picture = network.registry.build_picture(cycle);
    let [last, current] = [&last_picture, &picture]
        .map(|picture| picture.tracks.iter().find(|track| Some(track.id) == label).unwrap());
    assert_eq!((current.position, current.age_cycles), (last.position, 1));
}

#[test]
fn a_source_refreshes_its_track_until_its_radar_has_learned_that_it_is_redundant() {
    let mut network = create_crowd(5);
    network.reporting.iter_mut().for_each(|state| state.offered_airtime_ms = 100);
    network.run_cycle();
    network.radars.iter_mut().for_each(|radar| radar.loses_requests = true);
    network.run_cycles(2);
    for (index, radar) in network.radars.iter_mut().enumerate() {
        radar.has_dead_head = index != 7;
    }
    network.send_reports();
    assert_eq!(network.reported_count, 8 * TARGET_COUNT, "a radar has the new assignment");
    assert_eq!(network.registry.get_progress().missing_count, 0);
}

#[test]
fn a_picture_does_not_wait_for_a_track_whose_responsible_sources_have_ended() {
    let mut network = create_crowd(100);
    let cycle = network.cycle + 1;
    let [rows, _] = list_rows(&mut network, cycle);
    let sequence = cycle.cycles_since(crate::network::FIRST_CYCLE) as u32;
    let label = rows[0].1.key;
    let number = (network.radars[0].number_by_target.values().copied())
        .find(|&number| network.radars[0].labels.get_label(number) == label.get_label())
        .unwrap();
    network.registry.begin_cycle(cycle);
    let mut missing_counts = Vec::new();
    for (reporter, _) in rows.iter().filter(|(_, track)| track.key == label) {
        let end = SourceEnd { number, sequence };
        let absence = Absence::Ended { radar: reporter.radar, boot: reporter.boot, end };
        network.registry.add_absences(&[absence], cycle);
        missing_counts.push(network.registry.get_progress().missing_count);
    }
    assert_eq!(missing_counts, [TARGET_COUNT, TARGET_COUNT, TARGET_COUNT - 1]);
}

#[test]
fn a_crowd_defers_rows_until_its_channel_is_overloaded() {
    let state = create_crowd(100).reporting.unwrap();
    let results = [0, 80, 85].map(|level| ReportingState { level: LoadLevel(level), ..state });
    assert_eq!(results.map(|state| state.defers_rows()), [true, true, false]);
}

/// Returns the sources of a target that report in each of the two cycles after a new leader's first.
fn count_sources_after_failover(has_first_reports: bool) -> [usize; 2] {
    let mut network = create_crowd(100);
    let saved = network.run_cycle();
    network.registry = Registry::new(Scope::Global, Some(&saved), STALE_LIMIT_CYCLES);
    network.radars.iter_mut().for_each(|radar| radar.has_dead_head = !has_first_reports);
    network.run_cycle();
    network.radars.iter_mut().for_each(|radar| radar.has_dead_head = false);
    [(); 2].map(|_| {
        network.run_cycle();
        network.reported_count / TARGET_COUNT
    })
}

#[test]
fn a_new_leader_recalls_the_redundant_sources_of_stale_tracks_only() {
    assert_eq!(count_sources_after_failover(true), [3, 3]);
    assert_eq!(count_sources_after_failover(false), [8, 3]);
}
