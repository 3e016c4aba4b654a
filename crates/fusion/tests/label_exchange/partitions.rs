//! What a partition root makes of the picture that it starts from, and of the radars that join it.

use trackmesh_fusion::{Registry, build_own_picture};
use trackmesh_types::*;

use crate::network::{Network, Radar, STALE_LIMIT_CYCLES, create_report, list_ids};

fn start_partition(network: &mut Network, base: Option<&Picture>) {
    let scope = Scope::Partial { root: NodeId(0), since: network.cycle };
    network.registry = Registry::new(scope, base, STALE_LIMIT_CYCLES);
}

#[test]
fn a_track_ends_with_its_last_source_inside_the_partition() {
    let mut network = Network::new(2, 3);
    let saved = network.run_cycles(3);
    start_partition(&mut network, Some(&saved));
    network.radars[1].is_cut_off = true;
    network.run_cycles(6);
    network.radars[0].number_by_target.remove(&2);
    let sources = network.run_cycles(2).tracks[2].sources.clone();
    assert!(sources.iter().map(|source| source.radar).eq([NodeId(0)]));
    assert_eq!(list_ids(&network.run_cycles(5)), list_ids(&saved)[..2]);
}

#[test]
fn an_upload_ends_the_inherited_source_whose_number_it_reuses() {
    let mut network = Network::new(1, 3);
    let saved = network.run_cycles(3);
    network.run_cycles(3);
    network.radars[0].number_by_target.remove(&2);
    network.run_cycles(15);
    start_partition(&mut network, None);
    network.run_cycles(3);
    network.radars[0].number_by_target.insert(40, 2);
    let expected_ids = list_ids(&network.run_cycles(4));
    start_partition(&mut network, Some(&saved));
    network.exchange_labels();
    let picture = network.run_cycles(3);
    assert_eq!(list_ids(&picture), expected_ids);
    network.assert_consistent(&picture);
}

#[test]
fn the_older_id_survives_when_its_radar_joins_a_partition() {
    let mut network = Network::new(2, 3);
    network.radars[0].is_cut_off = true;
    let expected_ids = list_ids(&network.run_cycles(3));
    start_partition(&mut network, None);
    (network.radars[0].is_cut_off, network.radars[1].is_cut_off) = (false, true);
    assert!(network.run_cycles(5).tracks.iter().all(|track| track.id.is_partial()));
    network.radars[1].is_cut_off = false;
    network.exchange_labels();
    // The reports arrive after the picture, so the duplicates are found before they are published.
    network.cycle = network.cycle + 1;
    network.registry.build_picture(network.cycle);
    network.cycle = network.cycle - 1;
    network.send_reports();
    network.registry.reassociate(network.cycle);
    assert_eq!(list_ids(&network.run_cycles(4)), expected_ids);
}

#[test]
fn a_new_partition_root_lists_a_source_that_has_long_been_coasting() {
    let mut network = Network::new(1, 3);
    let expected_ids = list_ids(&network.run_cycles(12));
    network.radars[0].coasting_cycles = 8;
    network.run_cycle();
    start_partition(&mut network, None);
    network.exchange_labels();
    let picture = network.run_cycle();
    assert_eq!(list_ids(&picture), expected_ids);
    assert!(picture.tracks.iter().all(|track| track.age_cycles == 8));
}

#[test]
fn a_radar_rejoins_without_the_ends_of_tracks_that_only_its_partition_knew() {
    let mut network = Network::new(1, 20);
    let saved = network.run_cycles(3);
    start_partition(&mut network, Some(&saved));
    network.run_cycles(3);
    for step in 1..=100 {
        network.radars[0].number_by_target.values_mut().take(10).for_each(|number| *number += 20);
        network.run_cycles(if step < 100 { 1 } else { 15 });
    }
    let request = network.radars[0].labels.create_request(network.cycle, 0, None, Scope::Global);
    let mut numbers: Vec<_> = request.log_page.ends.iter().map(|end| end.number).collect();
    numbers.sort_unstable();
    assert_eq!(numbers, Vec::from_iter(0..10));
    network.registry = Registry::new(Scope::Global, Some(&saved), 600);
    let picture = network.run_cycles(4);
    network.assert_consistent(&picture);
}

