//! Sources that end or restart while the root merge cannot hear of it.

use trackmesh_fusion::{Combiner, Registry, build_own_picture};
use trackmesh_types::*;

use crate::network::{FIRST_CYCLE, Network, Radar, STALE_LIMIT_CYCLES, create_report, list_ids};

#[test]
fn a_track_that_broke_during_an_outage_of_the_root_resumes_its_id() {
    let mut network = Network::new(1, 2);
    let saved = network.run_cycles(3);
    network.radars[0].is_cut_off = true;
    network.radars[0].number_by_target.remove(&0);
    network.run_cycle();
    network.radars[0].number_by_target.insert(0, 100);
    network.run_cycles(8);
    // The end arrives one picture before the data of the restarted track.
    network.registry = Registry::new(Scope::Global, Some((&saved, None)), STALE_LIMIT_CYCLES);
    (network.radars[0].is_cut_off, network.radars[0].has_dead_head) = (false, true);
    network.run_cycles(2);
    network.radars[0].has_dead_head = false;
    assert_eq!(list_ids(&network.run_cycles(3)), list_ids(&saved));
}

#[test]
fn a_restart_whose_end_never_arrives_leaves_no_duplicate() {
    let mut network = Network::new(2, 2);
    let expected_ids = list_ids(&network.run_cycles(3));
    (network.radars[0].is_cut_off, network.radars[0].loses_requests) = (true, true);
    network.radars[0].number_by_target.insert(0, 100);
    network.run_cycles(3);
    network.radars[0].is_cut_off = false;
    network.run_cycle();
    network.radars[0].is_cut_off = true;
    assert_eq!(list_ids(&network.run_cycles(3)), expected_ids);
}

#[test]
fn a_restart_that_waited_for_its_end_never_appears_under_a_new_id() {
    let mut network = Network::new(1, 2);
    let expected_ids = list_ids(&network.run_cycles(3));
    (network.radars[0].is_cut_off, network.radars[0].loses_requests) = (true, true);
    network.radars[0].number_by_target.insert(0, 100);
    network.run_cycles(5);
    network.radars[0].is_cut_off = false;
    assert_eq!(list_ids(&network.run_cycle()), expected_ids);
    network.radars[0].loses_requests = false;
    for _ in 0..4 {
        assert_eq!(list_ids(&network.run_cycle()), expected_ids);
    }
}

#[test]
fn a_new_leader_merges_a_restart_that_its_predecessor_had_just_published() {
    let mut network = Network::new(1, 2);
    let expected_ids = list_ids(&network.run_cycles(3));
    (network.radars[0].is_cut_off, network.radars[0].loses_requests) = (true, true);
    network.radars[0].number_by_target.insert(0, 100);
    network.run_cycles(5);
    network.radars[0].is_cut_off = false;
    let earlier = network.run_cycles(3);
    let saved = network.run_cycle();
    assert_eq!((earlier.tracks.len(), saved.tracks.len()), (2, 3));
    network.registry =
        Registry::new(Scope::Global, Some((&saved, Some(&earlier))), STALE_LIMIT_CYCLES);
    network.radars[0].loses_requests = false;
    assert_eq!(list_ids(&network.run_cycles(3)), expected_ids);
}

#[test]
fn new_tracks_whose_first_picture_is_long_delayed_leave_no_duplicate() {
    let mut network = Network::new(2, 1);
    network.run_cycles(3);
    // Two heads report a new target, and the root merge stalls before its next picture.
    network.cycle = network.cycle + 1;
    for (index, radar) in network.radars.iter_mut().enumerate() {
        radar.number_by_target.insert(5, 5);
        radar.labels.update_numbers(network.cycle, radar.number_by_target.values().copied());
        let mut combiner = Combiner::default();
        combiner.add_report(&mut create_report(NodeId(index as u16), radar, network.cycle));
        network.registry.add_report(&combiner.flush(network.cycle).unwrap());
    }
    network.cycle = network.cycle + 12;
    network.registry.build_picture(network.cycle);
    network.radars[0].number_by_target.remove(&5);
    assert_eq!(network.run_cycles(3).tracks.len(), 2);
}

