//! How long a radar avoids a head that has failed to take a report.

use std::time::Duration;

use trackmesh_cluster::{
    Advertisement, Clusterer, KnownAdvertisement, Neighbour, Network, UndeliverableReport,
};
use trackmesh_types::{ClusteringPolicy, Cycle, GeoPoint, Instant, NodeId};

const HEAD: NodeId = NodeId(2);
/// The advertisement of a head that coordinates no zone.
const HEAD_PAYLOAD: &[u8] = &[0x03, 0];

/// A mesh that still has a route to `HEAD`, whose last sign is `age` old.
struct SingleRoute {
    age: Duration,
}

impl Network for SingleRoute {
    fn get_neighbours(&self) -> Vec<Neighbour<'_>> {
        Vec::new()
    }

    fn get_advertisements(&self) -> Vec<KnownAdvertisement<'_>> {
        let (origin, payload, age) = (HEAD, HEAD_PAYLOAD, self.age);
        vec![KnownAdvertisement {
            origin,
            payload,
            hop_count: 2,
            cost: 4.0,
            age,
            is_reachable: true,
        }]
    }

    fn get_max_advertisement_bytes(&self) -> usize {
        1000
    }

    fn get_sink_hop_count(&self) -> Option<u8> {
        Some(3)
    }

    fn set_beacon_payload(&mut self, _: Vec<u8>) {}

    fn set_advertisement(&mut self, _: Option<Advertisement>) {}

    fn send(&mut self, _: NodeId, _: Vec<u8>) {}

    fn send_to_sink(&mut self, _: Vec<u8>) {}
}

#[test]
fn a_suspect_is_avoided_after_two_cycles_only_if_it_has_been_silent() {
    for (age_ms, expected) in [(300, false), (1300, true)] {
        let network = &mut SingleRoute { age: Duration::from_millis(age_ms) };
        let mut clusterer = Clusterer::new(NodeId(1), ClusteringPolicy::Balanced, 1, false);
        let report = UndeliverableReport {
            cycle: Cycle(10),
            head: HEAD,
            may_have_arrived: true,
            positions: &[],
        };
        clusterer.reassign_heads(Instant(10_100_000), network, report);
        clusterer.handle_cycle(Instant(11_520_000), network, Cycle(11));
        clusterer.assign_heads(Instant(12_000_000), network, Cycle(12), GeoPoint::default(), &[]);
        assert_eq!(clusterer.needs_detour(Cycle(12), HEAD), expected, "age of {age_ms} ms");
    }
}
