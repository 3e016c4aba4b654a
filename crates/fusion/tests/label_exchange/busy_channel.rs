//! Reports and requests that a radar omits or delays on a busy channel.

use trackmesh_fusion::{ErrorProfile, ReportingState};
use trackmesh_types::*;

use crate::network::{Network, create_report};

/// Six radars on a saturated channel hold the same 50 targets.
fn create_busy_network() -> Network {
    let mut network = Network::new(6, 50);
    network.reporting = Some(ReportingState {
        is_level_outdated: false,
        offered_airtime_ms: 0,
        level: LoadLevel::TWO_SOURCES,
        errors: ErrorProfile::default(),
        has_altitude: true,
        reported_count: 50,
        withheld_count: 0,
    });
    network
}

#[test]
fn on_a_busy_channel_two_radars_report_each_target_and_all_stay_listed() {
    let mut network = create_busy_network();
    network.loss = 0.3;
    network.run_cycles(12);
    network.loss = 0.0;
    network.run_cycles(12);
    let mut counts = Vec::new();
    for _ in 0..11 {
        let picture = network.run_cycle();
        network.assert_consistent(&picture);
        counts.push(network.reported_count);
    }
    assert_eq!(counts.iter().min(), Some(&100));
    assert_eq!(counts.iter().sum::<usize>(), 11 * 100 + 200, "each other source is audited once");
}

#[test]
fn redundant_sources_take_over_from_radars_that_fail() {
    for survivor in 0..6 {
        let mut network = create_busy_network();
        network.run_cycles(12);
        (0..6).for_each(|index| network.radars[index].is_cut_off = index != survivor);
        let pictures: Vec<_> = (0..6).map(|_| network.run_cycle()).collect();
        let get_age = |picture: &Picture| picture.tracks.iter().map(|track| track.age_cycles).max();
        assert!(pictures.iter().all(|picture| get_age(picture) <= Some(2)));
        assert_eq!((pictures[5].tracks.len(), get_age(&pictures[5])), (50, Some(0)));
    }
}

#[test]
fn a_report_stands_in_for_a_request_for_a_few_cycles_only() {
    let mut network = create_busy_network();
    network.run_cycles(5);
    network.radars[0].loses_requests = true;
    let run_cycle = |_| {
        network.registry.add_absences(&[Absence::Request(NodeId(0))], network.cycle + 1);
        network.run_cycle().radars[0].age_cycles
    };
    assert_eq!([0; 9].map(run_cycle), [0, 0, 0, 0, 0, 0, 0, 1, 2]);
}

/// Returns five radars that the root merge has heard, of which only the first reaches its head.
fn create_partial_network(target_count: u16) -> Network {
    let mut network = Network::new(5, target_count);
    network.radars.iter_mut().for_each(|radar| radar.has_dead_head = true);
    network.run_cycle();
    network.radars[0].has_dead_head = false;
    network
}

#[test]
fn in_a_backlog_a_new_track_waits_for_its_other_sources() {
    let mut network = create_partial_network(400);
    assert_eq!(network.run_cycle().tracks, []);
    (1..3).for_each(|index| network.radars[index].has_dead_head = false);
    network.radars.truncate(3);
    let picture = network.run_cycle();
    assert_eq!(picture.tracks.len(), 400);
    assert!(picture.tracks.iter().all(|track| track.sources.len() == 3));
}

#[test]
fn in_a_backlog_a_new_track_without_a_rival_waits_only_for_its_second_source() {
    let count_tracks = |heard_count| {
        let mut network = create_partial_network(600);
        (1..heard_count).for_each(|index| network.radars[index].has_dead_head = false);
        network.run_cycle().tracks.len()
    };
    assert_eq!([1, 2, 3].map(count_tracks), [0, 600, 600]);
}

#[test]
fn a_new_track_waits_for_three_cycles_at_most_and_only_in_a_backlog() {
    let mut network = create_partial_network(400);
    assert_eq!([0; 4].map(|_| network.run_cycle().tracks.len()), [0, 0, 0, 400]);
    assert_eq!(create_partial_network(40).run_cycle().tracks.len(), 40);
}

