//! Network time under wrong and stepping wall clocks.

use crate::network::{Conditions, EPOCH, MILLISECOND, Network, SECOND};

const HOUR: i64 = 3600 * SECOND as i64;

/// Returns the largest error of the network time among the stations that have a sink.
fn get_max_error(network: &Network) -> u64 {
    let has_sink = |&index: &usize| {
        network.stations[index].mesh.as_ref().is_some_and(|mesh| mesh.get_sink().is_some())
    };
    let get_error = |index| {
        network
            .get_mesh(index)
            .get_network_time(network.get_now(index))
            .0
            .abs_diff(EPOCH + network.time as i64)
    };
    (0..network.stations.len()).filter(has_sink).map(get_error).max().unwrap_or(0)
}

fn assert_error_below(network: &mut Network, duration: u64, limit: u64) {
    for _ in 0..duration / (20 * MILLISECOND) {
        network.run_for(20 * MILLISECOND);
        let error = get_max_error(network);
        assert!(error < limit, "an error of {error} µs at {} µs", network.time);
    }
    assert!(
        (0..network.stations.len())
            .all(|index| network.stations[index].mesh.is_none()
                || network.get_scope(index).is_some())
    );
}

#[test]
fn correct_wall_clocks_give_the_exact_time() {
    assert_error_below(&mut Network::new_grid(Conditions::default()), 10 * SECOND, 1);
}

#[test]
fn stepped_wall_clocks_do_not_move_the_network_time() {
    let mut network = Network::new_grid(Conditions::default());
    network.run_for(3 * SECOND);
    for (index, wall_error) in [(1, HOUR), (14, -2_500_000), (24, 40_000), (62, -HOUR)] {
        network.stations[index].wall_error = wall_error;
    }
    assert_error_below(&mut network, 10 * SECOND, 4 * MILLISECOND);
}

#[test]
fn nodes_that_boot_an_hour_off_have_no_sink_until_they_have_the_time() {
    for (backbone_loss, wall_error) in [(Some(0.0), HOUR), (Some(0.0), -HOUR), (None, HOUR)] {
        let mut network = Network::new_grid(Conditions { backbone_loss, ..Conditions::default() });
        for index in [1, 15, 62] {
            network.stations[index].wall_error = wall_error;
            network.start(index);
        }
        assert_error_below(&mut network, 5 * SECOND, 30 * MILLISECOND);
    }
}

#[test]
fn a_partition_root_that_boots_an_hour_off_follows_its_neighbours() {
    let mut network = Network::new_grid(Conditions::default());
    (0..3).for_each(|index| network.kill(index));
    network.stations[62].wall_error = HOUR;
    network.start(62);
    assert_error_below(&mut network, 6 * SECOND, 10 * MILLISECOND);
}

#[test]
fn a_single_replica_follows_a_step_of_its_wall_clock_once_it_has_lasted() {
    let mut network =
        Network::new_chain(Conditions { outage_share: 0.0, ..Conditions::default() }, 1, 3);
    network.run_for(2 * SECOND);
    network.stations[0].wall_error = HOUR;
    assert_error_below(&mut network, 4 * SECOND, 1);
    network.run_for(2 * SECOND);
    assert!(get_max_error(&network).abs_diff(HOUR as u64) < 10 * MILLISECOND);
    network.stations[0].wall_error = 0;
    network.run_for(6 * SECOND);
    for index in 0..network.stations.len() {
        let (mesh, now) = (network.get_mesh(index), network.get_now(index));
        assert_eq!(mesh.get_clock_error_ms(now), 0.0);
        assert_eq!(mesh.get_network_time(now).seconds_since(now.wall), 3600.0);
    }
}

#[test]
fn the_stored_cycle_offset_of_a_radar_does_not_spread() {
    let mut network = Network::new_grid(Conditions::default());
    network.stations[62].mesh.as_mut().unwrap().restore_cycle_offset(3600);
    network.run_for(3 * SECOND);
    assert_error_below(&mut network, 3 * SECOND, 1);
}
