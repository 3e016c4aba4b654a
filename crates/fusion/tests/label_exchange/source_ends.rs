//! Sources that end or restart while the root merge cannot hear of it.

use trackmesh_fusion::{
    Combiner, ErrorProfile, Registry, ReportingState, Restarts, build_own_picture,
};
use trackmesh_types::*;

use crate::network::{
    FIRST_CYCLE, Network, Radar, STALE_LIMIT_CYCLES, create_labelled_report, create_report,
    list_ids,
};

/// Returns the end in the report of `cycle` of radar 0, which has had a list in every cycle.
fn create_end(number: TrackNumber, cycle: Cycle) -> Absence {
    let end = SourceEnd { number, sequence: cycle.cycles_since(FIRST_CYCLE) as u32 };
    Absence::Ended { radar: NodeId(0), boot: 0, end }
}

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
    network.registry = Registry::new(Scope::Global, Some(&saved), STALE_LIMIT_CYCLES);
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
    network.registry = Registry::new(Scope::Global, Some(&saved), STALE_LIMIT_CYCLES);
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
        radar.labels.record_list(network.cycle, radar.number_by_target.values().copied());
        let mut combiner = Combiner::default();
        combiner.add_report(&mut create_labelled_report(
            NodeId(index as u16),
            radar,
            network.cycle,
        ));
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
fn a_track_that_restarts_during_a_long_cut_keeps_its_id() {
    assert_restart_keeps_ids(&mut Network::new(1, 2), 15);
}

#[test]
fn a_track_is_lost_only_once_its_radar_has_stated_that_it_has_not_restarted() {
    let mut network = Network::new(1, 2);
    let expected_ids = assert_restart_keeps_ids(&mut network, 5);
    network.radars[0].number_by_target.remove(&0);
    network.run_cycle();
    network.radars[0].is_cut_off = true;
    assert_eq!(list_ids(&network.run_cycles(20)), expected_ids);
    network.radars[0].is_cut_off = false;
    assert_eq!(list_ids(&network.run_cycles(4)), expected_ids[1..]);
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
        network.registry = Registry::new(Scope::Global, Some(&saved), STALE_LIMIT_CYCLES);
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
    let (mut combiner, radar) = (Combiner::default(), &mut network.radars[0]);
    radar.labels.record_list(network.cycle - 1, [7].into_iter());
    combiner.add_report(&mut create_labelled_report(NodeId(0), radar, network.cycle - 1));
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
    let mut registry = Registry::new(Scope::Global, Some(&saved), STALE_LIMIT_CYCLES);
    let picture = registry.build_picture(saved.cycle + 1);
    let source_counts: Vec<_> = picture.tracks.iter().map(|track| track.sources.len()).collect();
    assert_eq!(source_counts, [1, 2, 2, 2, 2]);
}

