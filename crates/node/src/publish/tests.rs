use std::sync::Arc;

use trackmesh_mesh::Destination;
use trackmesh_types::*;
use trackmesh_wire::{
    encode_picture, generate_sample_annotations, generate_sample_picture,
    messages::pictures::{PictureBody, PictureMessage, compute_scope_id},
};

use super::{
    Pictures,
    test_network::{FIRST_CYCLE, Network},
};
use crate::{Input, message::Message};

const LINE: &[[usize; 2]] = &[[0, 1], [1, 2], [2, 3]];

/// The tracks lie on a grid of 1° by 2°, which has about 40 tiles.
fn generate_pictures(count: usize) -> Vec<Picture> {
    let mut pictures = Vec::<Picture>::new();
    for cycle in (0..count as u64).map(|index| FIRST_CYCLE + index) {
        let mut picture = generate_sample_picture(pictures.last(), cycle, 1000, 1);
        for track in &mut picture.tracks {
            // They move east by a tenth of a tile in each cycle.
            let (id, index) = (track.id.0 as i32, cycle.cycles_since(FIRST_CYCLE) as i32);
            let lon_e5 = 400_000 + (id / 10 * 2000 + index * 3000) % 200_000;
            track.position = FixedPoint { lat_e5: 6_300_000 + id % 10 * 10_000, lon_e5 };
        }
        let annotations = pictures.last().map(|last| last.annotations.clone()).unwrap_or_default();
        picture.annotations = generate_sample_annotations(&annotations, cycle);
        picture.radars.iter_mut().for_each(|radar| radar.age_cycles = 0);
        picture.roster.retired.clear();
        picture.control_state.changed_zone_bits = 1;
        pictures.push(picture);
    }
    pictures
}

fn parse_area(text: &str) -> Area {
    Some(text.parse().unwrap())
}

/// Returns the indexes in `pictures` of what `station` has published for `area`, and compares each.
fn list_published_indexes(
    network: &Network,
    station: usize,
    area: Area,
    pictures: &[Picture],
) -> Vec<usize> {
    let crop = |it: &Picture| area.map_or_else(|| it.filter_tracks(|_| true), |a| it.crop_to(&a));
    let check_publication = |Publication { picture, .. }: &Publication| {
        let index = picture.cycle.cycles_since(FIRST_CYCLE) as usize;
        assert!(crop(picture) == crop(&pictures[index]), "picture {index} of {area:?} differs");
        assert_eq!(picture.control_state, ControlState::default());
        index
    };
    let publications = network.stations[station].publications.iter();
    publications.filter(|it| covers_area(it.area, area)).map(check_publication).collect()
}

#[test]
fn each_area_equals_its_saved_cycle_behind_lossy_relays() {
    let (mut network, pictures) = (Network::new(LINE), generate_pictures(8));
    let areas = ["4.2,63.1,4.6,63.4", "5.3,63.5,5.9,63.8"].map(parse_area);
    network.loss_period = 7;
    network.stations[2].clients = vec![(None, None)];
    network.stations[3].clients = vec![(areas[0], None), (areas[1], None)];
    network.run_cycles(&pictures);
    for (station, area) in [(2, None), (3, areas[0]), (3, areas[1])] {
        let indexes = list_published_indexes(&network, station, area, &pictures);
        assert!(indexes.ends_with(&[2, 3, 4, 5, 6, 7]), "{area:?} has {indexes:?}");
    }
    let publications = &network.stations[3].publications;
    assert!(publications.iter().all(|it| it.picture.tracks.len() < 300));
}

#[test]
fn a_client_of_all_tiles_outranks_one_of_a_near_area_only_with_a_picture() {
    let (mut network, pictures) = (Network::new(&[[0, 1], [0, 2]]), generate_pictures(2));
    network.stations[1].clients = vec![(None, None)];
    network.stations[2].clients = vec![(parse_area("4.2,63.1,4.6,63.4"), None)];
    let list_ranks = |network: &mut Network| {
        let mut ranks = [0; 3];
        for (index, rank) in ranks.iter_mut().enumerate() {
            network.call_station(index, |it, context| {
                *rank = it.get_client_rank(context.now.monotonic)
            });
        }
        ranks
    };
    network.run_for(1_000_000);
    assert_eq!(list_ranks(&mut network), [0, 1, 1]);
    network.run_cycles(&pictures[1..]);
    assert_eq!(list_ranks(&mut network), [0, 4, 3]);
}