/// Restarts a local track while its radar is cut off for `cut_cycle_count` cycles.
fn assert_restart_keeps_ids(network: &mut Network, cut_cycle_count: usize) -> Vec<TrackId> {
    let expected_ids = list_ids(&network.run_cycles(3));
    network.radars[0].number_by_target.remove(&0);
    network.run_cycle();
    network.radars[0].is_cut_off = true;
    network.radars[0].number_by_target.insert(0, 100);
    network.run_cycles(cut_cycle_count);
    network.radars[0].is_cut_off = false;
    assert_eq!(list_ids(&network.run_cycles(3)), expected_ids, "an ID changed");
    expected_ids
}

#[test]
#[should_panic(expected = "an ID changed")]
fn a_track_that_restarts_during_a_long_cut_keeps_its_id() {
    assert_restart_keeps_ids(&mut Network::new(1, 2), 15);
}

#[test]
fn a_track_waits_three_more_cycles_while_its_radar_cannot_report_the_restart() {
    let mut network = Network::new(1, 2);
    let expected_ids = assert_restart_keeps_ids(&mut network, 5);
    network.radars[0].number_by_target.remove(&0);
    network.run_cycle();
    network.radars[0].is_cut_off = true;
    assert_eq!(list_ids(&network.run_cycles(7)), expected_ids);
    assert_eq!(list_ids(&network.run_cycles(1)), expected_ids[1..]);
}

#[test]
fn the_ends_of_a_partition_survive_a_failover_just_after_healing() {
    let mut network = Network::new(1, 2);
    let mut saved = network.run_cycles(3);
    let scope = Scope::Partial { root: NodeId(0), since: network.cycle };
    network.registry = Registry::new(scope, None, STALE_LIMIT_CYCLES);
    network.run_cycles(3);
    network.radars[0].number_by_target.remove(&0);
    network.run_cycle();
    network.radars[0].number_by_target.insert(0, 100);
    network.run_cycles(15);
    saved.cycle = network.cycle;
    for _ in 0..2 {
        // The first leader takes the upload, and fails before it has saved the effect.
        network.registry = Registry::new(Scope::Global, Some((&saved, None)), STALE_LIMIT_CYCLES);
        network.run_cycle();
    }
    assert_eq!(list_ids(&network.run_cycles(3)), list_ids(&saved));
}

#[test]
fn late_reports_of_a_new_boot_resume_the_tracks_of_the_old_one() {
    let mut network = Network::new(2, 1);
    let expected_ids = list_ids(&network.run_cycles(3));
    network.radars[0].is_cut_off = true;
    network.run_cycles(5);
    network.radars[0] = Radar { boot: 1, number_by_target: [(0, 7)].into(), ..Radar::default() };
    // The root merge learns of the boot from a request, and then gets an older report from
    // another head.
    let request = network.radars[0].labels.create_request(network.cycle, 1, None, Scope::Global);
    network.registry.handle_sync(NodeId(0), &request, network.cycle);
    let mut combiner = Combiner::default();
    combiner.add_report(&mut create_report(NodeId(0), &network.radars[0], network.cycle - 1));
    network.registry.add_report(&combiner.flush(network.cycle - 1).unwrap());
    assert_eq!(list_ids(&network.run_cycle()), expected_ids);
}

#[test]
fn the_picture_waits_for_a_source_in_the_last_cycle_that_may_lack_it() {
    let mut network = Network::new(2, 1);
    network.run_cycles(3);
    network.radars[0].has_dead_head = true;
    network.radars[0].number_by_target.insert(20, 20);
    let missing_counts = [(); 3].map(|()| {
        network.run_cycle();
        network.registry.get_progress().missing_count
    });
    assert_eq!(missing_counts, [1, 1, 2]);
    assert_eq!(network.run_cycle().tracks.len(), 2);
}

