//! Runs the clustering logic on the mesh.

use std::time::Duration;

use trackmesh_cluster::{self as cluster, Clusterer, Network, UndeliverableReport};
use trackmesh_mesh::{Advertisement, AdvertisementScope, Destination, Disc, Mesh, Priority};
use trackmesh_types::{
    BoundingBox, ClusteringPolicy, Cycle, Ecef, GeoPoint, HeadStatus, Instant, NetworkTotals,
    NodeId, Now, Scope,
};

use crate::message::Message;

/// A clustering message is superseded by that of the next cycle.
const MESSAGE_LIFETIME: Duration = Duration::from_millis(800);

/// A busier relay adds as much to the cost of a route as a fading link does.
const MAX_UNCONGESTED_SHARE: f32 = 0.3;

/// A [`Clusterer`], whose methods document the calling contract, on a [`Mesh`].
pub struct Clustering {
    clusterer: Clusterer,
    /// The local tracks of an average head, as of the last totals.
    mean_head_load: u32,
}

impl Clustering {
    pub fn new(id: NodeId, policy: ClusteringPolicy, seed: u64, is_replica: bool) -> Self {
        Self { clusterer: Clusterer::new(id, policy, seed, is_replica), mean_head_load: 0 }
    }

    pub fn handle_cycle(&mut self, now: Now, mesh: &mut Mesh, cycle: Cycle) {
        self.clusterer.handle_cycle(now.monotonic, &mut MeshNetwork { now, mesh }, cycle);
    }

    pub fn set_totals(&mut self, totals: NetworkTotals) {
        self.mean_head_load = totals.track_count.checked_div(totals.head_count).unwrap_or(0);
        self.clusterer.set_totals(totals);
    }

    pub fn get_mean_head_load(&self) -> u32 {
        self.mean_head_load
    }

    pub fn handle_timeout(&mut self, now: Now, mesh: &mut Mesh) {
        self.clusterer.handle_timeout(now.monotonic, &mut MeshNetwork { now, mesh });
    }

    pub fn handle_advertisements(&mut self, now: Now, mesh: &mut Mesh) {
        self.clusterer.handle_advertisements(now.monotonic, &mut MeshNetwork { now, mesh });
    }

    pub fn handle_message(&mut self, now: Now, origin: NodeId, message: &[u8]) {
        self.clusterer.handle_message(now.monotonic, origin, message);
    }

    pub fn handle_relay_reply(&mut self, now: Now, mesh: &mut Mesh, bytes: &[u8]) {
        self.clusterer.handle_relay_reply(now.monotonic, &mut MeshNetwork { now, mesh }, bytes);
    }

    pub fn next_deadline(&self) -> Instant {
        self.clusterer.next_deadline()
    }

    pub fn begin_cycle(&mut self, now: Now, mesh: &mut Mesh, cycle: Cycle) -> Option<Duration> {
        self.clusterer.begin_cycle(&MeshNetwork { now, mesh }, cycle)
    }

    pub fn was_recently_isolated(&self, now: Now, mesh: &mut Mesh) -> bool {
        self.clusterer.was_recently_isolated(&MeshNetwork { now, mesh })
    }

    pub fn assign_heads(
        &mut self,
        now: Now,
        mesh: &mut Mesh,
        cycle: Cycle,
        radar: GeoPoint,
        positions: &[Ecef],
    ) -> Vec<Option<NodeId>> {
        self.clusterer.set_start_delay(Duration::from_secs(mesh.count_discovery_cycles()));
        let network = &mut MeshNetwork { now, mesh };
        self.clusterer.assign_heads(now.monotonic, network, cycle, radar, positions)
    }

    pub fn record_load(&mut self, cycle: Cycle, positions: &[Ecef], velocities: &[[f32; 2]]) {
        self.clusterer.record_load(cycle, positions, velocities);
    }

    pub fn record_detour(&mut self, track_count: usize) {
        self.clusterer.record_detour(track_count);
    }

    pub fn reassign_heads(
        &mut self,
        now: Now,
        mesh: &mut Mesh,
        report: UndeliverableReport,
    ) -> Option<Vec<NodeId>> {
        self.clusterer.reassign_heads(now.monotonic, &MeshNetwork { now, mesh }, report)
    }

    pub fn needs_detour(&self, cycle: Cycle, head: NodeId) -> bool {
        self.clusterer.needs_detour(cycle, head)
    }