#[test]
fn a_subscription_to_annotations_serves_no_picture_and_ranks_below_a_client() {
    let (mut network, pictures) = (Network::new(&[[0, 1], [0, 2]]), generate_pictures(4));
    network.stations[2].clients = vec![(parse_area("4.2,63.1,4.6,63.4"), None)];
    for picture in pictures.chunks(1) {
        network.call_station(1, |it, context| it.subscribe_to_annotations(context.now.monotonic));
        network.run_cycles(picture);
    }
    let ranks = [1, 2].map(|index| {
        let mut rank = 0;
        network.call_station(index, |it, context| rank = it.get_client_rank(context.now.monotonic));
        rank
    });
    assert!(0 < ranks[0] && ranks[0] < ranks[1], "ranks: {ranks:?}");
    let station = &network.stations[1];
    assert!(station.publications.is_empty(), "a picture without clients was served");
    let saved = Some(Arc::new(pictures[0].clone()));
    let base = station.pictures.select_partition_base(saved, FIRST_CYCLE + 5).unwrap();
    assert!(!base.tracks.is_empty(), "the partition starts without tracks");
}

#[test]
fn a_relay_sends_each_tile_once_for_all_its_children() {
    let pictures = generate_pictures(5);
    let [one, four] = [1, 4].map(|child_count| {
        let mut network = Network::new(&[[0, 1], [1, 2], [1, 3], [1, 4], [1, 5]]);
        network.stations[2..][..child_count]
            .iter_mut()
            .for_each(|it| it.clients = vec![(None, None)]);
        network.run_cycles(&pictures);
        assert_eq!(network.get_last_publication(1 + child_count).picture.cycle, pictures[4].cycle);
        network.stations[1].sent_picture_bytes
    });
    assert!(four < one * 5 / 4, "{four} bytes for four children, and {one} for one");
}

#[test]
fn a_moved_box_costs_only_its_new_tiles_and_a_reader_without_tracks_none() {
    let (mut network, pictures) = (Network::new(&[[0, 1]]), generate_pictures(11));
    let [first, second] = ["4,63,5.5,64", "4.01,63,5.51,64"].map(parse_area);
    let mut run_cycle = |index: usize, areas: &[Area]| {
        network.stations[1].clients = areas.iter().map(|&area| (area, None)).collect();
        network.run_cycles(&pictures[index..=index]);
        std::mem::take(&mut network.stations[0].sent_picture_bytes)
    };
    let steady_bytes = (0..9).map(|index| run_cycle(index, &[first])).collect::<Vec<_>>()[8];
    let moved_bytes = run_cycle(9, &[second, Some(BoundingBox::EMPTY)]);
    assert!(moved_bytes < steady_bytes * 5 / 4, "{moved_bytes} bytes after {steady_bytes}");
    assert!(encode_picture(&pictures[9], None).len() > steady_bytes * 3 / 2);
    assert_eq!(list_published_indexes(&network, 1, second, &pictures).last(), Some(&9));
    let publications = network.stations[1].publications.iter();
    let empty = publications.rev().find(|it| it.area == Some(BoundingBox::EMPTY)).unwrap();
    assert!(
        empty.picture.tracks.is_empty() && empty.picture.annotations == pictures[9].annotations
    );
}

#[test]
fn a_radar_that_joins_gets_every_end_and_origin_since_after_also_outside_its_area() {
    let mut pictures = generate_pictures(20);
    let origin = Some(TrackOrigin::Replaces(TrackId(7)));
    [3, 18].into_iter().for_each(|index| pictures[index].tracks[index].origin = origin);
    let mut network = Network::new(LINE);
    network.run_cycles(&pictures[..18]);
    let after = pictures[1].cycle;
    network.stations[3].clients = vec![(Some(BoundingBox::EMPTY), Some(after))];
    network.run_cycles(&pictures[18..]);
    let (own, saved) = (network.get_last_publication(3), network.get_last_publication(0));
    let [changes, expected] =
        [own, saved].map(|it| it.change_log.collect_changes(after, &it.picture));
    assert!(changes == expected && !own.needs_pull(after) && own.needs_pull(after - 1));
    for index in [3, 18] {
        assert_eq!(changes.as_ref().unwrap().find_origin(pictures[index].tracks[index].id), origin);
    }
}

