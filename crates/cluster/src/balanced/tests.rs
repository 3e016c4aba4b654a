use std::collections::BTreeMap;

use rand::SeedableRng;
use trackmesh_types::{ClusteringPolicy, GeoPoint, NetworkTotals};

use super::*;
use crate::{
    Clusterer, KnownAdvertisement, Neighbour, UndeliverableReport, beacon::Beacon,
    region::LoadTarget,
};

/// Has a good route to the coordinator of each advertisement, and no neighbour.
#[derive(Default)]
struct StaticNetwork {
    advertisements: Vec<(NodeId, Vec<u8>)>,
}

impl Network for StaticNetwork {
    fn get_neighbours(&self) -> Vec<Neighbour<'_>> {
        Vec::new()
    }

    fn get_advertisements(&self) -> Vec<KnownAdvertisement<'_>> {
        let advertisements = self.advertisements.iter();
        Vec::from_iter(advertisements.map(|(origin, payload)| KnownAdvertisement {
            origin: *origin,
            payload,
            hop_count: 1,
            cost: 1.0,
            age: Duration::ZERO,
            is_reachable: true,
        }))
    }

    fn get_max_advertisement_bytes(&self) -> usize {
        700
    }

    fn get_sink_hop_count(&self) -> Option<u8> {
        Some(1)
    }

    fn set_beacon_payload(&mut self, _: Vec<u8>) {}

    fn set_advertisement(&mut self, _: Option<Advertisement>) {}

    fn send(&mut self, _: NodeId, _: Vec<u8>) {}

    fn send_to_sink(&mut self, _: Vec<u8>) {}
}

fn create_local_state() -> LocalState {
    LocalState {
        id: NodeId(1),
        now: Instant(10_000_000),
        cycle: Cycle(100),
        start_time: Some(Instant(0)),
        position: Some(GeoPoint { lat_deg: 63.0, lon_deg: 4.0 }),
        sensor_range_m: 1000.0,
        beacon: Beacon { track_count: 10, is_established: true, ..Beacon::default() },
        peers: Vec::new(),
        target: LoadTarget::default(),
        has_surged: false,
        is_isolated: false,
        is_congested: false,
        partition_root: None,
        suspects: BTreeMap::new(),
        rng: SeedableRng::seed_from_u64(1),
    }
}

#[test]
fn a_zone_that_has_ended_as_too_light_is_not_founded_again() {
    let mut local = create_local_state();
    local
        .target
        .update(local.cycle, NetworkTotals { radar_count: 18, track_count: 720, head_count: 2 });
    // The totals still count the head of that zone.
    local.beacon.score = 167;
    assert!(!founding::needs_zone(&local, &View::default()));
}

#[test]
fn a_pending_takeover_leaves_no_expired_deadline() {
    let mut local = create_local_state();
    let mut policy = BalancedPolicy::default();
    let record = founding::found_zone(&local, &policy.view).unwrap();
    let record = ZoneRecord { coordinator: NodeId(2), ..record };
    policy.view.refresh(&local, &StaticNetwork::default(), &policy.relay, Some(&record));
    // This head is far enough from the site to found a zone, when its coordinator falls silent.
    local.position = Some(GeoPoint { lat_deg: 63.5, lon_deg: 4.0 });
    policy.synchronize(&local, &mut StaticNetwork::default());
    assert!(policy.get_deadline() > local.now);
    local.now = policy.get_deadline();
    policy.synchronize(&local, &mut StaticNetwork::default());
    assert_eq!(policy.published.map(|record| record.phase), Some(Phase::TakenOver));
}

