//! Which sink the nodes choose, and how soon.

use std::collections::BTreeSet;

use trackmesh_mesh::{Destination, Priority, SinkOffer};
use trackmesh_types::{NodeId, Scope};

use crate::network::{Conditions, MILLISECOND, Network, SECOND};

fn are_global(network: &Network, mut indices: impl Iterator<Item = usize>) -> bool {
    indices.all(|index| network.get_scope(index) == Some(Scope::Global))
}

/// Returns the partition root if all of `indices` name the same one.
fn find_common_root(network: &Network, indices: &[usize]) -> Option<NodeId> {
    let scopes: BTreeSet<_> = indices.iter().map(|&index| network.get_scope(index)).collect();
    match scopes.first() {
        Some(&Some(Scope::Partial { root, .. })) if scopes.len() == 1 => Some(root),
        _ => None,
    }
}

/// Cuts off the stations east of `min_x_km` and north of `min_y_km`, and returns their indices.
fn cut_corner(network: &mut Network, min_x_km: f64, min_y_km: f64) -> Vec<usize> {
    for station in &mut network.stations {
        station.group =
            u8::from(station.position_km[0] > min_x_km && station.position_km[1] > min_y_km);
    }
    (0..network.stations.len()).filter(|&index| network.stations[index].group == 1).collect()
}

#[test]
fn every_node_has_a_route_to_the_sink_within_a_second_of_a_cold_start() {
    for seed in 0..5 {
        let mut network = Network::new_grid(Conditions { seed, ..Conditions::default() });
        network.run_until(SECOND, |network| {
            (3..63).all(|index| {
                network.get_mesh(index).get_sink().is_some_and(|sink| sink.next_hop.is_some())
            })
        });
    }
}

#[test]
fn a_cut_off_side_elects_its_top_rank_and_returns_on_healing() {
    for seed in 0..12 {
        let mut network = Network::new_grid(Conditions { seed, ..Conditions::default() });
        network.is_cut_one_way = seed % 2 == 1;
        network.run_for(3 * SECOND + seed * 83 * MILLISECOND);
        let side = cut_corner(&mut network, 50.0, 25.0);
        let timeout = if network.is_cut_one_way { 2500 } else { 2200 } * MILLISECOND;
        network.run_until(timeout, |network| find_common_root(network, &side) == Some(NodeId(62)));
        let scope = network.get_scope(62);
        network.run_for(3 * SECOND);
        assert!(side.iter().all(|&index| network.get_scope(index) == scope));
        assert!(are_global(&network, (0..63).filter(|index| !side.contains(index))));

        network.send(side[0], Destination::Sink, Priority::Tracks, vec![7]);
        network.run_for(200 * MILLISECOND);
        assert_eq!(network.take_deliveries(62).len(), 1);

        cut_corner(&mut network, f64::MAX, 0.0);
        network.run_until(SECOND, |network| are_global(network, 0..63));
    }
}

#[test]
fn an_election_in_a_crowd_takes_few_unicast_hellos() {
    let positions =
        Vec::from_iter((0..40).map(|index| [index % 8 * 6, index / 8 * 6].map(f64::from)));
    let mut unicast_count = 0;
    for seed in 0..4 {
        let conditions = Conditions { seed, rate_bit_s: 2e6, ..Conditions::default() };
        let mut network = Network::new(conditions, 1, &positions);
        network.run_for(5 * SECOND);
        network.kill(0);
        network.recorded_frames = Some(Vec::new());
        let radars = Vec::from_iter(1..positions.len());
        network.run_until(3 * SECOND, |network| find_common_root(network, &radars).is_some());
        let frames = network.recorded_frames.iter().flatten();
        unicast_count += frames.filter(|(_, frame)| frame.receiver.is_some()).count();
    }
    assert!(unicast_count < 4 * positions.len(), "unicast_count is {unicast_count}");
}