#[test]
fn a_second_partition_keeps_the_ids_that_replaced_those_of_the_first() {
    let mut network = Network::new(2, 3);
    let saved = network.run_cycles(3);
    start_partition(&mut network, Some(&saved));
    network.run_cycles(3);
    network.radars.iter_mut().for_each(|radar| _ = radar.number_by_target.insert(7, 70));
    let partial = network.run_cycles(6);
    assert!(partial.tracks[3].id.is_partial());
    network.registry = Registry::new(Scope::Global, Some(&saved), STALE_LIMIT_CYCLES);
    let expected_ids = list_ids(&network.run_cycles(15));
    start_partition(&mut network, Some(&partial));
    network.exchange_labels();
    for _ in 0..10 {
        let picture = network.run_cycle();
        assert_eq!(list_ids(&picture), expected_ids);
        network.assert_consistent(&picture);
    }
}

/// Radar 1 gets its IDs before radar 0, each as the root of a partition. Then the partitions meet.
fn assert_older_ids_survive(second_partition_age_cycles: u64) {
    let mut network = Network::new(2, 3);
    let [expected_ids, _] = [(1, 0), (0, second_partition_age_cycles)].map(|(root, age_cycles)| {
        let scope = Scope::Partial { root: NodeId(root), since: network.cycle - age_cycles };
        network.registry = Registry::new(scope, None, STALE_LIMIT_CYCLES);
        (network.radars[0].is_cut_off, network.radars[1].is_cut_off) = (root != 0, root != 1);
        list_ids(&network.run_cycles(10))
    });
    network.radars[1].is_cut_off = false;
    network.exchange_labels();
    assert_eq!(list_ids(&network.run_cycles(6)), expected_ids, "the newer IDs survived");
}

#[test]
fn the_ids_of_the_earlier_partition_survive_although_its_root_has_the_higher_node_id() {
    assert_older_ids_survive(0);
}

#[test]
fn the_older_id_survives_although_its_partition_began_later() {
    assert_older_ids_survive(20);
}

#[test]
fn a_label_that_a_partition_gave_to_another_source_of_the_radar_displaces_no_live_source() {
    let mut network = Network::new(1, 1);
    let id = network.run_cycles(3).tracks[0].id;
    network.radars[0].is_cut_off = true;
    network.radars[0].number_by_target.insert(5, 5);
    network.run_cycles(5);
    let scope = Scope::Partial { root: NodeId(0), since: network.cycle };
    let mut partition = Registry::new(scope, None, STALE_LIMIT_CYCLES);
    let labels = &mut network.radars[0].labels;
    let request = labels.create_request(network.cycle, 0, None, scope);
    let mut update = partition.handle_sync(NodeId(0), &request, network.cycle).unwrap();
    let partial_id = partition.build_picture(network.cycle).next_track_id;
    (update.changes, update.needs_all_labels) = (vec![(0, partial_id), (5, id)], false);
    labels.apply_update(&update);
    network.radars[0].is_cut_off = false;
    network.exchange_labels();
    let picture = network.run_cycles(3);
    network.assert_consistent(&picture);
    assert_eq!(picture.find_track(id).unwrap().sources[0].number, 0);
}

#[test]
fn the_last_state_of_an_ended_source_does_not_prevent_a_resumption() {
    let mut network = Network::new(2, 1);
    let saved = network.run_cycles(5);
    start_partition(&mut network, None);
    for radar in &mut network.radars {
        *radar = Radar { boot: 1, number_by_target: [(0, 7)].into(), ..Radar::default() };
    }
    assert!(network.run_cycles(8).tracks[0].id.is_partial());
    let (radar, cycle) = (&mut network.radars[0], network.cycle);
    let last_report = create_report(NodeId(0), radar, cycle);
    radar.number_by_target.clear();
    radar.labels.record_list(cycle + 1, std::iter::empty::<TrackNumber>());
    radar.labels.keep_last_states(build_own_picture(&last_report, 0, &radar.labels));
    network.run_cycles(4);
    network.registry = Registry::new(Scope::Global, Some(&saved), STALE_LIMIT_CYCLES);
    // A request to another partition root carries the last state, and reaches the global scope
    // before any report. The data of the partial label then has a gap of 4 cycles.
    let other_scope = Scope::Partial { root: NodeId(1), since: network.cycle };
    let request = network.radars[0].labels.create_request(network.cycle, 1, None, other_scope);
    assert_eq!(request.last_states.len(), 1);
    network.registry.handle_sync(NodeId(0), &request, saved.cycle);
    network.exchange_labels();
    let picture = network.run_cycles(4);
    assert_eq!(list_ids(&picture), list_ids(&saved));
    network.assert_consistent(&picture);
}