#[test]
fn a_cycle_before_the_partition_does_not_count_as_a_fetch_of_its_changes() {
    let scope = Scope::Partial { root: NodeId(9), since: Cycle(100) };
    let (mut fetcher, mut relay) =
        (super::changes::ChangeFetcher::default(), super::Relay::new(scope));
    let directory = trackmesh_wire::messages::pictures::Directory {
        cycle: Cycle(120),
        previous_cycle: Some(Cycle(119)),
        kept_cycles: vec![Cycle(120)],
        starts_with_keyframes: false,
        inherited_cycle: None,
        tiles: Default::default(),
        ambiguous_cycles: Default::default(),
    };
    relay.directories.insert(directory.cycle, directory.into());
    let mut view = super::view::View::new(None, true, Instant::NEVER);
    let fetch = view.start_fetch(Instant(0), (&relay, 1e7), &Default::default()).unwrap();
    for (after, expected_count) in [(90, 0), (106, 1)] {
        fetcher.after = Some(Cycle(after));
        fetcher.request_changes(Instant(0), &mut relay, &ChangeLog::default(), fetch, None);
        assert_eq!(relay.list_demands().len(), expected_count, "after {after}");
        let picture = Picture::create_empty(Cycle(120), scope);
        assert_eq!(fetcher.get_pulled_after(&ChangeLog::default(), &picture), picture.cycle);
    }
}

#[test]
fn a_first_picture_states_a_radar_that_was_silent_shortly_before() {
    let mut pictures = generate_pictures(14);
    pictures[6].radars[0].age_cycles = 5;
    let mut network = Network::new(&[[0, 1]]);
    network.run_cycles(&pictures[..12]);
    network.stations[1].clients = vec![(None, None)];
    network.run_cycles(&pictures[12..]);
    let ambiguous = network.stations[1].publications[0].change_log.ambiguous_cycles;
    assert_eq!(ambiguous.last_partial, Some(pictures[9].cycle));
}

#[test]
fn a_base_of_another_history_is_replaced_by_a_keyframe() {
    for is_fork in [false, true] {
        let (mut network, mut pictures) = (Network::new(&[[0, 1]]), generate_pictures(7));
        network.stations[1].clients = vec![(None, None)];
        network.run_cycles(&pictures[..3]);
        let tracks = pictures.iter_mut().flat_map(|picture| &mut picture.tracks);
        tracks.for_each(|track| track.position.lat_e5 += i32::from(is_fork));
        network.stations[0].pictures = Pictures::new(NodeId(1), Default::default());
        network.call_station(0, |replica, context| {
            replica.advance(context);
            replica.add_local_picture(context, Arc::new(pictures[2].clone()));
        });
        network.run_cycles(&pictures[3..]);
        let Publication { picture, change_log, .. } = network.get_last_publication(1);
        assert!(**picture == pictures[6].filter_tracks(|_| true), "is_fork: {is_fork}");
        assert_eq!(change_log.may_be_abandoned(Scope::Global, pictures[2].cycle), is_fork);
    }
}

#[test]
fn a_replica_that_fetches_another_history_resets_its_streams() {
    let (mut network, pictures) = (Network::new(&[[0, 1]]), generate_pictures(3));
    network.run_cycles(&pictures[..1]);
    let (mut saved, abandoned_id) = (pictures[0].clone(), TrackId(999_999));
    (saved.tracks.last_mut().unwrap().id, saved.epoch) = (abandoned_id, EpochId(7));
    network.call_station(1, |replica, context| replica.add_local_picture(context, saved.into()));
    network.stations[1].clients = vec![(None, Some(FIRST_CYCLE))];
    network.run_cycles(&pictures[1..]);
    let Publication { picture, change_log, .. } = network.get_last_publication(1);
    assert_eq!(picture.cycle, pictures[2].cycle);
    assert!(change_log.may_be_abandoned(Scope::Global, FIRST_CYCLE));
}