#[test]
fn a_reply_before_the_reassociation_names_the_tentative_sources() {
    let mut network = create_partial_network(10);
    network.registry.keep_sources_tentative();
    network.send_reports();
    network.registry.build_picture(network.cycle);
    network.exchange_labels();
    let radar = &mut network.radars[0];
    let mut report = create_report(NodeId(0), radar, network.cycle + 1);
    radar.labels.label_report(&mut report);
    let is_tentative = |track: &&ReportedTrack| matches!(track.key, TrackKey::Tentative(..));
    assert_eq!(report.tracks.iter().filter(is_tentative).count(), 10);
}

#[test]
fn a_radar_may_not_omit_the_request_after_a_lost_one_or_an_unsaved_end() {
    let mut network = Network::new(1, 10);
    network.run_cycles(3);
    assert!(network.radars[0].labels.is_synchronized(Scope::Global));
    network.radars[0].number_by_target.remove(&0);
    let run_cycle = |_| {
        network.run_cycle();
        network.radars[0].labels.has_unsaved_ends()
    };
    assert_eq!([0; 2].map(run_cycle), [true, false]);
    network.loss = 1.0;
    network.run_cycle();
    assert!(!network.radars[0].labels.is_synchronized(Scope::Global));
}

/// Returns the index of the radar and the number of each source that the next reports send singly.
fn list_requested_sources(network: &mut Network) -> Vec<(usize, TrackNumber)> {
    let mut requested = Vec::new();
    for (index, radar) in network.radars.iter_mut().enumerate() {
        let mut report = create_report(NodeId(index as u16), radar, network.cycle + 1);
        radar.labels.label_report(&mut report);
        requested.extend(report.tracks.iter().filter_map(|t| Some((index, t.key.get_number()?))));
    }
    requested
}

/// Lets one radar after another start, so that no head proposes a group.
fn add_tentative_sources(network: &mut Network, radio_rate_bit_s: f64) {
    network.registry.keep_sources_tentative();
    network.registry.set_radio_rate(radio_rate_bit_s);
    for radar in std::mem::take(&mut network.radars) {
        network.radars.push(radar);
        network.run_cycles(2);
    }
}

#[test]
fn the_tentative_sources_of_a_track_are_requested_together() {
    let mut network = Network::new(5, 10);
    add_tentative_sources(&mut network, 5000.0);
    for _ in 0..6 {
        let picture = network.run_cycle();
        let requested = list_requested_sources(&mut network);
        let is_requested = |s: &&Source| requested.contains(&(s.radar.0.into(), s.number));
        let counts = picture.tracks.iter().map(|it| it.sources.iter().filter(is_requested).count());
        assert_eq!(Vec::from_iter(counts.filter(|&count| count > 0)), [5, 5]);
    }
}

#[test]
fn a_saturated_level_limits_the_tentative_sources_only_until_it_is_outdated() {
    let counts = [false, true].map(|is_level_outdated| {
        let mut network = create_busy_network();
        network.reporting.iter_mut().for_each(|state| state.is_level_outdated = is_level_outdated);
        add_tentative_sources(&mut network, 50_000.0);
        list_requested_sources(&mut network).len()
    });
    assert_eq!(counts, [47, 100]);
}

#[test]
fn the_sources_of_a_track_that_other_radars_lack_are_requested_first() {
    let mut network = Network::new(5, 10);
    network.registry.keep_sources_tentative();
    network.registry.set_radio_rate(500.0);
    network.radars[3].number_by_target.insert(20, 20);
    network.run_cycles(4);
    assert_eq!(list_requested_sources(&mut network), [(3, 20)]);
}

#[test]
fn no_track_bypasses_the_heads_while_the_labels_of_a_backlog_are_unsaved() {
    let mut network = Network::new(2, 600);
    network.radars.iter_mut().for_each(|radar| radar.has_dead_head = true);
    let backlog_cycle = network.run_cycles(2).cycle;
    network.radars.iter_mut().for_each(|radar| radar.has_dead_head = false);
    let cycle = network.run_cycles(6).cycle;
    let permissions = [backlog_cycle, cycle].map(|saved_cycle| {
        let request = network.radars[0].labels.create_request(cycle, 0, None, Scope::Global);
        let update = network.registry.handle_sync(NodeId(0), &request, saved_cycle).unwrap();
        update.direct_numbers.is_some()
    });
    assert_eq!(permissions, [false, true]);
}