#[test]
fn an_old_picture_gives_no_id_to_an_unlabelled_source_with_a_reused_number() {
    for (radar_count, has_mismatch) in [(1, false), (2, false), (1, true)] {
        let mut network = Network::new(radar_count, 3);
        let saved = network.run_cycles(5);
        network.radars[0].number_by_target.remove(&2);
        network.run_cycles(20);
        network.radars[0].is_cut_off = true;
        network.radars[0].number_by_target.insert(40, 2);
        network.run_cycle();
        network.radars[0].is_cut_off = false;
        if has_mismatch {
            // Another partition root asks for all labels, so the next request has no cursor.
            let scope = Scope::Partial { root: NodeId(9), since: network.cycle };
            let labels = &mut network.radars[0].labels;
            let request = labels.create_request(network.cycle, 0, None, scope);
            let mut registry = Registry::new(scope, None, STALE_LIMIT_CYCLES);
            assert!(
                labels.apply_update(&registry.handle_sync(NodeId(0), &request, Cycle(0)).unwrap())
            );
        }
        start_partition(&mut network, Some(&saved));
        network.exchange_labels_of(saved.cycle);
        assert_eq!(network.radars[0].labels.get_label(2), None);
        let picture = network.run_cycles(4);
        network.assert_consistent(&picture);
        let (partial_ids, global_ids): (Vec<_>, Vec<_>) =
            list_ids(&picture).into_iter().partition(|id| id.is_partial());
        assert_eq!((partial_ids.len(), &global_ids[..]), (1, &list_ids(&saved)[..=radar_count]));
    }
}

#[test]
#[should_panic(expected = "left: (2, 0, None)")]
fn a_source_that_only_an_upload_has_bound_gives_its_track_an_altitude() {
    let mut network = Network::new(2, 1);
    network.radars.iter_mut().for_each(|radar| radar.has_air_targets = true);
    network.radars[1].number_by_target.clear();
    network.radars[1].altitude_m = Some(150.0);
    let saved = network.run_cycles(5);
    start_partition(&mut network, Some(&saved));
    network.run_cycles(3);
    network.radars[1].number_by_target.insert(0, 0);
    network.run_cycles(5);
    network.registry = Registry::new(Scope::Global, Some(&saved), STALE_LIMIT_CYCLES);
    network.exchange_labels();
    network.radars[1].is_cut_off = true;
    let track = &network.run_cycle().tracks[0];
    assert_eq!((track.sources.len(), track.age_cycles, track.altitude_m), (2, 0, Some(150)));
}

#[test]
fn a_recent_picture_gives_no_id_to_a_number_that_a_long_absent_radar_has_reused() {
    let mut network = Network::new(1, 3);
    let saved = network.run_cycles(5);
    network.radars[0].number_by_target.remove(&2);
    network.run_cycles(4);
    network.radars[0].number_by_target.insert(40, 2);
    let expected_ids = list_ids(&network.run_cycles(20));
    network.radars[0].is_cut_off = true;
    network.run_cycles(2);
    network.radars[0].is_cut_off = false;
    // The last picture of a partition that has not heard the radar since `saved`.
    let scope = Scope::Partial { root: NodeId(9), since: saved.cycle };
    let mut registry = Registry::new(scope, Some(&saved), STALE_LIMIT_CYCLES);
    let mut base = saved.clone();
    while base.cycle + 1 < network.cycle {
        base = registry.build_picture(base.cycle + 1);
    }
    assert_eq!(list_ids(&base), list_ids(&saved));
    start_partition(&mut network, Some(&base));
    network.exchange_labels();
    let picture = network.run_cycles(8);
    assert_eq!(list_ids(&picture), expected_ids);
    network.assert_consistent(&picture);
}

