//! On a channel with collisions, the target and a backup hop take the packets that they overhear.

use trackmesh_mesh::{Destination, Priority};
use trackmesh_types::ChannelModel;

use crate::network::{Conditions, MILLISECOND, Network, SECOND};

/// The sink, two relays and the origin. The first relay has the shorter links.
const DIAMOND_KM: [[f64; 2]; 4] = [[0.0, 0.0], [14.0, 0.0], [14.0, 12.0], [28.0, 0.0]];
const ORIGIN: usize = 3;

fn start_network(positions_km: &[[f64; 2]]) -> Network {
    let channel = ChannelModel::Csma;
    let conditions = Conditions { loss: 0.0, outage_share: 0.0, channel, ..Conditions::default() };
    let mut network = Network::new(conditions, 1, positions_km);
    network.run_for(20 * SECOND);
    network
}

/// Sends tracks from `ORIGIN` to the sink, and returns the delay of their only delivery.
fn measure_delay(network: &mut Network) -> u64 {
    let start_time = network.time;
    network.send(ORIGIN, Destination::Sink, Priority::Tracks, vec![7; 500]);
    network.run_for(200 * MILLISECOND);
    let deliveries = network.take_deliveries(0);
    assert_eq!(deliveries.len(), 1);
    deliveries[0].0 - start_time
}

fn list_counters(network: &Network, name: &str) -> [u64; 3] {
    [1, 2, ORIGIN].map(|index| network.get_counter(index, name))
}

#[test]
fn a_backup_hop_relays_nothing_that_the_next_hop_has_taken() {
    let mut network = start_network(&DIAMOND_KM);
    assert!(measure_delay(&mut network) < 16 * MILLISECOND);
    assert_eq!(list_counters(&network, "relayed_bytes"), [500, 0, 0]);
    assert_eq!(list_counters(&network, "retransmissions"), [0; 3]);
}

#[test]
fn a_backup_hop_relays_a_lost_packet_without_a_retransmission() {
    let mut network = start_network(&DIAMOND_KM);
    network.broken_links.push((1, ORIGIN));
    assert!(measure_delay(&mut network) < 30 * MILLISECOND);
    assert_eq!(list_counters(&network, "relayed_bytes"), [0, 500, 0]);
    assert_eq!(list_counters(&network, "retransmissions"), [0; 3]);
}

#[test]
fn the_target_takes_a_packet_whose_relay_has_failed() {
    // The direct link loses a fifth of its frames, and costs more than two short ones.
    let mut network = start_network(&[[0.0, 0.0], [10.7, 0.0], [10.7, 23.0], [21.4, 0.0]]);
    measure_delay(&mut network);
    assert_eq!(network.get_counter(1, "relayed_bytes"), 500);
    network.broken_links.push((1, ORIGIN));
    assert!(measure_delay(&mut network) < 9 * MILLISECOND);
    assert_eq!(network.get_counter(ORIGIN, "retransmissions"), 0);
}

#[test]
fn no_packet_is_lost_on_lossy_links() {
    let conditions = Conditions { loss: 0.3, channel: ChannelModel::Csma, ..Conditions::default() };
    let mut network = Network::new_grid(conditions);
    network.run_for(15 * SECOND);
    let mut expected_payloads = Vec::new();
    for round in 0..40 {
        for origin in 3..63 {
            expected_payloads.push(vec![round, origin]);
            network.send(origin.into(), Destination::Sink, Priority::Tracks, vec![round, origin]);
        }
        network.run_for(SECOND);
    }
    network.run_for(SECOND);
    let deliveries = (0..3).flat_map(|index| network.take_deliveries(index));
    let payloads: Vec<_> = deliveries.map(|(_, payload)| payload).collect();
    expected_payloads.retain(|payload| !payloads.contains(payload));
    assert!(expected_payloads.is_empty(), "lost: {expected_payloads:?}");
}