#[test]
fn only_a_replica_that_the_leader_has_confirmed_answers_a_read() {
    let (mut network, pictures) = (Network::new(LINE), generate_pictures(5));
    network.confirms_reads = false;
    network.stations[3].clients = vec![(None, None)];
    network.run_cycles(&pictures[..2]);
    network.call_station(3, |radar, context| {
        radar.begin_read(context, 5, None);
        let sequence = context.mesh.get_network_time(context.now).0 as u64;
        let scope_id = compute_scope_id(Scope::Partial { root: NodeId(2), since: FIRST_CYCLE });
        let body = PictureBody::Confirmation { sequence };
        let answer = PictureMessage { scope_id, cycle: FIRST_CYCLE, broadcast_number: None, body };
        radar.handle_message(context, NodeId(2), &answer.encode());
    });
    network.run_cycles(&pictures[2..4]);
    assert_eq!(network.stations[3].ready_reads, [0; 0]);
    network.confirms_reads = true;
    network.run_cycles(&pictures[4..]);
    assert_eq!(network.stations[3].ready_reads, [5]);
}

#[test]
fn a_child_changes_its_parent_within_the_cycle_in_which_their_link_fails() {
    let pictures = generate_pictures(5);
    let mut network = Network::new(&[[0, 1], [0, 2], [1, 3], [2, 3]]);
    network.stations[3].clients = vec![(None, None)];
    network.run_cycles(&pictures[..4]);
    let parent =
        [1, 2].into_iter().max_by_key(|&it| network.stations[it].sent_picture_bytes).unwrap();
    network.stations[parent].listeners.retain(|&index| index != 3);
    network.stations[3].listeners.retain(|&index| index != parent);
    network.run_cycles(&pictures[4..]);
    assert_eq!(list_published_indexes(&network, 3, None, &pictures).last(), Some(&4));
}

#[test]
fn a_client_that_follows_an_earlier_one_does_not_wait_for_pictures_that_are_gone() {
    let (mut network, pictures) = (Network::new(&[[0, 1], [1, 2]]), generate_pictures(32));
    network.stations[2].clients = vec![(Some(BoundingBox::EMPTY), None)];
    network.run_cycles(&pictures[..10]);
    network.stations[2].clients.clear();
    network.run_cycles(&pictures[10..30]);
    network.stations[1].clients = vec![(None, None)];
    network.run_cycles(&pictures[30..]);
    assert_eq!(list_published_indexes(&network, 1, None, &pictures).last(), Some(&31));
}

#[test]
fn a_partition_root_starts_from_the_newest_picture_of_any_area() {
    let (mut network, pictures) = (Network::new(&[[0, 1]]), generate_pictures(3));
    network.stations[1].clients = vec![(parse_area("4.2,63.1,4.6,63.4"), None)];
    network.run_cycles(&pictures);
    let saved = Some(Arc::new(pictures[0].clone()));
    let base = network.stations[1].pictures.select_partition_base(saved, FIRST_CYCLE + 4).unwrap();
    assert!(base.cycle == pictures[2].cycle && !base.tracks.is_empty());
}

#[test]
fn every_picture_passes_radios_that_drop_long_frames() {
    let (mut network, pictures) = (Network::new(LINE), generate_pictures(16));
    network.max_frame_bytes = 600;
    network.stations[3].clients = vec![(None, None)];
    network.run_cycles(&pictures[..2]);
    for picture in pictures[2..].chunks(1) {
        network.run_cycles(picture);
        assert_eq!(network.get_last_publication(3).picture.cycle, picture[0].cycle);
    }
    assert!(list_published_indexes(&network, 3, None, &pictures).ends_with(&[14, 15]));

    // Routed unicasts would also deliver the pictures, but once for each child.
    let mut unlimited = Network::new(LINE);
    unlimited.stations[3].clients = vec![(None, None)];
    unlimited.run_cycles(&pictures);
    for index in 0..3 {
        let [byte_count, expected_count] =
            [&network, &unlimited].map(|it| it.stations[index].broadcast_picture_bytes);
        assert!(
            byte_count >= expected_count * 3 / 4,
            "station {index} broadcast {byte_count} bytes, and {expected_count} without the limit"
        );
    }
}