#[test]
fn the_picture_waits_for_an_overdue_track_after_a_lost_request() {
    let missing_counts = [false, true].map(|loses_request| {
        let mut network = Network::new(1, 1);
        network.run_cycles(3);
        network.radars[0].has_dead_head = true;
        network.run_cycles(2);
        // The report that bypasses the head is lost too.
        network.loss = 1.0;
        network.send_reports();
        (network.loss, network.radars[0].loses_requests) = (0.0, loses_request);
        assert_eq!(network.close_cycle().tracks[0].age_cycles, 3);
        network.registry.get_progress().missing_count
    });
    assert_eq!(missing_counts[0], 1);
    assert_eq!(missing_counts[1], 1, "the open picture does not await a track with age_cycles 3");
}

#[test]
fn a_radar_repeats_an_overdue_track_once_if_it_gets_no_reply() {
    let mut network = Network::new(1, 1);
    network.run_cycles(3);
    network.radars[0].has_dead_head = true;
    network.run_cycles(2);
    network.loss = 1.0;
    assert_eq!(network.run_cycle().tracks[0].age_cycles, 3);
    (network.loss, network.radars[0].loses_requests) = (0.0, true);
    assert_eq!([(); 2].map(|()| network.run_cycle().tracks[0].age_cycles), [0, 1]);
}

#[test]
fn a_listed_source_of_an_earlier_boot_does_not_unbind_its_radar_in_a_failover() {
    let mut network = Network::new(2, 5);
    network.radars[0].boot = 2;
    let mut saved = network.run_cycles(5);
    let mut sources = saved.tracks[0].sources.to_vec();
    sources[0].boot = 1;
    saved.tracks[0].sources = sources.into();
    let mut registry = Registry::new(Scope::Global, Some((&saved, None)), STALE_LIMIT_CYCLES);
    let picture = registry.build_picture(saved.cycle + 1);
    let source_counts: Vec<_> = picture.tracks.iter().map(|track| track.sources.len()).collect();
    assert_eq!(source_counts, [1, 2, 2, 2, 2]);
}

#[test]
fn a_track_whose_sources_reboot_in_turn_is_never_younger_than_the_sources_that_it_lists() {
    let mut network = Network::new(2, 1);
    network.run_cycles(3);
    let mut last_cycles = [network.cycle; 2];
    network.radars[0].is_cut_off = true;
    last_cycles[1] = network.run_cycles(4).cycle;
    network.radars[1].is_cut_off = true;
    let saved = network.run_cycles(6);
    network.registry = Registry::new(Scope::Global, Some((&saved, None)), STALE_LIMIT_CYCLES);
    for index in [1, 0] {
        network.radars[index] = Radar { boot: 1, ..Radar::default() };
        for _ in 0..2 {
            let picture = network.run_cycle();
            let track = &picture.tracks[0];
            let observed = track.sources.iter().map(|s| last_cycles[usize::from(s.radar.0)]).max();
            let source_age_s = picture.cycle.cycles_since(observed.unwrap());
            assert!(u64::from(track.observation_age_s) >= source_age_s, "{track:?}");
        }
    }
}

#[test]
fn a_fresh_track_does_not_keep_the_observation_age_of_a_source_that_ended_in_its_cycle() {
    let mut network = Network::new(3, 1);
    network.radars[0].observation_age_s = 3;
    assert_eq!(network.run_cycles(5).tracks[0].observation_age_s, 0);
    network.send_reports();
    network.radars[1..].fill_with(|| Radar { boot: 1, ..Radar::default() });
    network.exchange_labels();
    let track = &network.close_cycle().tracks[0];
    assert_eq!((track.sources.len(), track.age_cycles, track.observation_age_s), (1, 0, 3));
}

/// Ends all sources of a track. The ends of all but radar 0 are delayed by `delay_cycles`.
fn run_delayed_ends(delay_cycles: usize) -> Track {
    let mut network = Network::new(4, 1);
    network.radars[1..].iter_mut().for_each(|radar| radar.observation_age_s = 3);
    network.run_cycles(5);
    // The end of radar 1 arrives late, so the track forgets the source of radar 0.
    network.radars[1..].iter_mut().for_each(|radar| radar.loses_requests = true);
    network.radars[1].number_by_target.clear();
    network.run_cycles(6);
    network.radars.iter_mut().for_each(|radar| radar.number_by_target.clear());
    network.run_cycles(delay_cycles);
    network.radars.iter_mut().for_each(|radar| radar.loses_requests = false);
    network.run_cycles(2).tracks.remove(0)
}

