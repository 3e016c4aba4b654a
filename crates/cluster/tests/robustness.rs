//! No advertisement, beacon or message makes a clusterer panic.

use std::time::Duration;

use proptest::{prelude::*, test_runner::RngSeed};
use trackmesh_types::{ClusteringPolicy, Cycle, GeoPoint, Instant, NetworkTotals, NodeId};

use trackmesh_cluster::{
    Advertisement, Clusterer, KnownAdvertisement, Neighbour, Network, RelayClient, ZoneRelay,
};

const POSITION: GeoPoint = GeoPoint { lat_deg: 63.0, lon_deg: 4.0 };
const PEER_COUNT: u16 = 6;

/// A byte index, and the value to write there.
type Mutation = (usize, u8);

/// One radio neighbourhood, in which every payload is mutated once the network has formed.
#[derive(Default)]
struct SharedChannel {
    id: u16,
    beacons: [Vec<u8>; PEER_COUNT as usize],
    advertisements: [Vec<u8>; PEER_COUNT as usize],
    messages: Vec<(NodeId, NodeId, Vec<u8>)>,
    relay: ZoneRelay,
    relay_requests: Vec<(NodeId, Vec<u8>)>,
    mutations: Vec<Mutation>,
}

impl SharedChannel {
    fn mutate(&mut self, mut bytes: Vec<u8>) -> Vec<u8> {
        if let Some((index, value)) = self.mutations.pop().filter(|_| !bytes.is_empty()) {
            let length = bytes.len();
            // A run of continuation bytes makes a very large integer.
            let run = if value >= 0xF0 { vec![0xFF; usize::from(value % 10)] } else { Vec::new() };
            bytes[index % length] = value;
            bytes.splice(index % length..index % length, run);
        }
        bytes
    }

    fn get_peers(&self) -> impl Iterator<Item = (NodeId, usize)> {
        (0..PEER_COUNT).filter(|&id| id != self.id).map(|id| (NodeId(id), usize::from(id)))
    }
}

impl Network for SharedChannel {
    fn get_neighbours(&self) -> Vec<Neighbour<'_>> {
        let (position, quality, age) = (Some(POSITION), 1.0, Duration::ZERO);
        let peers = self.get_peers();
        peers
            .map(|(id, i)| Neighbour {
                id,
                position,
                quality,
                age,
                broadcast_age: age,
                payload: &self.beacons[i],
            })
            .collect()
    }

    fn get_advertisements(&self) -> Vec<KnownAdvertisement<'_>> {
        let to_known = |(origin, index): (NodeId, usize)| KnownAdvertisement {
            origin,
            payload: &self.advertisements[index],
            hop_count: 1,
            // A weak route makes the node use the relay.
            cost: if self.id == PEER_COUNT - 1 { 9.0 } else { 1.0 },
            age: Default::default(),
            is_reachable: true,
        };
        self.get_peers().map(to_known).collect()
    }

    fn get_max_advertisement_bytes(&self) -> usize {
        700
    }

    fn get_sink_hop_count(&self) -> Option<u8> {
        None
    }

    fn set_beacon_payload(&mut self, payload: Vec<u8>) {
        self.beacons[usize::from(self.id)] = self.mutate(payload);
    }

    fn set_advertisement(&mut self, advertisement: Option<Advertisement>) {
        let payload = advertisement.map(|advertisement| advertisement.payload).unwrap_or_default();
        self.advertisements[usize::from(self.id)] = self.mutate(payload);
    }

    fn send(&mut self, destination: NodeId, payload: Vec<u8>) {
        let payload = self.mutate(payload);
        self.messages.push((NodeId(self.id), destination, payload));
    }

    fn send_to_sink(&mut self, payload: Vec<u8>) {
        let payload = self.mutate(payload);
        self.relay_requests.push((NodeId(self.id), payload));
    }
}

fn run_cycle(clusterers: &mut [Clusterer], channel: &mut SharedChannel, cycle_index: u64) {
    let cycle = Cycle(1_800_000_000 + cycle_index);
    let plane = trackmesh_types::LocalPlane::new(POSITION);
    let positions: Vec<_> = (0..40).map(|i| plane.unproject([f64::from(i) * 200.0, 0.0])).collect();
    let totals = NetworkTotals { radar_count: 60, track_count: 300, head_count: 4 };
    for time_ms in (0..1000).step_by(100) {
        let now = Instant(cycle_index * 1_000_000 + time_ms * 1000);
        for index in 0..clusterers.len() {
            channel.id = index as u16;
            if time_ms == 0 {
                let heads =
                    clusterers[index].assign_heads(now, channel, cycle, POSITION, &positions);
                assert_eq!(heads.len(), positions.len());
                for (head, &position) in heads.into_iter().zip(&positions) {
                    if let Some(head) = head.and_then(|id| clusterers.get_mut(usize::from(id.0))) {
                        head.record_load(cycle, &[position], &[[0.0; 2]]);
                    }
                }
            } else if time_ms == 600 {
                clusterers[index].handle_cycle(now, channel, cycle);
                clusterers[index].set_totals(totals);
            }
            clusterers[index].handle_timeout(now, channel);
            assert!(clusterers[index].next_deadline() > now);
            clusterers[index].get_head_statuses();
        }
        for (origin, destination, payload) in std::mem::take(&mut channel.messages) {
            if let Some(clusterer) = clusterers.get_mut(usize::from(destination.0)) {
                clusterer.handle_message(now, origin, &payload);
            }
        }
        let mut replies =
            if time_ms == 600 { channel.relay.publish_list(cycle) } else { Vec::new() };
        for (node, request) in std::mem::take(&mut channel.relay_requests) {
            let client = RelayClient { node, gateway: NodeId(0) };
            replies.extend(channel.relay.handle_request(now, cycle, client, &request));
        }
        for (client, reply) in replies {
            channel.id = client.node.0;
            let reply = channel.mutate(reply);
            clusterers[usize::from(client.node.0)].handle_relay_reply(now, channel, &reply);
        }
    }
}

fn get_policies() -> impl Strategy<Value = ClusteringPolicy> {
    use ClusteringPolicy::{Balanced, Heed, Leach, NuFtgLeastLoaded, NuFtgSplit};
    prop::sample::select(vec![
        Balanced,
        Balanced,
        Balanced,
        NuFtgSplit,
        NuFtgLeastLoaded,
        Heed,
        Leach,
    ])
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), cases: 600, ..Default::default() })]

    #[test]
    fn mutated_and_arbitrary_payloads_cause_no_panic(
        policy in get_policies(),
        mutations in prop::collection::vec(any::<Mutation>(), 0..300),
        arbitrary in prop::collection::vec(any::<u8>(), 0..80),
    ) {
        let ids = (0..PEER_COUNT).map(NodeId);
        let mut clusterers: Vec<_> = ids.map(|id| Clusterer::new(id, policy, id.0.into(), id.0 == 0)).collect();
        let mut channel = SharedChannel::default();
        for cycle_index in 0..18 {
            if cycle_index == 7 {
                channel.mutations.clone_from(&mutations);
            }
            if cycle_index == 15 {
                channel.relay_requests.push((NodeId(1), arbitrary.clone()));
                for format in 0..0x12 {
                    let message = [&[trackmesh_wire::CLUSTER_MESSAGE_TAG, format], &arbitrary[..]].concat();
                    channel.messages.extend((0..PEER_COUNT).map(|id| (NodeId(0), NodeId(id), message.clone())));
                }
            }
            run_cycle(&mut clusterers, &mut channel, cycle_index);
        }
    }
}
