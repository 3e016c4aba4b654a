//! What an overloaded channel sheds after the spare sources, and the estimate of a backlog.

use trackmesh_fusion::{ErrorProfile, ReportingState, SinkLoad};
use trackmesh_types::*;

use crate::network::{Network, list_ids};

/// Six radars on a channel at level 100 hold the same 50 targets.
fn create_overloaded_network(has_air_targets: bool) -> Network {
    let (mut network, level) = (Network::new(6, 50), LoadLevel(100));
    let errors = ErrorProfile::default();
    network.reporting = Some(ReportingState {
        is_level_outdated: false,
        offered_airtime_ms: 0,
        level,
        errors,
        has_altitude: true,
        reported_count: 50,
        withheld_count: 0,
    });
    for radar in &mut network.radars {
        (radar.labels.level, radar.has_air_targets) = (level, has_air_targets);
    }
    network
}

/// Returns the ages of each track in two successive pictures, sorted, and the rows of both cycles.
fn run_two_cycles(network: &mut Network) -> (Vec<[u32; 2]>, usize) {
    let [first, second] = [0; 2].map(|_| (network.run_cycle(), network.reported_count));
    let to_ages =
        |(a, b): (&Track, &Track)| [a.age_cycles.min(b.age_cycles), a.age_cycles.max(b.age_cycles)];
    (first.0.tracks.iter().zip(&second.0.tracks).map(to_ages).collect(), first.1 + second.1)
}

#[test]
fn a_ship_has_one_source_in_every_second_cycle_and_its_true_age() {
    let mut network = create_overloaded_network(false);
    network.run_cycles(12);
    assert_eq!(run_two_cycles(&mut network), (vec![[0, 1]; 50], 50));
}

#[test]
fn an_aircraft_keeps_two_sources_in_every_cycle() {
    let mut network = create_overloaded_network(true);
    network.run_cycles(12);
    assert_eq!(run_two_cycles(&mut network), (vec![[0, 0]; 50], 200));
}

#[test]
fn an_urgent_ship_keeps_two_sources_in_every_cycle() {
    let mut network = create_overloaded_network(false);
    let ids = list_ids(&network.run_cycles(6));
    network.registry.set_urgent_tracks(ids[..5].to_vec());
    network.run_cycles(6);
    let expected_ages = [vec![[0, 0]; 5], vec![[0, 1]; 45]].concat();
    assert_eq!(run_two_cycles(&mut network), (expected_ages, 5 * 4 + 45));
}

#[test]
fn a_backlog_is_as_long_as_the_slowest_of_the_radios_around_a_radar_and_of_the_roots() {
    let mut network = Network::new(10, 2000);
    network.radars.iter_mut().for_each(|radar| radar.has_dead_head = true);
    let cycle = network.run_cycle().cycle;
    let estimate_load = |[radio_rate_bit_s, sink_rate_bit_s]: [f64; 2]| {
        network
            .registry
            .estimate_backlog(cycle, radio_rate_bit_s, sink_rate_bit_s)
            .get_load(NodeId(0))
    };
    let expected = [0, 4, 7].map(|backlog_cycles| SinkLoad {
        backlog_cycles,
        merge_cycles: 1,
        ..SinkLoad::default()
    });
    assert_eq!([[1e7, 1e7], [1e6, 5e6], [5e6, 5e5]].map(estimate_load), expected);
}