#[test]
fn a_cut_off_replica_outranks_radars_although_its_offer_lapses_late() {
    for (seed, backbone_loss, timeout_ms) in
        [(0, Some(0.0), 2200), (1, Some(0.0), 2200), (2, None, 2800)]
    {
        let mut network =
            Network::new_grid(Conditions { seed, backbone_loss, ..Conditions::default() });
        network.run_for(3 * SECOND);
        let side = cut_corner(&mut network, 70.0, -1.0);
        network.run_for(SECOND);
        network.call(2, |mesh, _| mesh.set_sink_offer(SinkOffer::Candidate { rank: 0 }));
        let timeout = timeout_ms * MILLISECOND - SECOND;
        network.run_until(timeout, |network| find_common_root(network, &side) == Some(NodeId(2)));
    }
}

#[test]
fn a_partition_replaces_a_dead_root_and_keeps_the_successor() {
    let mut network = Network::new_grid(Conditions::default());
    (0..3).for_each(|index| network.kill(index));
    let radars: Vec<_> = (3..63).collect();
    network.run_until(3 * SECOND, |network| find_common_root(network, &radars) == Some(NodeId(62)));
    network.run_for(2 * SECOND);
    network.kill(62);
    network.run_until(2500 * MILLISECOND, |network| {
        find_common_root(network, &radars[..59]) == Some(NodeId(61))
    });
    network.run_for(2 * SECOND);
    network.start(62);
    network.run_for(4 * SECOND);
    assert_eq!(find_common_root(&network, &radars), Some(NodeId(61)));
}

#[test]
fn a_rank_that_rises_after_the_election_does_not_change_the_root() {
    let mut network = Network::new_grid(Conditions::default());
    (0..3).for_each(|index| network.kill(index));
    let radars: Vec<_> = (3..63).collect();
    network.run_until(3 * SECOND, |network| find_common_root(network, &radars) == Some(NodeId(62)));
    network.call(30, |mesh, _| mesh.set_sink_offer(SinkOffer::Candidate { rank: 1000 }));
    network.run_for(3 * SECOND);
    assert_eq!(find_common_root(&network, &radars), Some(NodeId(62)));
}

#[test]
fn a_new_partition_root_reaches_every_beaten_candidate() {
    for seed in 0..8 {
        let mut network = Network::new_grid(Conditions { seed, ..Conditions::default() });
        network.run_for(3 * SECOND);
        (0..3).for_each(|index| network.kill(index));
        let radars: Vec<_> = (3..62).collect();
        network.run_until(3 * SECOND, |network| {
            find_common_root(network, &radars) == Some(NodeId(62))
        });
        radars
            .iter()
            .for_each(|&index| network.send(index, Destination::Sink, Priority::Tracks, vec![7]));
        network.run_for(200 * MILLISECOND);
        for &index in &radars {
            network.send(
                62,
                Destination::Node(NodeId(index as u16)),
                Priority::Background,
                vec![8],
            );
        }
        network.run_for(SECOND);
        let missed: Vec<_> =
            radars.into_iter().filter(|&index| network.take_deliveries(index).is_empty()).collect();
        assert_eq!(missed, [], "seed {seed}");
    }
}

#[test]
fn two_groups_that_only_a_poor_link_joins_keep_a_root_each() {
    // The middle link loses about 70% of its frames.
    let positions = [[0.0, 0.0], [10.0, 0.0], [33.3, 0.0], [43.3, 0.0]];
    let mut network =
        Network::new(Conditions { outage_share: 0.0, ..Conditions::default() }, 0, &positions);
    network.run_for(20 * SECOND);
    let scopes = [0, 3].map(|index| network.get_scope(index));
    assert_ne!(scopes[0], scopes[1]);
    for _ in 0..300 {
        network.run_for(200 * MILLISECOND);
        assert_eq!([0, 3].map(|index| network.get_scope(index)), scopes);
    }
}

#[test]
fn replicas_that_only_the_backbone_joins_share_a_partition_root() {
    let mut network = Network::new(Conditions::default(), 2, &[[0.0, 0.0], [90.0, 0.0]]);
    for index in 0..2 {
        network.call(index, |mesh, _| mesh.set_sink_offer(SinkOffer::Candidate { rank: 0 }));
    }
    network.run_until(4 * SECOND, |network| find_common_root(network, &[0, 1]).is_some());
}

#[test]
fn a_single_node_is_its_own_sink() {
    let mut network = Network::new_chain(Conditions::default(), 0, 1);
    network.run_until(2 * SECOND, |network| {
        network.get_mesh(0).get_sink().is_some_and(|sink| sink.is_local)
    });
    network.send(0, Destination::Sink, Priority::Tracks, vec![7]);
    assert_eq!(network.take_deliveries(0), [(network.time, vec![7])]);
}

