//! IDs through lost messages, failovers and partitions.

use rand::Rng;
use trackmesh_fusion::{Combiner, Registry};
use trackmesh_types::*;

use crate::network::{Network, Radar, STALE_LIMIT_CYCLES, create_labelled_report, list_ids};

#[test]
fn a_table_larger_than_one_update_arrives_in_one_cycle() {
    let mut network = Network::new(2, 2500);
    let picture = network.run_cycle();
    assert_eq!(picture.tracks.len(), 2500);
    network.assert_consistent(&picture);
}

#[test]
fn ids_survive_loss_track_breaks_and_failovers() {
    let mut network = Network::new(4, 40);
    let expected_ids = list_ids(&network.run_cycles(2));
    network.loss = 0.2;
    for round in 0..300 {
        let (index, target) = (network.rng.random_range(0..4), network.rng.random_range(0..40));
        network.radars[index].number_by_target.remove(&target);
        let picture = network.run_cycle();
        network.radars[index].number_by_target.insert(target, 100 + round);
        if round % 17 == 0 {
            network.registry = Registry::new(Scope::Global, Some(&picture), STALE_LIMIT_CYCLES);
        }
    }
    network.loss = 0.0;
    let picture = network.run_cycles(4);
    assert_eq!(list_ids(&picture), expected_ids);
    network.assert_consistent(&picture);
}

#[test]
fn a_reboot_that_reuses_track_numbers_keeps_the_ids() {
    let mut network = Network::new(1, 10);
    let expected_ids = list_ids(&network.run_cycles(8));
    network.radars[0].is_cut_off = true;
    network.run_cycles(10);
    let number_by_target = (0..10).map(|target| (target, 9 - target)).collect();
    network.radars[0] = Radar { boot: 1, number_by_target, ..Radar::default() };
    let picture = network.run_cycle();
    assert_eq!(list_ids(&picture), expected_ids);
    assert_eq!(picture.tracks[0].sources[0].number, 9);
    network.assert_consistent(&picture);
}

#[test]
fn a_track_is_lost_after_five_stale_cycles_and_expires_if_its_radar_is_silent() {
    let mut network = Network::new(1, 2);
    let ids = list_ids(&network.run_cycles(3));
    network.radars[0].number_by_target.remove(&0);
    assert_eq!(network.run_cycles(5).tracks[0].age_cycles, 5);
    assert_eq!(network.run_cycle().ended, [EndedTrack { id: ids[0], reason: EndReason::Lost }]);
    network.radars[0].is_cut_off = true;
    assert_eq!(network.run_cycles(STALE_LIMIT_CYCLES as usize).tracks.len(), 1);
    assert_eq!(network.run_cycle().ended, [EndedTrack { id: ids[1], reason: EndReason::Expired }]);
    network.radars[0].is_cut_off = false;
    let picture = network.run_cycles(3);
    assert!(picture.tracks[0].id > ids[1]);
    network.assert_consistent(&picture);
}

#[test]
fn a_partition_keeps_global_ids_and_the_root_replaces_its_own() {
    let mut network = Network::new(2, 5);
    let saved = network.run_cycles(3);
    let scope = Scope::Partial { root: NodeId(0), since: network.cycle };
    network.registry = Registry::new(scope, None, STALE_LIMIT_CYCLES);
    network.radars.iter_mut().for_each(|radar| _ = radar.number_by_target.insert(7, 70));
    let partial = network.run_cycles(3);
    assert_eq!(list_ids(&partial)[..5], list_ids(&saved));
    assert!(partial.tracks[5].id.is_partial());
    network.assert_consistent(&partial);

    network.registry = Registry::new(Scope::Global, Some(&saved), STALE_LIMIT_CYCLES);
    let healed = network.run_cycles(2);
    assert_eq!(list_ids(&healed)[..5], list_ids(&saved));
    assert_eq!(healed.tracks[5].origin, Some(TrackOrigin::Replaces(partial.tracks[5].id)));
    network.assert_consistent(&healed);
}