#[test]
fn a_radar_that_was_briefly_global_doubles_no_target_of_its_partition() {
    let mut network = Network::new(2, 1);
    start_partition(&mut network, None);
    let base = network.run_cycles(10);
    network.registry = Registry::new(Scope::Global, None, STALE_LIMIT_CYCLES);
    network.radars[1].is_cut_off = true;
    let global_ids = list_ids(&network.run_cycles(3));
    network.radars[1].is_cut_off = false;
    start_partition(&mut network, Some(&base));
    network.run_cycles(3);
    for _ in 0..12 {
        let picture = network.run_cycle();
        assert_eq!(list_ids(&picture), global_ids, "the target is duplicated");
        network.assert_consistent(&picture);
    }
}

#[test]
fn a_partition_root_with_the_picture_of_one_area_asks_for_all_labels_at_once() {
    let mut network = Network::new(1, 20);
    let saved = network.run_cycles(5);
    start_partition(
        &mut network,
        Some(&saved.filter_tracks(|track| track.id <= saved.tracks[4].id)),
    );
    // A reply has no digest while a binding is newer than the last picture.
    let pictures = [30, 31, 32].map(|target| {
        network.radars[0].number_by_target.insert(target, target);
        network.send_reports();
        let picture = network.registry.build_picture(network.cycle);
        network.exchange_labels_of(network.cycle - 1);
        picture
    });
    assert_eq!(list_ids(&pictures[2])[..20], list_ids(&saved));
    assert_eq!(pictures[2].radars[0].age_cycles, 0);
}

#[test]
fn a_new_partition_shows_no_radar_as_watching_while_it_lacks_one_of_its_tracks() {
    for (extra_count, expected_age_cycles) in [(0, 0), (1, 1)] {
        let mut network = Network::new(1, 50);
        let saved = network.run_cycles(5);
        let kept_ids = &list_ids(&saved)[extra_count..];
        let mut base = saved.filter_tracks(|track| kept_ids.contains(&track.id));
        base.radars.clear();
        start_partition(&mut network, Some(&base));
        network.radars[0].has_dead_head = true;
        network.exchange_labels_of(network.cycle - 1);
        let picture = network.registry.build_picture(network.cycle);
        assert_eq!(picture.tracks.len(), 50 - extra_count);
        assert_eq!(
            picture.radars[0].age_cycles, expected_age_cycles,
            "extra_count is {extra_count}"
        );
    }
}

#[test]
fn a_partition_from_a_newer_partial_picture_takes_the_global_ids_of_its_radars() {
    let mut network = Network::new(2, 3);
    let saved = network.run_cycles(3);
    start_partition(&mut network, Some(&saved));
    network.radars.iter_mut().for_each(|radar| _ = radar.number_by_target.insert(40, 40));
    let split_cycle = network.run_cycles(6).cycle;
    let run_alone = |network: &mut Network, index: usize, cycle_count| {
        network.cycle = split_cycle;
        for (other_index, radar) in network.radars.iter_mut().enumerate() {
            (radar.is_cut_off, radar.has_no_list) = (other_index != index, other_index != index);
        }
        network.run_cycles(cycle_count)
    };
    let partial = run_alone(&mut network, 1, 12);
    network.registry = Registry::new(Scope::Global, Some(&saved), STALE_LIMIT_CYCLES);
    let expected_ids = list_ids(&run_alone(&mut network, 0, 5));
    assert!(expected_ids.iter().all(|id| !id.is_partial()));
    network.radars[0].is_cut_off = true;
    network.run_cycles(7);
    network.radars.iter_mut().for_each(|it| (it.is_cut_off, it.has_no_list) = (false, false));
    start_partition(&mut network, Some(&partial));
    assert_eq!(list_ids(&network.run_cycles(8)), expected_ids);
}
