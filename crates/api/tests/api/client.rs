use std::{sync::Arc, time::Duration};

use trackmesh_client::{Client, ClientConfig, NodeClient, Update};
use trackmesh_types::{Cycle, EpochId, Picture, Scope, TrackId, TrackOrigin};
use trackmesh_wire::encode_picture;

use crate::support::*;

fn build_config(nodes: &[&TestNode]) -> ClientConfig {
    let base_urls = nodes.iter().map(|node| node.build_url("")).collect();
    ClientConfig { base_urls, ..Default::default() }
}

/// Publishes the next of `pictures` on `nodes` until the client delivers one.
fn publish_until_update(
    client: &Client,
    nodes: &[&TestNode],
    pictures: &mut impl Iterator<Item = Arc<Picture>>,
) -> Update {
    let update = pictures.find_map(|picture| {
        nodes.iter().for_each(|node| node.publish_picture(&picture));
        client.receive_update(Duration::from_secs(1))
    });
    update.expect("the client delivers no picture")
}

#[test]
fn the_client_leaves_a_silent_or_dead_replica_and_misses_no_end() {
    let pictures = generate_pictures(40, 500);
    let mut nodes: Vec<_> = (0..3).map(|_| Some(TestNode::start_root(&pictures))).collect();
    nodes.iter().flatten().for_each(TestNode::start_confirming_reads);
    let list_nodes = |nodes: &'_ [Option<TestNode>]| -> Vec<String> {
        nodes.iter().flatten().map(|node| node.build_url("")).collect()
    };
    let config = ClientConfig { base_urls: list_nodes(&nodes), ..Default::default() };
    let (client, mut remaining) = (Client::connect(config).unwrap(), pictures.iter().cloned());
    let mut receive = |nodes: &[Option<TestNode>], skipped_count| {
        let nodes: Vec<_> = nodes.iter().flatten().collect();
        remaining.by_ref().take(skipped_count).for_each(drop);
        publish_until_update(&client, &nodes, &mut remaining)
    };
    let mut updates = vec![receive(&nodes, 0), receive(&nodes, 0)];
    let _silent_node = nodes[updates[1].endpoint_index].take();
    updates.push(receive(&nodes, 0));
    drop(nodes[updates[2].endpoint_index].take());
    updates.push(receive(&nodes, 3));
    let to_index = |update: &Update| (update.picture.cycle.0 - FIRST_CYCLE) as usize;
    for pair in updates.windows(2) {
        let (previous, index) = (to_index(&pair[0]), to_index(&pair[1]));
        let ended_ids: Vec<_> = pair[1].changes.ended.iter().map(|ended| ended.id).collect();
        assert!(index > previous && !pair[1].changes.reset);
        assert_eq!(pair[1].picture, pictures[index]);
        assert_eq!(ended_ids, list_ended_ids(&pictures[previous + 1..=index]));
    }
}

#[test]
fn each_change_of_scope_reaches_the_application_as_a_reset() {
    let pictures = generate_pictures(60, 50);
    let node = TestNode::start_root(&pictures);
    node.start_confirming_reads();
    let client = Client::connect(build_config(&[&node])).unwrap();
    let mut remaining = pictures.iter().cloned();
    for (is_global, expected_reset) in [(true, false), (false, true), (true, true)] {
        let convert = |picture: Arc<Picture>| match is_global {
            true => picture,
            false => convert_to_partial(&picture),
        };
        let mut phase = remaining.by_ref().map(convert);
        let update = std::iter::repeat_with(|| publish_until_update(&client, &[&node], &mut phase))
            .find(|update| (update.picture.scope == Scope::Global) == is_global);
        assert_eq!(update.unwrap().changes.reset, expected_reset);
    }
}

#[test]
fn the_reset_after_a_partition_has_the_replacements_of_skipped_pictures() {
    let (mut pictures, node) = (generate_pictures(60, 50), TestNode::start_radar());
    let client = Client::connect(build_config(&[&node])).unwrap();
    let mut partial_pictures = pictures[..50].iter().map(|picture| convert_to_partial(picture));
    publish_until_update(&client, &[&node], &mut partial_pictures);
    let (index, origin) = (50, TrackOrigin::Replaces(TrackId(77)));
    let last = pictures[index + 1].clone();
    let mut tracks = Arc::make_mut(&mut pictures[index]).tracks.iter_mut();
    let track = tracks.find(|track| last.find_track(track.id).is_some()).unwrap();
    track.origin = Some(origin);
    let id = track.id;
    node.record_picture(&pictures[index]);
    node.publish_picture(&last);
    let mut updates =
        std::iter::repeat_with(|| client.receive_update(Duration::from_secs(30)).unwrap());
    let changes = updates.find(|update| update.picture.scope == Scope::Global).unwrap().changes;
    assert_eq!((changes.reset, changes.find_origin(id)), (true, Some(origin)));
}