#[test]
fn a_partition_root_publishes_inherited_tracks_before_the_first_request() {
    let mut network = Network::new(2, 5);
    let saved = network.run_cycles(3);
    let scope = Scope::Partial { root: NodeId(0), since: network.cycle };
    network.registry = Registry::new(scope, Some(&saved), STALE_LIMIT_CYCLES);
    assert_eq!(list_ids(&network.run_cycle()), list_ids(&saved));
}

#[test]
fn a_failover_does_not_delay_the_loss_of_a_track() {
    let mut network = Network::new(1, 2);
    let ids = list_ids(&network.run_cycles(3));
    network.radars[0].number_by_target.remove(&0);
    let saved = network.run_cycles(5);
    network.registry = Registry::new(Scope::Global, Some(&saved), STALE_LIMIT_CYCLES);
    network.radars[0].is_cut_off = true;
    assert_eq!(network.run_cycle().ended, [EndedTrack { id: ids[0], reason: EndReason::Lost }]);
}

#[test]
fn healing_uploads_only_the_ends_and_labels_of_the_partition() {
    let mut network = Network::new(1, 50);
    let saved = network.run_cycles(3);
    let scope = Scope::Partial { root: NodeId(0), since: network.cycle };
    network.registry = Registry::new(scope, None, STALE_LIMIT_CYCLES);
    network.run_cycles(3);
    network.radars[0].number_by_target.remove(&4);
    network.run_cycle();
    network.radars[0].number_by_target.insert(4, 400);
    network.run_cycles(15);

    let request = network.radars[0].labels.create_request(network.cycle, 0, None, Scope::Global);
    let uploaded = request.upload.iter().flatten().map(|entry| (entry.number, entry.label));
    assert_eq!(uploaded.collect::<Vec<_>>(), [(400, saved.tracks[4].id)]);
    assert!(request.log_page.ends.iter().map(|end| end.number).eq([4]));
    network.registry = Registry::new(Scope::Global, Some(&saved), STALE_LIMIT_CYCLES);
    let healed = network.run_cycles(2);
    assert_eq!(list_ids(&healed), list_ids(&saved));
    network.assert_consistent(&healed);
}

#[test]
fn a_new_leader_sends_only_the_labels_of_the_last_saved_picture() {
    let mut network = Network::new(1, 50);
    network.run_cycles(3);
    network.radars[0].number_by_target.insert(60, 60);
    network.radars[0].loses_requests = true;
    let saved = network.run_cycle();
    let mut registry = Registry::new(Scope::Global, Some(&saved), STALE_LIMIT_CYCLES);
    let request = network.radars[0].labels.create_request(network.cycle, 0, None, Scope::Global);
    let update = registry.handle_sync(NodeId(0), &request, saved.cycle).unwrap();
    assert_eq!(update.changes, [(60, saved.tracks[50].id)]);
}

#[test]
fn a_radar_whose_head_is_dead_keeps_its_tracks_recent_and_listed() {
    let mut network = Network::new(1, 10);
    network.run_cycles(3);
    network.radars[0].has_dead_head = true;
    network.radars[0].number_by_target.insert(20, 20);
    for cycle_index in 0..12 {
        let picture = network.run_cycle();
        assert!(picture.tracks.iter().all(|track| track.age_cycles <= 2));
        assert!(cycle_index < 3 || picture.tracks.len() == 11);
    }
}

#[test]
fn the_tracks_of_a_retired_radar_keep_their_ages_through_a_failover() {
    let mut network = Network::new(1, 1);
    network.run_cycles(3);
    network.radars[0].is_cut_off = true;
    let mut saved = network.run_cycles(5);
    saved.roster.retired = std::mem::take(&mut saved.radars).into_iter().collect();
    network.registry = Registry::new(Scope::Global, Some(&saved), STALE_LIMIT_CYCLES);
    let track = &network.run_cycle().tracks[0];
    assert!((6..=7).contains(&track.observation_age_s), "{track:?}");
}

#[test]
fn a_new_leader_awaits_the_stale_tracks_of_radars_that_return_from_a_partition() {
    let mut network = Network::new(1, 3);
    let saved = network.run_cycles(3);
    let scope = Scope::Partial { root: NodeId(0), since: network.cycle };
    network.registry = Registry::new(scope, Some(&saved), STALE_LIMIT_CYCLES);
    network.run_cycles(6);
    network.registry = Registry::new(Scope::Global, Some(&saved), STALE_LIMIT_CYCLES);
    network.exchange_labels();
    assert!(network.close_cycle().tracks.iter().all(Track::is_stale));
    assert_eq!(network.registry.get_progress().missing_count, 3);
}

