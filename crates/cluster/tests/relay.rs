//! The relay at the sink: its lists, its subscriptions and its forwarding.

use trackmesh_cluster::{RelayClient, ZoneRelay};
use trackmesh_types::{Cycle, Instant, NodeId};
use trackmesh_wire::messages::zones::*;

/// Sends `request` from `node` at `time_s`, and returns each reply with its destination.
fn send_request(
    relay: &mut ZoneRelay,
    time_s: f64,
    node: u16,
    request: RelayRequest,
) -> Vec<(u16, RelayReply)> {
    let client = RelayClient { node: NodeId(node), gateway: NodeId(1) };
    let (now, cycle) = (Instant((time_s * 1e6) as u64), Cycle(time_s as u64));
    decode_replies(relay.handle_request(now, cycle, client, &encode_relay_request(request)))
}

fn decode_replies(replies: Vec<(RelayClient, Vec<u8>)>) -> Vec<(u16, RelayReply)> {
    replies.iter().map(|(to, bytes)| (to.node.0, decode_relay_reply(bytes).unwrap())).collect()
}

fn create_post(site_hash: u32, head_count: u32) -> RelayRequest {
    let entry = ZoneEntry { site_hash, head_count, ..ZoneEntry::default() };
    RelayRequest::Post(ZonePost { entry, advertisement: vec![9] })
}

/// Returns the coordinators in the list of `cycle`, which all receivers must get alike.
fn publish_list(relay: &mut ZoneRelay, cycle: u64) -> Option<Vec<u32>> {
    let replies = decode_replies(relay.publish_list(Cycle(cycle)));
    let (_, RelayReply::List(list)) = replies.first()? else { panic!("{replies:?}") };
    assert!(replies.iter().all(|(_, reply)| *reply == replies[0].1) && list.cycle == cycle);
    Some(list.entries.iter().map(|entry| entry.coordinator).collect())
}

#[test]
fn a_list_has_the_running_zones_once_all_could_post() {
    let relay = &mut ZoneRelay::default();
    for (node, site_hash) in [(5, 50), (6, 60), (7, 70), (8, 80)] {
        send_request(relay, 10.7, node, create_post(site_hash, 1));
    }
    assert_eq!(publish_list(relay, 11), None);
    assert_eq!(publish_list(relay, 12), Some(vec![5, 6, 7, 8]));
    // Node 9 succeeds node 5, node 4 has another side of the zone of node 6, and that of node 7 ends.
    for (node, site_hash, head_count) in [(9, 50, 1), (4, 60, 1), (6, 60, 1), (7, 70, 0)] {
        send_request(relay, 12.7, node, create_post(site_hash, head_count));
    }
    assert_eq!(publish_list(relay, 13), Some(vec![4, 6, 8, 9]));
    assert_eq!(publish_list(relay, 14), Some(vec![4, 6, 9]));
    assert_eq!(send_request(relay, 14.6, 3, RelayRequest::List(())).len(), 1);
    assert_eq!(send_request(relay, 15.1, 3, RelayRequest::List(())), []);
}

#[test]
fn a_subscriber_gets_the_posts_of_a_running_coordinator_until_it_stops_asking() {
    let relay = &mut ZoneRelay::default();
    let expected = RelayReply::Advertisement(RelayedPayload { node: 5, payload: vec![9] });
    send_request(relay, 10.7, 5, create_post(50, 1));
    assert_eq!(send_request(relay, 11.0, 2, RelayRequest::Subscribe(60)), []);
    assert_eq!(send_request(relay, 11.0, 3, RelayRequest::Subscribe(50)), [(3, expected.clone())]);
    assert_eq!(send_request(relay, 12.5, 4, RelayRequest::Subscribe(50)), []);
    relay.publish_list(Cycle(15));
    assert_eq!(send_request(relay, 15.7, 5, create_post(50, 1)), [(4, expected)]);
}

#[test]
fn a_message_is_forwarded_only_to_a_coordinator() {
    let relay = &mut ZoneRelay::default();
    let create_payload = |node| RelayedPayload { node, payload: vec![1, 2] };
    send_request(relay, 10.7, 5, create_post(50, 1));
    assert_eq!(send_request(relay, 11.5, 3, RelayRequest::Forward(create_payload(6))), []);
    assert_eq!(
        send_request(relay, 11.5, 3, RelayRequest::Forward(create_payload(5))),
        [(5, RelayReply::Forwarded(create_payload(3)))]
    );
}