#[test]
fn the_children_of_a_failed_gateway_move_to_another_one_within_a_cycle() {
    let links = [[0, 2], [0, 3], [2, 3], [2, 4], [3, 4], [4, 5], [5, 6], [6, 7], [7, 1]];
    let (mut network, pictures) = (Network::with_replicas(&links, 2), generate_pictures(6));
    network.stations[2..4].iter_mut().for_each(|it| it.clients = vec![(None, None)]);
    network.run_cycles(&pictures[..5]);
    network.stations[0].listeners.clear();
    network.run_cycles(&pictures[5..]);
    for station in [2, 3] {
        assert_eq!(list_published_indexes(&network, station, None, &pictures).last(), Some(&5));
    }
}

/// Returns a line whose last station has a client, after 4 global pictures and the election of a
/// partition root, and the pictures of that partition. No track moves.
fn create_partitioned_line() -> (Network, Vec<Picture>) {
    let (mut network, pictures) = (Network::new(LINE), generate_static_pictures());
    network.stations[3].clients = vec![(None, None)];
    network.run_cycles(&pictures[..4]);
    let scope = network.form_partition(0);
    (network, convert_to_partial(&pictures[7..], scope))
}

fn convert_to_partial(pictures: &[Picture], scope: Scope) -> Vec<Picture> {
    let mut pictures = pictures.to_vec();
    pictures.iter_mut().for_each(|picture| picture.scope = scope);
    pictures[0].previous_cycle = None;
    pictures
}

fn generate_static_pictures() -> Vec<Picture> {
    let mut pictures = generate_pictures(14);
    let tracks = pictures[0].tracks.clone();
    for picture in &mut pictures {
        let stop_track = |track: &Track| Track { velocity_dm_s: [0; 2], ..track.clone() };
        picture.tracks = tracks.iter().map(stop_track).collect();
        picture.annotations = Annotations::default();
    }
    pictures
}

#[test]
fn a_partition_needs_no_keyframes_if_the_cut_has_kept_the_last_picture_from_its_root_or_a_client() {
    for late_station in [1, 2] {
        let mut network = Network::new(&[[0, 1], [0, 2], [1, 2]]);
        let pictures = generate_static_pictures();
        network.stations[1..].iter_mut().for_each(|it| it.clients = vec![(None, None)]);
        network.run_cycles(&pictures[..3]);
        network
            .stations
            .iter_mut()
            .for_each(|it| it.listeners.retain(|&index| index != late_station));
        network.run_cycles(&pictures[3..4]);
        network.stations.iter_mut().for_each(|it| it.listeners.clear());
        // The late station asks for no repair once the global sink has expired.
        let scope = network.form_partition(1);
        (network.stations[1].listeners, network.stations[2].listeners) = (vec![2], vec![1]);
        network.run_for(2_000_000);
        let cycles = [1, 2].map(|index| network.get_last_publication(index).picture.cycle);
        assert_ne!(cycles[0], cycles[1]);
        network.stations[1].sent_picture_bytes = 0;
        let first = &convert_to_partial(&pictures[9..], scope)[0];
        network.call_station(1, |it, context| it.add_local_picture(context, first.clone().into()));
        network.run_for(900_000);
        assert_eq!(network.get_last_publication(2).picture.scope, scope);
        assert!(*network.get_last_publication(2).picture == first.filter_tracks(|_| true));
        let sent_bytes = network.stations[1].sent_picture_bytes;
        let keyframe_bytes = encode_picture(first, None).len();
        assert!(
            sent_bytes < keyframe_bytes / 2,
            "station {late_station}: {sent_bytes} of {keyframe_bytes} bytes"
        );
    }
}

