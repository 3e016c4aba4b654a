//! Tracks on links that have just failed.

use trackmesh_mesh::{Destination, Priority};

use crate::network::{Conditions, MILLISECOND, Network, SECOND};

fn start_network(positions_km: &[[f64; 2]]) -> Network {
    let conditions = Conditions { loss: 0.0, outage_share: 0.0, ..Conditions::default() };
    let mut network = Network::new(conditions, 1, positions_km);
    network.run_for(20 * SECOND);
    network
}

/// Sends tracks from `origin` to the sink, and runs for 900 ms. Returns how long they took,
/// or `u64::MAX` if they did not arrive.
fn measure_delay(network: &mut Network, origin: usize) -> u64 {
    let start_time = network.time;
    network.send(origin, Destination::Sink, Priority::Tracks, vec![7; 500]);
    network.run_for(900 * MILLISECOND);
    let deliveries = network.take_deliveries(0);
    deliveries.first().map_or(u64::MAX, |(time, _)| time - start_time)
}

#[test]
fn an_outage_after_the_last_beacon_costs_the_next_tracks_no_timeout() {
    let mut network = start_network(&[[0.0, 0.0], [15.0, 3.0], [15.0, -3.0], [30.0, 0.0]]);
    measure_delay(&mut network, 3);
    let relay = if network.get_counter(1, "relayed_bytes") > 0 { 1 } else { 2 };
    network.broken_links.push((relay, 3));
    network.run_for(100 * MILLISECOND);
    assert!(measure_delay(&mut network, 3) < 16 * MILLISECOND);
    assert_eq!(network.get_counter(3, "retransmissions"), 0);
}

#[test]
fn tracks_leave_a_clique_whose_shortest_exit_has_failed() {
    // Station 1 joins the clique to the sink. The other way is through 3 to 5.
    let mut positions =
        vec![[0.0, 0.0], [19.0, 0.0], [30.0, 9.0], [24.0, 27.0], [6.0, 30.0], [-3.0, 15.0]];
    positions
        .extend((0..10).map(|index| [25.0 + f64::from(index % 5), 9.0 + f64::from(index / 5)]));
    let mut network = start_network(&positions);
    network.broken_links.push((0, 1));
    let measure_cycle = |_| {
        let delay = measure_delay(&mut network, 12);
        network.run_for(100 * MILLISECOND);
        delay
    };
    let delays: Vec<_> = (0..4).map(measure_cycle).collect();
    assert!(delays.iter().all(|&delay| delay < 100 * MILLISECOND), "{delays:?} µs");
}