#[test]
fn an_ended_track_has_the_observation_age_of_a_listed_source_after_any_delay_of_the_ends() {
    for delay_cycles in 1..=4 {
        let track = run_delayed_ends(delay_cycles);
        let lag_s = if track.sources[0].radar == NodeId(0) { 0 } else { 3 };
        assert!(track.observation_age_s >= track.age_cycles + lag_s, "{track:?}");
    }
}

#[test]
fn an_ended_track_does_not_keep_the_observation_age_of_a_source_that_it_has_forgotten() {
    let track = run_delayed_ends(4);
    assert!(track.sources.iter().all(|source| source.radar != NodeId(0)), "{track:?}");
    assert!(track.observation_age_s >= track.age_cycles + 3, "{track:?}");
}

#[test]
fn an_end_in_the_first_report_after_a_cut_does_not_date_the_last_observation() {
    let mut network = Network::new(2, 1);
    let last_cycle = network.run_cycles(5).cycle;
    network.radars[0].is_cut_off = true;
    network.run_cycles(5);
    network.radars[1].number_by_target.clear();
    network.run_cycles(10);
    network.send_reports();
    network.registry.add_absences(&[Absence::Ended { radar: NodeId(0), number: 0 }], network.cycle);
    let track = &network.close_cycle().tracks[0];
    assert_eq!(u64::from(track.observation_age_s), network.cycle.cycles_since(last_cycle));
}

#[test]
fn a_radar_whose_reports_end_many_sources_stays_watching() {
    let mut network = Network::new(1, 10);
    network.run_cycles(5);
    network.radars[0].number_by_target.retain(|&target, _| target >= 4);
    network.send_reports();
    let ends = [0, 1, 2, 3].map(|number| Absence::Ended { radar: NodeId(0), number });
    network.registry.add_absences(&ends, network.cycle);
    assert_eq!(network.close_cycle().radars[0].age_cycles, 0);
}

#[test]
fn a_track_that_breaks_while_its_radar_joins_a_partition_root_keeps_its_id() {
    let mut network = Network::new(1, 2);
    let expected_ids = list_ids(&network.run_cycles(3));
    let (radar, cycle) = (&mut network.radars[0], network.cycle);
    let mut last_report = create_report(NodeId(0), radar, cycle);
    last_report.tracks.truncate(1);
    radar.number_by_target.remove(&0);
    radar.labels.update_numbers(cycle + 1, radar.number_by_target.values().copied());
    radar.labels.keep_last_states(build_own_picture(&last_report, 0, &radar.labels));
    let scope = Scope::Partial { root: NodeId(0), since: cycle };
    network.registry = Registry::new(scope, None, STALE_LIMIT_CYCLES);
    network.run_cycles(2);
    network.radars[0].number_by_target.insert(0, 100);
    assert_eq!(list_ids(&network.run_cycles(3)), expected_ids);
}

#[test]
fn data_that_arrives_after_its_end_does_not_lower_the_observation_age_of_another_source() {
    let mut network = Network::new(2, 1);
    network.run_cycles(5);
    network.radars[1].is_cut_off = true;
    network.run_cycles(3);
    let end_cycle = network.cycle + 2;
    network.registry.add_absences(&[Absence::Ended { radar: NodeId(0), number: 0 }], end_cycle);
    let label = network.radars[0].labels.get_label(0);
    let mut combiner = Combiner::default();
    combiner.add_report(&mut create_report(NodeId(0), &network.radars[0], end_cycle - 1));
    let mut report = combiner.flush(end_cycle - 1).unwrap();
    // A fused row names no source.
    report.tracks[0].members.clear();
    report.tracks[0].label = label;
    network.registry.add_report(&report);
    let track = &network.registry.build_picture(end_cycle).tracks[0];
    assert_eq!(track.sources[..], [Source { radar: NodeId(1), boot: 0, number: 0 }]);
    assert_eq!((track.age_cycles, track.observation_age_s), (1, 5));
}