#[test]
fn the_first_tiles_of_a_partition_are_deltas_against_the_last_global_picture() {
    let (mut network, pictures) = create_partitioned_line();
    network.stations[0].sent_picture_bytes = 0;
    network.run_cycles(&pictures[..2]);
    assert!(*network.get_last_publication(3).picture == pictures[1].filter_tracks(|_| true));
    let sent_bytes = network.stations[0].sent_picture_bytes;
    let keyframe_bytes = encode_picture(&pictures[0], None).len();
    assert!(
        sent_bytes < keyframe_bytes,
        "sent {sent_bytes} bytes, a keyframe has {keyframe_bytes}"
    );
}

#[test]
fn a_late_partial_picture_is_not_requested_as_a_unicast_below_an_intact_path() {
    let (mut network, mut pictures) = create_partitioned_line();
    network.run_cycles(&pictures[..3]);
    network.run_for(2_000_000);
    pictures[5].previous_cycle = Some(pictures[2].cycle);
    network.stations[2].sent_picture_bytes = 0;
    network.run_cycles(&pictures[5..6]);
    assert_eq!(network.get_last_publication(3).picture.cycle, pictures[5].cycle);
    let relayed_bytes = network.stations[2].sent_picture_bytes;
    assert!(relayed_bytes > 500, "relayed_bytes is {relayed_bytes}, so the client left the tree");
}

/// The radar serves pictures 0 to 2, and the epoch changes at `new_epoch_index`. Returns the
/// number of ends that the radar then has for a client that resumes after picture 10.
fn count_ends_after_resumption(new_epoch_index: usize) -> Option<usize> {
    let mut pictures = generate_pictures(28);
    pictures[new_epoch_index..].iter_mut().for_each(|picture| picture.epoch = EpochId(7));
    let (mut network, after) = (Network::new(&[[0, 1]]), pictures[10].cycle);
    network.stations[1].clients = vec![(None, None)];
    network.run_cycles(&pictures[..3]);
    network.stations[1].clients.clear();
    network.run_cycles(&pictures[3..25]);
    network.stations[1].publications.clear();
    network.stations[1].clients = vec![(None, Some(after))];
    network.run_cycles(&pictures[25..]);
    let mut publications = network.stations[1].publications.iter();
    let first = publications.find(|it| it.picture.cycle > after && !it.needs_pull(after)).unwrap();
    first.change_log.collect_changes(after, &first.picture).map(|changes| changes.ended.len())
}

#[test]
fn a_radar_that_last_served_the_previous_epoch_has_the_ends_since_a_cursor() {
    let expected = count_ends_after_resumption(0);
    assert!(expected.is_some());
    assert_eq!(count_ends_after_resumption(8), expected, "ends since a cursor of the new epoch");
}

/// The changes after cycle 100 arrive as one chunk per second for `duration_s`. Returns the cycle
/// after which the fetcher then has all changes up to cycle 120.
fn fetch_changes_slowly(duration_s: u32) -> Cycle {
    use trackmesh_wire::messages::pictures::{Chunk, Directory, ObjectVersion};
    let (mut fetcher, mut relay) =
        (super::changes::ChangeFetcher::default(), super::Relay::new(Scope::Global));
    let directory = Directory {
        cycle: Cycle(120),
        previous_cycle: Some(Cycle(119)),
        kept_cycles: vec![Cycle(120)],
        starts_with_keyframes: false,
        inherited_cycle: None,
        tiles: Default::default(),
        ambiguous_cycles: Default::default(),
    };
    relay.directories.insert(directory.cycle, directory.into());
    let mut view = super::view::View::new(None, true, Instant::NEVER);
    let fetch = view.start_fetch(Instant(0), (&relay, 1e7), &Default::default()).unwrap();
    let mut change_log = ChangeLog::default();
    fetcher.after = Some(Cycle(100));
    fetcher.request_changes(Instant(0), &mut relay, &change_log, fetch, None);
    let name = relay.list_demands()[0];
    let version = ObjectVersion::from_bytes(&vec![0; duration_s as usize]);
    for offset in 0..duration_s {
        let now = Instant(u64::from(offset + 1) * 1_000_000);
        relay.cache.insert_chunk(now, &Chunk { name, version, offset, bytes: vec![0] }, true, true);
        fetcher.receive_changes(now, &mut relay, &mut change_log);
    }
    fetcher.get_pulled_after(&change_log, &Picture::create_empty(Cycle(120), Scope::Global))
}

