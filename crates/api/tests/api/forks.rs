//! Two histories have different global pictures for one cycle, as after `root recover`.

use std::{io::Read, sync::Arc};

use reqwest::blocking::Response;
use trackmesh_client::{Client, ClientConfig};
use trackmesh_types::{EpochId, Picture};
use trackmesh_wire::{
    compute_picture_checksum, decode_picture, encode_picture,
    stream::{StreamFrame, StreamHeader},
};

use crate::support::*;

fn create_forked_picture(picture: &Picture) -> Arc<Picture> {
    let mut forked = picture.clone();
    forked.tracks.iter_mut().for_each(|track| track.position.lat_e5 += 100);
    forked.into()
}

/// Returns the first picture of `response`, whether it is a delta, and whether it is a reset.
fn read_first_picture(mut response: Response, base: &Picture) -> (Picture, bool, bool) {
    loop {
        let mut bytes = vec![0; 4];
        response.read_exact(&mut bytes).unwrap();
        let length = u32::from_le_bytes(bytes[..].try_into().unwrap());
        response.by_ref().take(length.into()).read_to_end(&mut bytes).unwrap();
        let (frame, _) = StreamFrame::decode(&bytes).unwrap().unwrap();
        if let StreamHeader::Picture { base: base_cycle, changes } = frame.header {
            let picture = decode_picture(frame.body, Some(base)).unwrap();
            return (picture, base_cycle.is_some(), changes.reset);
        }
    }
}

/// Returns a client of `nodes` that has received `picture` from the first of them.
fn connect_client(nodes: &[&TestNode], picture: &Arc<Picture>) -> Client {
    nodes.iter().for_each(|node| node.start_confirming_reads());
    let base_urls = nodes.iter().map(|node| node.build_url("")).collect();
    let client = Client::connect(ClientConfig { base_urls, ..Default::default() }).unwrap();
    assert!(publish_until_received(&client, || nodes[0].publish_picture(picture)).0 == *picture);
    client
}

/// Repeats `publish`, since only a live picture is streamed. Returns the picture and its `reset`.
fn publish_until_received(client: &Client, publish: impl Fn()) -> (Arc<Picture>, bool) {
    let update = (0..30).find_map(|_| {
        publish();
        client.receive_update(TIMEOUT / 30)
    });
    update.map(|update| (update.picture, update.changes.reset)).unwrap()
}

#[test]
fn a_client_that_fails_over_to_another_history_gets_its_picture_and_a_reset() {
    let pictures = generate_pictures(2, 50);
    for (first, is_fork) in
        [(pictures[0].clone(), false), (create_forked_picture(&pictures[0]), true)]
    {
        let [stopped, current] = [(); 2].map(|()| TestNode::start_root(&[]));
        let client = connect_client(&[&stopped, &current], &first);
        current.publish_picture(&pictures[0]);
        drop(stopped);
        let (picture, is_reset) =
            publish_until_received(&client, || current.publish_picture(&pictures[1]));
        assert!(picture == pictures[1], "is_fork: {is_fork}");
        assert_eq!(is_reset, is_fork);
    }
}

#[test]
fn a_client_gets_a_reset_from_another_history_whose_node_cannot_compare_the_base() {
    let pictures = generate_pictures(8, 50);
    let mut forked = (*pictures[0]).clone();
    (forked.tracks.last_mut().unwrap().id.0, forked.epoch) = (9999, EpochId(7));
    for (first, is_fork) in [(pictures[0].clone(), false), (forked.into(), true)] {
        for current in [TestNode::start_root(&pictures), TestNode::start_radar()] {
            let stopped = TestNode::start_root(&[]);
            let client = connect_client(&[&stopped, &current], &first);
            pictures.iter().for_each(|picture| drop(current.record_picture(picture)));
            drop(stopped);
            let update = publish_until_received(&client, || current.publish_picture(&pictures[7]));
            assert!(update == (pictures[7].clone(), is_fork), "is_fork: {is_fork}");
        }
    }
}

#[test]
fn an_open_stream_gets_no_log_entry_of_another_history_than_its_base() {
    let pictures = generate_pictures(2, 50);
    let node = TestNode::start_root(&[]);
    let client = connect_client(&[&node], &create_forked_picture(&pictures[0]));
    let mut publication = node.record_picture(&pictures[1]);
    publication.change_log.abandon_history(pictures[0].cycle);
    publication.change_log.record_picture(&pictures[1]);
    let encoding = encode_picture(&pictures[1], Some(&pictures[0]));
    let publish =
        || node.server.publish_picture(publication.clone(), Some(encoding.clone().into()));
    assert!(publish_until_received(&client, publish) == (pictures[1].clone(), true));
}

#[test]
fn a_delta_needs_the_checksum_of_its_base() {
    let pictures = generate_pictures(2, 50);
    let (node, forked) = (TestNode::start_root(&pictures), create_forked_picture(&pictures[0]));
    let response = node.build_request("/v1/pictures/100?format=binary").send().unwrap();
    let saved_checksum = response.headers()["picture-checksum"].to_str().unwrap();
    for path in ["/v1/stream?after=100", "/v1/pictures/101?format=binary"] {
        for (base, parameter, expects_delta) in [
            (&pictures[0], format!("&base_checksum={saved_checksum}"), true),
            (&forked, format!("&base_checksum={}", compute_picture_checksum(&forked)), false),
            (&forked, String::new(), false),
        ] {
            let request = node.build_request(&format!("{path}&base=100{parameter}"));
            node.publish_pictures(&pictures);
            let (picture, is_delta, _) = read_first_picture(request.send().unwrap(), base);
            assert!(picture == *pictures[1] && is_delta == expects_delta, "{path}{parameter}");
        }
    }
}