#[test]
fn a_track_whose_last_end_arrives_late_lists_no_reused_number() {
    let mut network = Network::new(2, 1);
    let id = network.run_cycles(3).tracks[0].id;
    network.radars[0].is_cut_off = true;
    network.radars[0].number_by_target.clear();
    network.run_cycles(3);
    network.radars[0].number_by_target.insert(30, 0);
    network.run_cycles(10);
    network.radars[1].number_by_target.clear();
    network.run_cycle();
    network.radars[0].is_cut_off = false;
    let sources = network.run_cycles(3).find_track(id).unwrap().sources.clone();
    assert!(sources.iter().map(|source| source.radar).eq([NodeId(1)]), "{sources:?}");
}

#[test]
fn a_source_that_the_last_request_lacked_bounds_the_observation_age_by_its_own() {
    let mut network = Network::new(2, 1);
    network.radars[1].number_by_target.clear();
    network.run_cycles(12);
    let radar = &mut network.radars[1];
    radar.number_by_target.insert(0, 0);
    (radar.observation_age_s, radar.loses_requests) = (20, true);
    network.run_cycles(3);
    network.radars[1].has_dead_head = true;
    assert_eq!(network.run_cycle().tracks[0].sources.len(), 2);
    network.radars[0].number_by_target.clear();
    let track = &network.run_cycles(2).tracks[0];
    assert!(track.sources.len() == 1 && track.observation_age_s >= 22, "{track:?}");
}

#[test]
fn a_track_that_a_coasting_source_resumes_has_the_observation_age_of_that_source() {
    let mut network = Network::new(1, 1);
    let id = network.run_cycles(12).tracks[0].id;
    network.radars[0].number_by_target.clear();
    network.run_cycle();
    network.radars[0].number_by_target.insert(0, 7);
    let track = (0..4).find_map(|index| {
        let radar = &mut network.radars[0];
        (radar.observation_age_s, radar.coasting_cycles) = (9 + index, 2 + index);
        network.run_cycle().find_track(id).cloned().filter(|track| track.sources[0].number == 7)
    });
    assert!(track.unwrap().observation_age_s + 1 >= network.radars[0].observation_age_s);
}

/// Returns a network in which the feed of radar 0 stopped 20 cycles ago, while radar 1 goes on.
fn stop_feed() -> (Network, Cycle) {
    let mut network = Network::new(2, 1);
    let last_cycle = network.run_cycles(5).cycle;
    network.radars[0].has_dead_head = true;
    for age_s in 1..=20 {
        (network.radars[0].observation_age_s, network.radars[0].coasting_cycles) = (age_s, age_s);
        network.run_cycle();
    }
    (network, last_cycle)
}

/// Asserts that the only track lists only radar 0, and is as old as its observation of `last_cycle`.
fn assert_age_of_stopped_feed(picture: &Picture, last_cycle: Cycle) {
    let track = &picture.tracks[0];
    assert!(track.sources.iter().map(|source| source.radar).eq([NodeId(0)]), "{track:?}");
    let age_s = picture.cycle.cycles_since(last_cycle);
    assert!(u64::from(track.observation_age_s) + 1 >= age_s, "too low for {age_s} s: {track:?}");
}

/// Ends the source of radar 1, and returns the picture 7 cycles later.
fn end_second_source(network: &mut Network) -> Picture {
    network.radars[1].number_by_target.clear();
    let run_cycle = |_| {
        network.radars[0].observation_age_s += 1;
        network.radars[0].coasting_cycles += 1;
        network.run_cycle()
    };
    (0..7).map(run_cycle).reduce(|_, picture| picture).unwrap()
}

#[test]
fn a_source_that_a_resumed_feed_lacks_keeps_the_age_of_its_last_observation() {
    let (mut network, last_cycle) = stop_feed();
    end_second_source(&mut network);
    network.radars[0].number_by_target.clear();
    network.radars[0].observation_age_s = 0;
    assert_age_of_stopped_feed(&network.run_cycles(2), last_cycle);
}

#[test]
fn a_failover_keeps_the_observation_age_of_a_stopped_feed() {
    let (mut network, last_cycle) = stop_feed();
    let saved = end_second_source(&mut network);
    assert_age_of_stopped_feed(&saved, last_cycle);
    network.registry = Registry::new(Scope::Global, Some((&saved, None)), STALE_LIMIT_CYCLES);
    assert_age_of_stopped_feed(&network.registry.build_picture(saved.cycle + 1), last_cycle);
}