#[test]
fn a_transfer_of_changes_that_makes_progress_has_no_timeout() {
    assert_eq!(fetch_changes_slowly(2), Cycle(100));
    assert_eq!(fetch_changes_slowly(6), Cycle(100), "a transfer of 6 s was abandoned");
}

const BEACON: UnlocatedBeacon = UnlocatedBeacon { mmsi: 972_010_808, receiver: NodeId(9) };

/// Asserts that an acknowledged alarm with `cause` and `track` stays the only one after a cut of its receiver,
/// which has no client before. `send_signal` runs before each global cycle. Returns the last partial picture.
fn assert_acknowledgement_persists(
    cause: AlarmCause,
    track: TrackId,
    send_signal: impl Fn(&mut Network, Cycle),
) -> Arc<Picture> {
    let mut network = Network::new(&[[0, 1]]);
    network.start_radar(BEACON.receiver);
    for mut picture in generate_pictures(6) {
        picture.annotations = Annotations::default();
        let alarm = Alarm {
            id: picture.annotations.advance_revision(FIRST_CYCLE),
            cause,
            track,
            time: 1,
            sighting: Sighting::default(),
            overflow_count: 0,
            acknowledgement_time: Some(2),
        };
        picture.annotations.alarms.insert_record(alarm);
        send_signal(&mut network, picture.cycle);
        network.run_cycles(&[picture]);
    }
    network.is_radar_linked = false;
    network.run_for(5_000_000);
    network.send_radar_input(Input::Subscribe { area: None, after: None });
    network.run_for(2_000_000);
    let picture = network.radar_pictures.pop().unwrap();
    assert_ne!(picture.scope, Scope::Global);
    let times = Vec::from_iter(picture.annotations.alarms.iter().map(|it| it.acknowledgement_time));
    assert_eq!(times, [Some(2)], "the acknowledged alarm is open again");
    picture
}

#[test]
fn a_partition_whose_nodes_had_no_client_knows_the_acknowledgements() {
    let cause = AlarmCause::UnlocatedDistress { beacon: BEACON, is_ongoing: true };
    let picture = assert_acknowledgement_persists(cause, TrackId(0), |network, _| {
        network.send_radar_input(Input::UnlocatedDistress(BEACON.mmsi))
    });
    assert_eq!(picture.unlocated_beacons, [BEACON]);
}

#[test]
fn a_partition_whose_nodes_had_no_client_knows_the_acknowledgement_of_a_located_beacon() {
    let (id, track) = (TransponderId::Mmsi(BEACON.mmsi), TrackId(7));
    let fix = Fix {
        domain: Domain::Surface,
        position: FixedPoint { lat_e5: 6_300_000, lon_e5: 400_000 },
        velocity_dm_s: Some([0; 2]),
        altitude_m: None,
        interval_s: 60,
        is_inoperative: false,
        is_age_unknown: false,
        is_on_ground: false,
        is_altitude_geometric: false,
        distress: Some(Distress::Active),
    };
    let cause = AlarmCause::Distress { signal: DistressSignal::ManOverboard, is_ongoing: true };
    let picture = assert_acknowledgement_persists(cause, track, |network, cycle| {
        let reports = vec![SelfReport {
            id,
            time: cycle.start_time(),
            fix: Some(fix),
            description: Description::default(),
            declaration_age_s: None,
        }];
        network.send_radar_input(Input::SelfReports { input_id: 0, reports });
        // The stations run no root merge, which would send this label.
        let reply = TransponderReply { labels: vec![(id, Some(track))], ..Default::default() };
        let destination = Destination::Node(BEACON.receiver);
        network.call_station(0, |_, context| {
            context.send_message(destination, &Message::TransponderReply(reply))
        });
    });
    let identity = picture.find_track(track).and_then(|track| track.identity.as_ref());
    assert!(identity.is_some_and(|it| it.find_distress_signal().is_some()), "{picture:?}");
}