fn assert_global_throughout(network: &mut Network, duration: u64) {
    for _ in 0..duration / (50 * MILLISECOND) {
        network.run_for(50 * MILLISECOND);
        assert!(
            are_global(network, 0..network.stations.len()),
            "a node left at {} µs",
            network.time
        );
    }
}

#[test]
fn flapping_links_do_not_make_a_node_leave_the_global_sink() {
    let storm = Conditions {
        loss: 0.15,
        outage_share: 0.1,
        outage_duration: 3 * SECOND,
        ..Conditions::default()
    };
    let mut network = Network::new_grid(storm);
    network.run_for(2 * SECOND);
    assert_global_throughout(&mut network, 60 * SECOND);
}

#[test]
fn a_long_lossy_chain_stays_with_the_global_sink() {
    let conditions = Conditions { loss: 0.25, outage_share: 0.0, ..Conditions::default() };
    let mut network = Network::new_chain(conditions, 1, 20);
    network.run_for(5 * SECOND);
    assert_global_throughout(&mut network, 120 * SECOND);
}

#[test]
fn a_short_lapse_of_all_offers_changes_no_scope_and_loses_no_message() {
    let mut network = Network::new_grid(Conditions::default());
    network.run_for(3 * SECOND);
    (0..3).for_each(|index| {
        network.call(index, |mesh, _| mesh.set_sink_offer(SinkOffer::Candidate { rank: 0 }))
    });
    network.send(60, Destination::Sink, Priority::Tracks, vec![7]);
    assert_global_throughout(&mut network, 700 * MILLISECOND);
    (0..3).for_each(|index| network.call(index, |mesh, _| mesh.set_sink_offer(SinkOffer::Global)));
    assert_global_throughout(&mut network, 3 * SECOND);
    assert!((0..3).any(|index| !network.take_deliveries(index).is_empty()));
}

#[test]
fn a_paused_node_resumes_without_becoming_a_partition_root() {
    let mut network = Network::new_grid(Conditions::default());
    network.run_for(3 * SECOND);
    network.pause(40);
    network.run_for(6 * SECOND);
    network.resume(40);
    network.run_until(200 * MILLISECOND, |network| {
        assert!(!matches!(network.get_scope(40), Some(Scope::Partial { .. })));
        are_global(network, 0..63)
    });
}

#[test]
fn a_crowd_on_slow_radios_forms_and_leaves_airtime_for_tracks() {
    let crowd = (0..100).map(|index| [f64::from(index % 10), f64::from(index / 10)]);
    // The last station hears only a part of the crowd.
    let positions: Vec<_> = crowd.chain([[28.5, 4.5]]).collect();
    let mut network =
        Network::new(Conditions { rate_bit_s: 2e6, ..Conditions::default() }, 1, &positions);
    network.run_until(3 * SECOND, |network| are_global(network, 0..101));
    network.run_for(5 * SECOND);
    let previous_airtime = network.stations[50].airtime;
    assert_global_throughout(&mut network, 5 * SECOND);
    assert!(network.stations[50].airtime - previous_airtime < 2 * SECOND);
}

#[test]
fn a_jammed_partition_root_is_replaced() {
    let positions: Vec<_> = (0..9).map(|index| [f64::from(index), 0.0]).collect();
    let indices: Vec<_> = (0..9).collect();
    for seed in 0..5 {
        let mut network = Network::new(Conditions { seed, ..Conditions::default() }, 0, &positions);
        network.call(0, |mesh, _| mesh.set_sink_offer(SinkOffer::Candidate { rank: 1000 }));
        network.run_for(10 * SECOND);
        assert_eq!(find_common_root(&network, &indices), Some(NodeId(0)));
        network.stations[0].is_jammed = true;
        let scope = network.get_scope(0);
        network.run_until(7 * SECOND, |network| {
            let own_scope = network.get_mesh(0).get_candidacy_scope();
            assert!(own_scope.is_none() || own_scope == scope, "{own_scope:?} follows {scope:?}");
            find_common_root(network, &indices[1..]).is_some_and(|root| root != NodeId(0))
        });
    }
}
