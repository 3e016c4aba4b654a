//! The label exchange over a congested route, whose round trip exceeds a cycle.

use trackmesh_fusion::{LabelUpdate, PageSize, Registry, ReportingState, SyncRequest};
use trackmesh_types::*;

use crate::network::{Network, list_ids, list_radar_ages};

/// Returns the request of radar 0 in the next cycle, and the reply, which the radar has yet to apply.
fn send_request(network: &mut Network) -> (SyncRequest, LabelUpdate) {
    network.radars[0].loses_requests = true;
    let cycle = network.run_cycle().cycle;
    let request = network.radars[0].labels.create_request(cycle, 0, None, Scope::Global);
    let update = network.registry.handle_sync(NodeId(0), &request, cycle).unwrap();
    (request, update)
}

fn create_overloaded_network(radar_count: usize, target_count: u16) -> Network {
    let reporting = Some(ReportingState { level: LoadLevel(100), ..Default::default() });
    Network { reporting, ..Network::new(radar_count, target_count) }
}

#[test]
fn replies_that_follow_the_next_request_are_all_applied_and_keep_the_page_size() {
    let mut network = Network::new(1, 1);
    network.run_cycles(5);
    let (mut request, mut pending_update) = send_request(&mut network);
    for number in 1..=20 {
        network.radars[0].number_by_target.insert(number, number);
        let update;
        (request, update) = send_request(&mut network);
        let labels = &mut network.radars[0].labels;
        assert!(!labels.apply_update(&std::mem::replace(&mut pending_update, update)));
        assert!(labels.get_label(number - 1).is_some(), "track {} has no label", number - 1);
    }
    assert_eq!(request.page_size, PageSize::default());
}

#[test]
fn the_loss_of_short_requests_does_not_divide_the_next_ends_into_pages() {
    let mut network = Network::new(1, 2400);
    network.run_cycles(5);
    for _ in 0..5 {
        send_request(&mut network);
        network.radars[0].labels.record_short_log_page();
    }
    network.radars[0].number_by_target.clear();
    let (request, update) = send_request(&mut network);
    assert_eq!((request.log_page.ends.len(), update.page_receipt), (2400, None));
}

#[test]
fn a_track_whose_end_is_delayed_by_congestion_ends_within_3_cycles_of_its_arrival() {
    let mut network = create_overloaded_network(1, 2);
    let ids = list_ids(&network.run_cycles(12));
    network.radars[0].number_by_target.remove(&0);
    network.radars[0].loses_requests = true;
    network.run_cycles(5);
    network.radars[0].loses_requests = false;
    assert_eq!(list_ids(&network.run_cycle()), ids);
    assert_eq!(list_ids(&network.run_cycles(3)), ids[1..]);
}

#[test]
fn in_a_backlog_an_ended_track_waits_for_the_source_of_another_radar() {
    let mut network = create_overloaded_network(2, 1);
    network.radars[1].has_dead_head = true;
    let ids = list_ids(&network.run_cycles(12));
    network.radars[0].number_by_target = (100..200).zip(100..).collect();
    network.radars[0].has_dead_head = true;
    // No track bypasses the heads on an overloaded channel.
    network.run_cycles(6);
    network.radars[1].has_dead_head = false;
    let picture = network.run_cycles(4);
    assert_eq!((list_ids(&picture), picture.tracks[0].age_cycles), (ids, 0));
}

#[test]
fn the_tracks_of_a_rebooted_radar_wait_for_its_first_reports_but_not_for_ever() {
    for delay_cycles in [15, 70] {
        let mut network = create_overloaded_network(1, 20);
        let ids = list_ids(&network.run_cycles(12));
        let radar = &mut network.radars[0];
        (radar.boot, radar.labels, radar.has_dead_head) = (1, Default::default(), true);
        radar.number_by_target.remove(&0);
        let picture = network.run_cycles(12);
        network.registry = Registry::new(Scope::Global, Some(&picture), 600);
        let picture = network.run_cycles(delay_cycles - 12);
        if delay_cycles > 60 {
            assert_eq!(list_ids(&picture), []);
        } else {
            network.radars[0].has_dead_head = false;
            assert_eq!(list_ids(&network.run_cycles(5)), ids[1..]);
        }
    }
}

#[test]
fn a_wrongly_bound_source_that_becomes_the_only_responsible_one_does_not_move_its_track() {
    for wrong_index in 1..5 {
        let mut network = create_overloaded_network(5, 20);
        // An overloaded channel has no audit within this test.
        network.radars.iter_mut().for_each(|radar| radar.labels.level = LoadLevel::BACKLOG);
        let expected_tracks = network.run_cycles(12).tracks;
        network.radars[wrong_index].number_by_target.extend([(0, 1), (1, 0)]);
        network.radars[0].number_by_target.retain(|&target, _| target > 1);
        for cycle_index in 0..12 {
            let picture = network.run_cycle();
            for (track, expected) in picture.tracks.iter().zip(&expected_tracks) {
                let error_e5 = track.position.lon_e5.abs_diff(expected.position.lon_e5);
                assert!(error_e5 < 100, "radar {wrong_index}, cycle {cycle_index}: {track:?}");
            }
        }
        let picture = network.run_cycle();
        assert!(picture.tracks.len() == 20 && !picture.tracks.iter().any(Track::is_stale));
    }
}

#[test]
fn a_tracker_that_restarts_with_its_old_numbers_keeps_the_ids_whose_rows_are_late() {
    let mut network = create_overloaded_network(1, 20);
    let ids = list_ids(&network.run_cycles(12));
    network.radars[0].number_by_target.clear();
    network.run_cycle();
    // Only the first 10 targets are reported, under the numbers of the others.
    network.radars[0].number_by_target.extend((0..10).zip(10..));
    network.run_cycle();
    network.radars[0].number_by_target.extend((10..20).zip(0..));
    network.radars[0].has_dead_head = true;
    network.run_cycles(12);
    network.radars[0].has_dead_head = false;
    let picture = network.run_cycles(5);
    assert_eq!(list_ids(&picture), ids);
    network.assert_consistent(&picture);
}

/// On a slow route the requests reach the root merge, and the reports go to a partition root.
#[test]
fn a_radar_whose_requests_arrive_without_reports_is_not_watching() {
    let mut network = Network::new(1, 5);
    network.run_cycles(15);
    let run_cycle = |_| {
        network.radars[0].is_cut_off = true;
        network.send_reports();
        network.radars[0].is_cut_off = false;
        network.close_cycle()
    };
    let [.., picture] = [0; 20].map(run_cycle);
    assert_eq!(picture.tracks.iter().filter(|track| track.age_cycles > 10).count(), 5);
    assert_ne!(list_radar_ages(&picture), [0], "age of a radar without reports");
}