#[test]
fn deltas_of_an_area_decode_to_the_cropped_pictures() {
    let pictures = generate_pictures(30, 2000);
    let position = trackmesh_types::GeoPoint::from(pictures[0].tracks[0].position);
    let area = format!("-180,-90,{},90", position.lon_deg).parse().unwrap();
    let node = TestNode::start_root(&[]);
    node.start_confirming_reads();
    let client =
        Client::connect(ClientConfig { area: Some(area), ..build_config(&[&node]) }).unwrap();
    let mut remaining = pictures.iter().cloned();
    for _ in 0..5 {
        let picture = publish_until_update(&client, &[&node], &mut remaining).picture;
        assert_eq!(*picture, pictures[(picture.cycle.0 - FIRST_CYCLE) as usize].crop_to(&area));
    }
}

#[test]
fn the_encoding_of_the_log_is_used_only_where_it_fits() {
    let pictures = generate_pictures(30, 50);
    let node = TestNode::start_root(&[]);
    node.start_confirming_reads();
    let client = Client::connect(build_config(&[&node])).unwrap();
    for (index, picture) in pictures.iter().enumerate().skip(2) {
        // A fitting delta, a delta against another base, and one of another cycle.
        let (encoded_lag, base_lag) = [(0, 1), (0, 2), (1, 2)][index % 3];
        let encoding =
            encode_picture(&pictures[index - encoded_lag], Some(&pictures[index - base_lag]));
        node.server.publish_picture(node.record_picture(picture), Some(encoding.into()));
        assert_eq!(&client.receive_update(TIMEOUT).unwrap().picture, picture);
    }
}

#[test]
fn saved_cycles_read_back_exactly_from_the_first_replica_that_answers() {
    let pictures = generate_pictures(4, 50);
    let (dead, alive) = (TestNode::start_root(&[]), TestNode::start_root(&pictures));
    let mut client = NodeClient::new(&build_config(&[&dead, &alive]), TIMEOUT).unwrap();
    drop(dead);
    assert_eq!(client.fetch_saved_range().unwrap(), Some(Cycle(100)..=Cycle(103)));
    assert_eq!(client.fetch_picture(Cycle(102)).unwrap().as_ref(), Some(&pictures[2]));
    alive.publish_pictures(&pictures);
    std::thread::scope(|scope| {
        scope.spawn(|| alive.confirm_next_read());
        assert_eq!(client.fetch_picture(Cycle(104)).unwrap(), None);
    });
    let points = client.fetch_track(TrackId(1), Cycle(101)..=Cycle(102)).unwrap();
    let tracks: Vec<_> = points.iter().map(|picture| &picture.tracks[0]).collect();
    assert_eq!(tracks, [&pictures[1].tracks[0], &pictures[2].tracks[0]]);
}

#[test]
fn an_export_is_recorded_on_the_first_node_that_has_an_audit_log() {
    let (radar, root) = (TestNode::start_radar(), TestNode::start_root(&[]));
    let record_export = |nodes: &[&TestNode]| {
        NodeClient::new(&build_config(nodes), TIMEOUT).unwrap().record_export("csv")
    };
    record_export(&[&radar]).unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| record_export(&[&radar, &root]).unwrap());
        root.wait_for_request(|request| match request {
            trackmesh_api::NodeRequest::Edit(.., reply) => Some(reply),
            _ => None,
        })
        .send_result(Ok(Cycle(1)));
    });
}

#[test]
fn corrections_are_read_from_a_node_with_a_global_picture() {
    let pictures = generate_pictures(2, 5);
    let [cut_off, connected] = [(); 2].map(|()| TestNode::start_root(&pictures));
    cut_off.publish_picture(&convert_to_partial(&pictures[0]));
    connected.publish_picture(&pictures[1]);
    [&cut_off, &connected].into_iter().for_each(TestNode::start_confirming_reads);
    let fetch_cycle = |nodes: &[&TestNode]| {
        let mut client = NodeClient::new(&build_config(nodes), TIMEOUT).unwrap();
        client.fetch_corrections().ok().map(|(cycle, _)| cycle)
    };
    assert_eq!(fetch_cycle(&[&cut_off, &connected]), Some(pictures[1].cycle));
    assert_eq!(fetch_cycle(&[&cut_off]), None);
}

/// `export --id` and `--mmsi` write the `epoch` of these pictures.
#[test]
fn the_history_of_a_track_states_the_epoch_of_its_pictures() {
    let mut pictures = generate_pictures(3, 5);
    pictures.iter_mut().for_each(|picture| Arc::make_mut(picture).epoch = EpochId(7));
    let node = TestNode::start_root(&pictures);
    node.start_confirming_reads();
    let mut client = NodeClient::new(&build_config(&[&node]), TIMEOUT).unwrap();
    let (id, cycle) = (pictures[1].tracks[0].id, pictures[1].cycle);
    assert_eq!(client.fetch_picture(cycle).unwrap().unwrap().epoch, EpochId(7));
    let points = client.fetch_track(id, cycle..=cycle).unwrap();
    assert_eq!(points[0].epoch, EpochId(7), "epoch of a track's history");
}
