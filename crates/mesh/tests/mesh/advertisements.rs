//! Neighbours, and the spread and expiry of advertisements.

use trackmesh_mesh::{Advertisement, AdvertisementScope, Destination, Disc, Priority};
use trackmesh_types::NodeId;

use crate::network::{Conditions, MILLISECOND, Network, SECOND, to_geo_point};

pub fn advertise(network: &mut Network, index: usize, payload: &[u8], hop_limit: u8) {
    let scope = AdvertisementScope { hop_limit, discs: Vec::new() };
    network.call(index, |mesh, _| {
        mesh.set_advertisement(Some(Advertisement { payload: payload.to_vec(), scope }))
    });
}

/// Counts the running stations to which `origin` is reachable with `payload`.
fn count_informed(network: &Network, origin: u16, payload: &[u8]) -> usize {
    let meshes = network.stations.iter().filter_map(|station| station.mesh.as_ref());
    (meshes.flat_map(|mesh| mesh.get_advertisements()))
        .filter(|known| {
            known.origin == NodeId(origin) && known.payload == payload && known.is_reachable
        })
        .count()
}

fn start_grid(conditions: Conditions) -> Network {
    let mut network = Network::new_grid(conditions);
    network.run_for(2 * SECOND);
    advertise(&mut network, 37, &[1], 10);
    network.run_until(SECOND, |network| count_informed(network, 37, &[1]) == 62);
    network.run_for(2 * SECOND);
    network
}

#[test]
fn a_change_is_flooded_and_so_is_a_withdrawal() {
    let mut network = start_grid(Conditions::default());
    advertise(&mut network, 37, &[2; 900], 10);
    network.run_until(200 * MILLISECOND, |network| count_informed(network, 37, &[2; 900]) >= 60);
    network.run_until(600 * MILLISECOND, |network| count_informed(network, 37, &[2; 900]) == 62);
    network.call(37, |mesh, _| mesh.set_advertisement(None));
    network.run_until(200 * MILLISECOND, |network| count_informed(network, 37, &[2; 900]) <= 2);
}

#[test]
fn a_dead_advertiser_becomes_unreachable_and_its_restart_is_accepted() {
    let mut network = start_grid(Conditions::default());
    network.kill(37);
    let is_gone_at = |network: &Network, index| {
        network.get_mesh(index).get_advertisements().all(|known| !known.is_reachable)
    };
    network.run_until(2300 * MILLISECOND, |network| {
        [27, 36, 38, 47].into_iter().all(|index| is_gone_at(network, index))
    });
    // Each further hop gets the last beacon's news up to half a second later.
    network.run_until(3 * SECOND, |network| count_informed(network, 37, &[1]) == 0);
    network.start(37);
    advertise(&mut network, 37, &[3], 10);
    network.run_until(2 * SECOND, |network| count_informed(network, 37, &[3]) == 62);
}

#[test]
fn flapping_links_do_not_make_an_advertiser_unreachable() {
    let storm = Conditions {
        loss: 0.15,
        outage_share: 0.1,
        outage_duration: 3 * SECOND,
        ..Conditions::default()
    };
    let mut network = start_grid(storm);
    for _ in 0..600 {
        network.run_for(100 * MILLISECOND);
        assert_eq!(count_informed(&network, 37, &[1]), 62, "at {} µs", network.time);
    }
}

#[test]
fn the_scope_limits_who_learns_an_advertisement() {
    let mut network =
        Network::new_chain(Conditions { outage_share: 0.0, ..Conditions::default() }, 1, 12);
    network.run_for(2 * SECOND);
    let discs = vec![Disc { centre: to_geo_point([8.0 * 18.0, 0.0]), radius_m: 5_000.0 }];
    let advertisement =
        Advertisement { payload: vec![1], scope: AdvertisementScope { hop_limit: 2, discs } };
    network.call(4, |mesh, _| mesh.set_advertisement(Some(advertisement)));
    network.run_for(3 * SECOND);
    let informed: Vec<_> = (0..12)
        .filter(|&index| network.get_mesh(index).get_advertisements().count() == 1)
        .collect();
    assert_eq!(informed, [2, 3, 5, 6, 7, 8, 9]);
    network.send(8, Destination::Node(NodeId(4)), Priority::Tracks, vec![7]);
    network.run_until(200 * MILLISECOND, |network| !network.take_deliveries(4).is_empty());
}

#[test]
fn neighbours_report_quality_position_and_payload() {
    let conditions = Conditions { outage_share: 0.0, ..Conditions::default() };
    let mut network =
        Network::new(conditions, 1, &[[0.0, 0.0], [10.0, 0.0], [-22.5, 0.0], [30.0, 0.0]]);
    network.call(1, |mesh, _| mesh.set_beacon_payload(vec![5, 6]));
    network.run_for(30 * SECOND);
    let find =
        |id| network.get_mesh(0).get_neighbours().find(|neighbour| neighbour.id == NodeId(id));
    let near = find(1).expect("station 1 is in reach");
    assert!((0.65..0.95).contains(&near.quality), "{near:?}");
    assert_eq!(near.payload, [5, 6]);
    assert!(near.position.is_some_and(|position| {
        position.to_ecef().distance_m(to_geo_point([10.0, 0.0]).to_ecef()) < 2.0
    }));
    assert!(find(2).is_none_or(|far| far.quality < 0.4));
    assert_eq!(find(3), None);
}

#[test]
fn a_one_way_link_makes_no_neighbour() {
    let mut network = Network::new_chain(Conditions::default(), 1, 2);
    network.stations[1].group = 1;
    network.is_cut_one_way = true;
    network.run_for(5 * SECOND);
    assert_eq!(network.get_mesh(1).get_neighbours().count(), 0);
    assert!(network.get_mesh(1).get_sink().is_some_and(|sink| sink.is_local));
}