#[test]
#[should_panic(expected = "too low")]
fn a_new_leader_that_never_hears_a_radar_knows_when_its_feed_stopped() {
    let (mut network, last_cycle) = stop_feed();
    network.radars[0].is_cut_off = true;
    let saved = network.run_cycle();
    network.registry = Registry::new(Scope::Global, Some((&saved, None)), STALE_LIMIT_CYCLES);
    network.run_cycles(2);
    assert_age_of_stopped_feed(&end_second_source(&mut network), last_cycle);
}

#[test]
#[should_panic(expected = "too low")]
fn a_radar_that_has_not_uploaded_its_labels_does_not_lower_the_observation_age() {
    for scope in [Scope::Global, Scope::Partial { root: NodeId(1), since: FIRST_CYCLE + 10 }] {
        let mut network = Network::new(3, 1);
        network.radars[1..].iter_mut().for_each(|radar| radar.observation_age_s = 3);
        let first_scope = Scope::Partial { root: NodeId(0), since: network.cycle };
        network.registry = Registry::new(first_scope, None, STALE_LIMIT_CYCLES);
        network.run_cycles(10);
        network.registry = Registry::new(scope, None, STALE_LIMIT_CYCLES);
        network.radars[0].loses_requests = true;
        network.run_cycle();
        for _ in 0..3 {
            let track = &network.run_cycle().tracks[0];
            assert_eq!(track.sources.len(), 2);
            assert!(track.observation_age_s >= 2, "too low: {track:?}");
        }
    }
}

#[test]
fn new_sources_do_not_make_up_for_the_unlisted_ones_in_the_coverage() {
    let mut network = Network::new(1, 0);
    network.run_cycles(5);
    network.radars[0].has_dead_head = true;
    network.radars[0].number_by_target.extend((0..5).map(|target| (target, target)));
    network.run_cycle();
    network.cycle = network.cycle + 1;
    let radar = Radar { number_by_target: (10..15).zip(10..).collect(), ..Radar::default() };
    let mut combiner = Combiner::default();
    combiner.add_report(&mut create_report(NodeId(0), &radar, network.cycle));
    network.registry.add_report(&combiner.flush(network.cycle).unwrap());
    let picture = network.registry.build_picture(network.cycle);
    assert_eq!((picture.tracks.len(), picture.radars[0].age_cycles), (5, 1));
}

#[test]
fn a_partition_root_with_an_old_picture_asks_for_all_labels_at_once() {
    let mut network = Network::new(1, 5);
    let saved = network.run_cycles(5);
    network.radars[0].number_by_target.extend((5..10).map(|target| (target, target)));
    network.run_cycles(20);
    let scope = Scope::Partial { root: NodeId(0), since: network.cycle };
    network.registry = Registry::new(scope, Some((&saved, None)), STALE_LIMIT_CYCLES);
    // A reply has no digest while a binding is newer than the last picture.
    let ages = [10, 11, 12].map(|target| {
        network.radars[0].number_by_target.insert(target, target);
        network.send_reports();
        let picture = network.registry.build_picture(network.cycle);
        network.exchange_labels_of(network.cycle - 1);
        picture.radars[0].age_cycles
    });
    assert_eq!(ages[2], 0);
}

#[test]
#[should_panic(expected = "too low")]
fn a_source_that_a_partition_has_added_does_not_lower_the_observation_age_before_its_upload() {
    let mut network = Network::new(2, 1);
    network.radars[0].number_by_target.clear();
    network.radars[1].observation_age_s = 3;
    let saved = network.run_cycles(5);
    let scope = Scope::Partial { root: NodeId(0), since: network.cycle };
    network.registry = Registry::new(scope, Some((&saved, None)), STALE_LIMIT_CYCLES);
    network.run_cycles(3);
    network.radars[0].number_by_target.insert(0, 0);
    network.run_cycles(10);
    // Radar 0 has not noticed the new scope, so its report has only the label.
    network.radars[0].labels.sink_scope = Some(scope);
    network.registry = Registry::new(Scope::Global, Some((&saved, None)), STALE_LIMIT_CYCLES);
    network.radars[0].loses_requests = true;
    network.exchange_labels();
    let track = &network.run_cycle().tracks[0];
    assert_eq!(track.sources.len(), 1);
    assert!(track.observation_age_s >= 2, "too low: {track:?}");
}

