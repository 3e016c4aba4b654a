//! A radar with one neighbour, which is the only head of its zone.

use std::time::Duration;

use trackmesh_cluster::{Advertisement, Clusterer, KnownAdvertisement, Neighbour, Network};
use trackmesh_types::{ClusteringPolicy, Cycle, GeoPoint, Instant, NetworkTotals, NodeId};

const POSITIONS: [GeoPoint; 2] =
    [GeoPoint { lat_deg: 63.0, lon_deg: 4.0 }, GeoPoint { lat_deg: 63.05, lon_deg: 4.0 }];

/// What one of the two radars sends to the other.
#[derive(Clone, Default)]
struct Broadcast {
    beacon: Vec<u8>,
    advertisement: Option<Vec<u8>>,
}

#[derive(Default)]
struct Link {
    peer_index: usize,
    sent: Broadcast,
    received: Broadcast,
    is_jammed: bool,
}

impl Network for Link {
    fn get_neighbours(&self) -> Vec<Neighbour<'_>> {
        vec![Neighbour {
            id: NodeId(self.peer_index as u16),
            position: Some(POSITIONS[self.peer_index]),
            quality: 1.0,
            age: Duration::ZERO,
            broadcast_age: Duration::ZERO,
            payload: &self.received.beacon,
        }]
    }

    fn get_advertisements(&self) -> Vec<KnownAdvertisement<'_>> {
        Vec::from_iter(self.received.advertisement.iter().map(|payload| KnownAdvertisement {
            origin: NodeId(self.peer_index as u16),
            payload,
            hop_count: 1,
            cost: 1.0,
            age: Duration::ZERO,
            is_reachable: true,
        }))
    }

    fn get_max_advertisement_bytes(&self) -> usize {
        1000
    }

    fn get_sink_hop_count(&self) -> Option<u8> {
        Some(1)
    }

    fn is_jammed(&self) -> bool {
        self.is_jammed
    }

    fn set_beacon_payload(&mut self, payload: Vec<u8>) {
        self.sent.beacon = payload;
    }

    fn set_advertisement(&mut self, advertisement: Option<Advertisement>) {
        self.sent.advertisement = advertisement.map(|it| it.payload);
    }

    fn send(&mut self, _: NodeId, _: Vec<u8>) {}

    fn send_to_sink(&mut self, _: Vec<u8>) {}
}

/// Runs `cycle`, and returns the index of the radar that is its only head.
fn run_cycle(radars: &mut [(Clusterer, Link); 2], cycle: Cycle) -> Option<usize> {
    for offset_ms in (0..1000).step_by(10) {
        let now = Instant((cycle.0 * 1000 + offset_ms) * 1000);
        for index in 0..2 {
            radars[index].1.received = radars[1 - index].1.sent.clone();
            let (clusterer, link) = &mut radars[index];
            let tracks = [POSITIONS[index].to_ecef(); 50];
            if offset_ms == 0 {
                clusterer.assign_heads(now, link, cycle, POSITIONS[index], &tracks);
                clusterer.set_totals(NetworkTotals {
                    radar_count: 2,
                    track_count: 100,
                    head_count: 0,
                });
            } else if offset_ms == 500 {
                if clusterer.is_head(cycle) {
                    clusterer.record_load(cycle, &tracks, &[[0.0; 2]; 50]);
                }
                clusterer.handle_cycle(now, link, cycle);
            }
            clusterer.handle_timeout(now, link);
        }
    }
    let heads = Vec::from_iter((0..2).filter(|&index| radars[index].0.is_head(cycle)));
    (heads.len() == 1).then(|| heads[0])
}

#[test]
fn a_jammed_only_head_hands_its_zone_over_within_two_cycles() {
    let mut radars = [0, 1].map(|index: usize| {
        let clusterer = Clusterer::new(NodeId(index as u16), ClusteringPolicy::Balanced, 1, false);
        (clusterer, Link { peer_index: 1 - index, ..Link::default() })
    });
    let head = (1..=15).fold(None, |_, cycle| run_cycle(&mut radars, Cycle(cycle))).unwrap();
    radars[head].1.is_jammed = true;
    let heads = [16, 17, 18, 19].map(|cycle| run_cycle(&mut radars, Cycle(cycle)));
    assert_eq!(heads, [head, head, 1 - head, 1 - head].map(Some));
}