#[test]
fn a_radar_whose_reports_end_many_sources_stays_watching() {
    let mut network = Network::new(1, 10);
    network.run_cycles(5);
    network.radars[0].number_by_target.retain(|&target, _| target >= 4);
    network.send_reports();
    let ends = [0, 1, 2, 3].map(|number| create_end(number, network.cycle));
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
    radar.labels.record_list(cycle + 1, radar.number_by_target.values().copied());
    radar.labels.keep_last_states(build_own_picture(&last_report, 0, &radar.labels));
    let scope = Scope::Partial { root: NodeId(0), since: cycle };
    network.registry = Registry::new(scope, None, STALE_LIMIT_CYCLES);
    network.run_cycles(2);
    network.radars[0].number_by_target.insert(0, 100);
    assert_eq!(list_ids(&network.run_cycles(3)), expected_ids);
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
fn new_sources_do_not_make_up_for_the_unlisted_ones_in_the_coverage() {
    let mut network = Network::new(1, 0);
    network.run_cycles(5);
    network.radars[0].has_dead_head = true;
    network.radars[0].number_by_target.extend((0..5).map(|target| (target, target)));
    network.run_cycle();
    network.cycle = network.cycle + 1;
    let radar = &mut network.radars[0];
    radar.labels.record_list(network.cycle, (0..5).chain(10..15));
    radar.number_by_target = (10..15).zip(10..).collect();
    let mut combiner = Combiner::default();
    combiner.add_report(&mut create_labelled_report(NodeId(0), radar, network.cycle));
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
    network.registry = Registry::new(scope, Some(&saved), STALE_LIMIT_CYCLES);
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
fn a_partition_root_with_an_old_picture_gets_an_end_that_the_root_tier_has_saved() {
    let mut network = Network::new(2, 1);
    let saved = network.run_cycles(5);
    let scope = Scope::Partial { root: NodeId(0), since: network.cycle };
    network.registry = Registry::new(scope, Some(&saved), STALE_LIMIT_CYCLES);
    network.radars[0].number_by_target.clear();
    network.run_cycles(15);
    network.registry = Registry::new(Scope::Global, Some(&saved), STALE_LIMIT_CYCLES);
    network.exchange_labels_of(saved.cycle);
    network.run_cycle();
    let scope = Scope::Partial { root: NodeId(1), since: network.cycle };
    network.registry = Registry::new(scope, Some(&saved), STALE_LIMIT_CYCLES);
    network.exchange_labels();
    let sources = &network.run_cycle().tracks[0].sources;
    assert!(sources.iter().map(|source| source.radar).eq([NodeId(1)]), "{sources:?}");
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

/// The track of target 0 restarts while no report arrives. The requests of the next `pending_count`
/// cycles state that its row is to come, and later ones carry it. Returns whether the IDs are kept.
fn keeps_id_with_restart_rows(pending_count: u64) -> bool {
    let (expected_ids, id_lists) = list_ids_with_restart_rows(pending_count);
    id_lists.iter().all(|ids| *ids == expected_ids)
}

/// Returns the IDs before the restart, and those of each later picture.
fn list_ids_with_restart_rows(pending_count: u64) -> (Vec<TrackId>, Vec<Vec<TrackId>>) {
    let mut network = Network::new(1, 2);
    network.reporting = Some(ReportingState {
        is_level_outdated: false,
        offered_airtime_ms: 0,
        level: LoadLevel(100),
        errors: ErrorProfile::default(),
        has_altitude: true,
        reported_count: 2,
        withheld_count: 0,
    });
    let expected_ids = list_ids(&network.run_cycles(12));
    network.radars[0].has_dead_head = true;
    network.radars[0].number_by_target.insert(0, 100);
    let id_lists = (0..pending_count + 10).map(|index| {
        network.send_reports();
        let (radar, cycle) = (&mut network.radars[0], network.cycle);
        let mut combiner = Combiner::default();
        combiner.add_report(&mut create_labelled_report(NodeId(0), radar, cycle));
        let has_more = index < pending_count;
        radar.restarts = combiner.flush(cycle).map(|mut report| {
            report.tracks.retain(|_| !has_more);
            Restarts { report, has_more }
        });
        list_ids(&network.close_cycle())
    });
    (expected_ids, id_lists.collect())
}

#[test]
fn restarts_that_are_always_pending_postpone_no_end_beyond_8_cycles() {
    let (expected_ids, id_lists) = list_ids_with_restart_rows(30);
    assert_eq!(id_lists[6], expected_ids);
    assert_eq!(id_lists[8], expected_ids[1..]);
}

#[test]
fn a_restart_whose_rows_arrive_only_in_requests_keeps_its_id() {
    assert_eq!([3, 4, 5].map(keeps_id_with_restart_rows), [true; 3]);
}

#[test]
#[should_panic(expected = "the ID has changed")]
fn a_restart_whose_row_arrives_after_12_cycles_keeps_its_id() {
    assert!(keeps_id_with_restart_rows(12), "the ID has changed");
}