#[test]
fn sources_that_have_yet_to_be_associated_are_no_samples_of_clutter() {
    let mut network = Network::new(4, 3);
    network.exchange_labels();
    let cycle = network.cycle + 1;
    for (index, radar) in network.radars.iter_mut().enumerate() {
        radar.labels.record_list(cycle, radar.number_by_target.values().copied());
        let mut combiner = Combiner::default();
        combiner.add_report(&mut create_labelled_report(NodeId(index as u16), radar, cycle));
        network.registry.add_report(&combiner.flush(cycle).unwrap());
    }
    assert_eq!(network.registry.build_picture(cycle).tracks.len(), 3);
    let statuses = network.registry.list_radar_statuses(cycle);
    assert_eq!(statuses.iter().map(|s| s.unconfirmed_share).collect::<Vec<_>>(), [0.0; 4]);
}

/// The saved picture has a new duplicate, whose two radars have had no request since a pause.
#[test]
fn a_new_leader_lists_each_source_of_a_new_duplicate_once() {
    let mut network = Network::new(3, 0);
    network.radars[2].number_by_target.insert(0, 0);
    network.run_cycles(3);
    network.radars[..2].iter_mut().for_each(|radar| radar.is_cut_off = true);
    network.run_cycles(20);
    for radar in &mut network.radars[..2] {
        radar.number_by_target.insert(0, 0);
        (radar.is_cut_off, radar.loses_requests) = (false, true);
    }
    let mut saved = network.run_cycle();
    let sources = saved.tracks[0].sources.clone();
    let id = saved.next_track_id;
    saved.tracks.push(Track { id, sources: sources[..2].into(), ..saved.tracks[0].clone() });
    (saved.tracks[0].sources, saved.next_track_id) = (sources[2..].into(), TrackId(id.0 + 1));
    network.registry = Registry::new(Scope::Global, Some(&saved), STALE_LIMIT_CYCLES);
    network.radars.iter_mut().for_each(|radar| radar.loses_requests = false);
    let source_counts = network.run_cycles(4).tracks.into_iter().map(|track| track.sources.len());
    assert_eq!(source_counts.sum::<usize>(), 3);
}

/// Pictures of encodings 1 and 2, and those that a radar has pulled, have no root state.
#[test]
fn a_picture_without_root_state_starts_a_leader_that_keeps_every_id() {
    for has_rebooted in [false, true] {
        let mut network = Network::new(3, 20);
        let saved = Picture { root_state: RootState::default(), ..network.run_cycles(30) };
        network.registry = Registry::new(Scope::Global, Some(&saved), STALE_LIMIT_CYCLES);
        for radar in network.radars.iter_mut().filter(|_| has_rebooted) {
            let number_by_target = (0..20).map(|target| (target, 19 - target)).collect();
            *radar = Radar { boot: 1, number_by_target, ..Radar::default() };
        }
        let picture = network.run_cycles(4);
        assert_eq!(list_ids(&picture), list_ids(&saved));
        network.assert_consistent(&picture);
        assert!(picture.root_state.live_sources.values().map(|sources| sources.len()).eq([20; 3]));
    }
}

#[test]
fn no_picture_waits_for_the_first_list_of_a_boot() {
    let count_missing = |list_count: u64| {
        let mut network = Network::new(2, 10);
        network.radars[1].has_no_list = true;
        network.radars[1].loses_requests = true;
        network.run_cycles(3);
        (network.radars[1].has_no_list, network.radars[1].is_cut_off) = (false, true);
        (1..list_count).for_each(|_| _ = network.run_cycle());
        network.send_reports();
        (network.radars[1].is_cut_off, network.radars[1].loses_requests) = (false, false);
        network.exchange_labels_of(network.cycle - 1);
        network.registry.get_progress().missing_count
    };
    assert_eq!([1, 3].map(count_missing), [0, 1]);
}