#[test]
fn a_detached_zone_that_moves_its_site_as_another_comes_into_reach_keeps_its_radars() {
    let (mut local, mut view) = (create_local_state(), View::default());
    let founded = founding::found_zone(&local, &view).unwrap();
    let create_record = |id, lat_deg, is_detached| ZoneRecord {
        site: Site::new(GeoPoint { lat_deg, lon_deg: 4.0 }),
        coordinator: NodeId(id),
        phase: Phase::Measured,
        is_detached,
        start_cycle: Cycle(10),
        table: RangeTable::new(founded.table.grid, &[NodeId(id)], &[]),
        ..founded.clone()
    };
    for cycle_index in 0..12 {
        let records = match cycle_index {
            0 => vec![create_record(2, 63.1, true)],
            _ => vec![create_record(2, 63.0, true), create_record(3, 62.95, false)],
        };
        let encode = |r: ZoneRecord| (r.coordinator, HeadAdvertisement(Some(r)).encode());
        let advertisements = records.into_iter().map(encode).collect();
        let network = StaticNetwork { advertisements };
        view.refresh(&local, &network, &RelayState::default(), None);
        let owners = view.get_owning_zones(&local, local.cycle);
        let coordinators = Vec::from_iter(owners.iter().map(|zone| zone.record.coordinator));
        assert_eq!(coordinators, [NodeId(2)], "cycle_index={cycle_index}");
        (local.cycle, local.now) = (local.cycle + 1, local.now + Duration::from_secs(1));
    }
}

/// Head 2 owns the whole zone, and has not taken a message of `track_count` tracks. Heads 3 to 10
/// have routes. Returns those that get the tracks.
fn list_substitutes(track_count: u32) -> BTreeSet<NodeId> {
    let local = create_local_state();
    let founded = founding::found_zone(&local, &View::default()).unwrap();
    let (grid, heads) = (founded.table.grid, Vec::from_iter((2..=10).map(NodeId)));
    let record = ZoneRecord {
        coordinator: heads[8],
        phase: Phase::Measured,
        start_cycle: Cycle(10),
        effective_cycle: Cycle(10),
        table: RangeTable::new(grid, &heads, &[grid.get_key_count(); 8]),
        ..founded
    };
    let encode = |&head: &NodeId| {
        (head, HeadAdvertisement((head == record.coordinator).then(|| record.clone())).encode())
    };
    let mut network = StaticNetwork { advertisements: heads.iter().map(encode).collect() };
    let mut clusterer = Clusterer::new(local.id, ClusteringPolicy::Balanced, 1, false);
    clusterer.set_totals(NetworkTotals { radar_count: 600, track_count: 100_000, head_count: 50 });
    let radar = local.position.unwrap();
    let to_position = |index| GeoPoint { lat_deg: 63.0 + f64::from(index % 50) * 0.004, ..radar };
    let positions = Vec::from_iter((0..track_count).map(|index| to_position(index).to_ecef()));
    clusterer.assign_heads(local.now, &mut network, local.cycle, radar, &positions[..1]);
    let (cycle, head, positions) = (local.cycle, heads[0], &positions[..]);
    let report = UndeliverableReport { cycle, head, may_have_arrived: true, positions };
    BTreeSet::from_iter(clusterer.reassign_heads(local.now, &network, report).unwrap())
}

#[test]
fn only_a_large_redirected_message_is_divided_among_substitutes() {
    assert_eq!(list_substitutes(50).len(), 1);
    assert!(list_substitutes(500).len() >= 5);
}

#[test]
fn the_messages_of_protocol_1_keep_their_bytes() {
    use crate::{codec::Payload, region::LoadReport};

    fn encode_again<P: Payload>(bytes: &[u8]) -> Option<Vec<u8>> {
        P::decode(bytes).map(|payload| payload.encode())
    }
    let codecs = [
        encode_again::<Beacon>,
        encode_again::<LoadReport>,
        encode_again::<messages::HeadAdvertisement>,
        encode_again::<messages::ZoneMessage>,
    ];
    for bytes in trackmesh_wire::list_protocol_fixtures("cluster") {
        assert_eq!(codecs.iter().find_map(|codec| codec(&bytes)).as_ref(), Some(&bytes));
    }
}