    pub fn has_returned(&self, now: Now, mesh: &mut Mesh, cycle: Cycle) -> bool {
        self.clusterer.has_returned(&MeshNetwork { now, mesh }, cycle)
    }

    pub fn was_recently_absent(&self, cycle: Cycle) -> bool {
        self.clusterer.was_recently_absent(cycle)
    }

    pub fn become_fallback_head(&mut self, cycle: Cycle) {
        self.clusterer.become_fallback_head(cycle);
    }

    pub fn is_head(&self, cycle: Cycle) -> bool {
        self.clusterer.is_head(cycle)
    }

    pub fn is_elected(&self, cycle: Cycle) -> bool {
        self.clusterer.is_elected(cycle)
    }

    pub fn get_head_statuses(&self) -> Vec<HeadStatus> {
        self.clusterer.get_head_statuses()
    }

    pub fn get_own_region(&self) -> Vec<BoundingBox> {
        self.clusterer.get_own_region()
    }
}

/// Returns the positions of the neighbouring radars that hold tracks.
pub fn list_radar_positions(now: Now, mesh: &mut Mesh) -> Vec<GeoPoint> {
    cluster::list_radar_positions(&MeshNetwork { now, mesh })
}

struct MeshNetwork<'a> {
    now: Now,
    mesh: &'a mut Mesh,
}

impl Network for MeshNetwork<'_> {
    fn get_neighbours(&self) -> Vec<cluster::Neighbour<'_>> {
        let neighbours = self.mesh.get_neighbours();
        neighbours
            .map(|neighbour| cluster::Neighbour {
                id: neighbour.id,
                position: neighbour.position,
                quality: neighbour.quality,
                age: neighbour.age,
                broadcast_age: neighbour.broadcast_age,
                payload: neighbour.payload,
            })
            .collect()
    }

    fn get_advertisements(&self) -> Vec<cluster::KnownAdvertisement<'_>> {
        let advertisements = self.mesh.get_advertisements();
        advertisements
            .map(|known| cluster::KnownAdvertisement {
                origin: known.origin,
                payload: known.payload,
                hop_count: known.hop_count,
                cost: known.cost,
                age: known.age,
                is_reachable: known.is_reachable,
            })
            .collect()
    }

    fn get_max_advertisement_bytes(&self) -> usize {
        self.mesh.max_advertisement_bytes()
    }

    fn get_sink_hop_count(&self) -> Option<u8> {
        self.mesh.get_sink().map(|sink| sink.hop_count)
    }

    fn get_partition_root(&self) -> Option<NodeId> {
        match self.mesh.get_sink()?.scope {
            Scope::Global => None,
            Scope::Partial { root, .. } => Some(root),
        }
    }

    fn is_jammed(&self) -> bool {
        self.mesh.is_jamming_sustained()
    }

    fn is_out_of_contact(&self) -> bool {
        self.mesh.is_out_of_contact()
    }

    fn has_two_way_link(&self) -> bool {
        self.mesh.has_two_way_link()
    }

    fn is_congested(&self) -> bool {
        self.mesh.get_channel_load().busy_share > MAX_UNCONGESTED_SHARE
    }

    fn set_beacon_payload(&mut self, payload: Vec<u8>) {
        self.mesh.set_beacon_payload(payload);
    }

    fn set_advertisement(&mut self, advertisement: Option<cluster::Advertisement>) {
        self.mesh.set_advertisement(advertisement.map(|advertisement| {
            let discs = advertisement.disc.iter();
            let discs = discs.map(|disc| Disc { centre: disc.centre, radius_m: disc.radius_m });
            Advertisement {
                payload: advertisement.payload,
                scope: AdvertisementScope {
                    hop_limit: advertisement.hop_limit,
                    discs: discs.collect(),
                },
            }
        }));
    }

    fn send(&mut self, destination: NodeId, payload: Vec<u8>) {
        let destination = Destination::Node(destination);
        self.mesh.send(self.now, destination, Priority::Control, MESSAGE_LIFETIME, payload);
    }

    fn send_to_sink(&mut self, payload: Vec<u8>) {
        let payload = Message::ZoneRelayRequest(payload).encode();
        self.mesh.send(self.now, Destination::Sink, Priority::Control, MESSAGE_LIFETIME, payload);
    }
}