#[test]
fn the_ends_of_a_long_partition_outlast_the_first_global_picture() {
    let mut network = Network::new(2, 1);
    let saved = network.run_cycles(5);
    let scope = Scope::Partial { root: NodeId(0), since: network.cycle };
    network.registry = Registry::new(scope, Some((&saved, None)), STALE_LIMIT_CYCLES);
    network.radars[0].number_by_target.clear();
    network.run_cycles(15);
    network.registry = Registry::new(Scope::Global, Some((&saved, None)), STALE_LIMIT_CYCLES);
    network.exchange_labels_of(saved.cycle);
    network.run_cycle();
    let scope = Scope::Partial { root: NodeId(1), since: network.cycle };
    let request = network.radars[0].labels.create_request(network.cycle, 0, None, scope);
    assert_eq!(request.ended.len(), 1);
}

/// Returns two radars that observe one target in each cycle, and list another that has coasted for 80 s.
fn create_network_with_coasting_tracks() -> Network {
    let mut network = Network::new(2, 1);
    network.radars.iter_mut().for_each(|radar| radar.unreported_age_s = 80);
    network
}

fn assert_observation_ages_are_current(network: &mut Network, cycle_count: usize) {
    for _ in 0..cycle_count {
        let track = &network.run_cycle().tracks[0];
        assert!(track.age_cycles == 0 && track.observation_age_s <= 1, "too high: {track:?}");
    }
}

#[test]
fn a_coasting_track_does_not_raise_the_observation_age_of_others_after_a_cut() {
    let mut network = create_network_with_coasting_tracks();
    network.run_cycles(10);
    network.radars.iter_mut().for_each(|radar| radar.is_cut_off = true);
    network.run_cycles(5);
    network.radars.iter_mut().for_each(|radar| radar.is_cut_off = false);
    // The first picture has no data of the track yet.
    network.run_cycle();
    assert_observation_ages_are_current(&mut network, 6);
}

/// Returns a network whose new root merge has received the labels of a partition, and no report.
fn adopt_labels_beside_coasting_tracks() -> Network {
    let mut network = create_network_with_coasting_tracks();
    let scope = Scope::Partial { root: NodeId(0), since: network.cycle };
    network.registry = Registry::new(scope, None, STALE_LIMIT_CYCLES);
    network.run_cycles(10);
    network.registry = Registry::new(Scope::Global, None, STALE_LIMIT_CYCLES);
    network.exchange_labels();
    network
}

#[test]
fn a_coasting_track_does_not_raise_the_observation_age_of_an_adopted_track_once_it_is_published() {
    let mut network = adopt_labels_beside_coasting_tracks();
    assert_eq!(network.run_cycle().tracks.len(), 1);
    assert_observation_ages_are_current(&mut network, 5);
}

#[test]
#[should_panic(expected = "too high")]
fn a_coasting_track_does_not_raise_the_first_observation_age_of_an_adopted_track() {
    assert_observation_ages_are_current(&mut adopt_labels_beside_coasting_tracks(), 1);
}

#[test]
fn a_track_that_breaks_just_after_a_long_cut_keeps_its_id() {
    for break_cycle_count in 1..=3 {
        let mut network = Network::new(1, 2);
        let expected_ids = list_ids(&network.run_cycles(10));
        network.radars[0].is_cut_off = true;
        network.run_cycles(23);
        network.radars[0].is_cut_off = false;
        network.exchange_labels();
        network.radars[0].number_by_target.remove(&0);
        network.run_cycles(break_cycle_count);
        network.radars[0].number_by_target.insert(0, 100);
        assert_eq!(list_ids(&network.run_cycles(4)), expected_ids, "{break_cycle_count} cycles");
    }
}
