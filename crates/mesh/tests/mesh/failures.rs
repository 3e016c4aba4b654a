//! Tracks for nodes that have just failed or returned.

use std::collections::BTreeSet;

use trackmesh_mesh::{Advertisement, AdvertisementScope, Destination, MeshEvent, Priority};
use trackmesh_types::NodeId;

use crate::network::{Conditions, MILLISECOND, Network, SECOND};

const HEAD: usize = 1;
const RADARS: std::ops::Range<usize> = 2..10;

fn start_network(replica_count: usize, positions_km: &[[f64; 2]]) -> Network {
    let conditions = Conditions { loss: 0.0, outage_share: 0.0, ..Conditions::default() };
    let mut network = Network::new(conditions, replica_count, positions_km);
    network.run_for(20 * SECOND);
    network
}

/// All stations hear each other, and `HEAD` advertises a route.
fn start_clique(station_count: usize) -> Network {
    let positions = Vec::from_iter((0..station_count).map(|index| [index as f64 / 10.0, 0.0]));
    let mut network = start_network(1, &positions);
    let scope = AdvertisementScope { hop_limit: 2, discs: Vec::new() };
    let advertisement = Advertisement { payload: vec![1], scope };
    network.call(HEAD, |mesh, _| mesh.set_advertisement(Some(advertisement)));
    network.run_for(3 * SECOND);
    network
}

/// Returns the radars whose tracks for `HEAD` some station has given up within 50 ms.
fn send_to_head(network: &mut Network) -> BTreeSet<usize> {
    for radar in RADARS {
        network.send(
            radar,
            Destination::Node(NodeId(HEAD as u16)),
            Priority::Tracks,
            vec![radar as u8; 200],
        );
    }
    network.run_for(50 * MILLISECOND);
    let events = network.stations.iter().flat_map(|station| &station.events);
    let get_radar = |(_, event): &(u64, MeshEvent)| match event {
        MeshEvent::Undeliverable { payload, .. } => Some(usize::from(payload[0])),
        MeshEvent::Delivered { .. } => None,
    };
    events.filter_map(get_radar).collect()
}

#[test]
fn tracks_take_detours_around_three_failed_links_of_a_head() {
    let mut network = start_clique(RADARS.end);
    network.broken_links.extend(RADARS.take(3).map(|radar| (HEAD, radar)));
    send_to_head(&mut network);
    network.run_for(200 * MILLISECOND);
    assert_eq!(network.take_deliveries(HEAD).len(), RADARS.len());
}

/// A chain between two gateways. Station 3 is 2 hops from gateway 0, and 6 hops from gateway 1.
fn start_chain() -> Network {
    start_network(2, &[0, 8, 1, 2, 3, 4, 5, 6, 7].map(|step| [f64::from(step) * 18.0, 0.0]))
}

/// Returns whether tracks of station 3 set out for gateway 0.
fn is_near_gateway_chosen(network: &mut Network) -> bool {
    let relayed_bytes = network.get_counter(2, "relayed_bytes");
    network.send(3, Destination::Sink, Priority::Tracks, vec![7; 500]);
    network.run_for(10 * MILLISECOND);
    network.get_counter(2, "relayed_bytes") >= relayed_bytes + 500
}

#[test]
fn a_gateway_that_has_missed_two_rounds_of_beacons_is_avoided() {
    let mut network = start_chain();
    assert!(is_near_gateway_chosen(&mut network));
    network.run_for(SECOND - 10 * MILLISECOND);
    network.kill(0);
    network.run_for(SECOND);
    assert!(!is_near_gateway_chosen(&mut network));
}

#[test]
fn a_gateway_that_has_just_resumed_gets_tracks_from_the_next_cycle_on() {
    let mut network = start_chain();
    network.pause(0);
    network.run_for(6 * SECOND);
    network.resume(0);
    let get_hop_count = |network: &Network| network.get_mesh(3).get_sink().unwrap().hop_count;
    network.run_until(2 * SECOND, |network| get_hop_count(network) == 2);
    assert!(!is_near_gateway_chosen(&mut network));
    network.run_for(SECOND);
    assert!(is_near_gateway_chosen(&mut network));
}

#[test]
fn a_pause_of_the_receiver_lengthens_no_timeout_of_the_sender() {
    let mut network = start_network(1, &[[0.0, 0.0], [10.0, 0.0]]);
    network.pause(0);
    network.send(1, Destination::Sink, Priority::Tracks, vec![7; 500]);
    network.run_for(1500 * MILLISECOND);
    network.resume(0);
    network.run_for(20 * MILLISECOND);
    let stall = network.get_mesh(1).get_usual_stall();
    assert!(stall.as_millis() < 10, "the usual stall is {stall:?}");
}
