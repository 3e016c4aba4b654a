//! The read-only view of all parts of the mesh, and what is derived from several of them.

use trackmesh_types::{Interface, NodeId};
use trackmesh_wire::messages::frame::{Candidacy, MAX_PACKET_OVERHEAD_BYTES, RivalRecord};

use crate::{
    MAX_ADVERTISEMENT_BYTES, MAX_SCOPE_DISCS, SinkOffer,
    election::{sink_locator::SinkLocator, state::ElectionState},
    peer_key::PeerKey,
    routing::{next_hop::Router, routes::Peers, state::RoutingState},
    time::{
        MILLISECOND, Micros, NEVER, SECOND, encode_age,
        replica_contact::ReplicaContact,
        state::{BACKBONE_HELLO_INTERVAL, PROBE_INTERVAL, TimeState},
    },
    transport::{
        medium::{Medium, get_medium},
        state::TransportState,
    },
};

/// Another epoch counts as saving for this long after its last confirmation.
const RIVAL_TIMEOUT: Micros = 4 * SECOND;
/// The longest encoding of an advertisement record without its payload.
const MAX_ADVERTISEMENT_OVERHEAD_BYTES: usize = 32 + 9 * MAX_SCOPE_DISCS;

#[derive(Clone, Copy)]
pub struct MeshView<'a> {
    pub id: NodeId,
    pub now: Micros,
    pub peers: &'a Peers,
    pub radio: &'a Medium,
    pub backbone: &'a Option<Medium>,
    pub routing: &'a RoutingState,
    pub transport: &'a TransportState,
    pub time: &'a TimeState,
    pub election: &'a ElectionState,
}

impl<'a> MeshView<'a> {
    pub fn borrow_locator(self) -> SinkLocator<'a> {
        let Self { id, now, peers, .. } = self;
        let (sink, election) = (&self.election.sink, &self.election.candidacies);
        let (routes, replicas) = (&self.routing.routes, &self.time.replicas);
        let is_time_confirmed = self.time.clock.is_confirmed && !self.awaits_replica_clocks();
        SinkLocator { id, now, is_time_confirmed, sink, election, routes, peers, replicas }
    }

    pub fn borrow_router(self) -> Router<'a> {
        let Self { id, now, radio, peers, .. } = self;
        let (clock, routes) = (&self.time.clock, &self.routing.routes);
        let reverse_paths = &self.transport.reverse_paths;
        let (packet_capacity, locator) = (self.get_packet_capacity(), self.borrow_locator());
        let global_epoch = self.election.epochs.epoch.filter(|_| self.has_global_candidacy());
        Router {
            id,
            now,
            packet_capacity,
            global_epoch,
            reach_m: self.routing.reach_m,
            locator,
            clock,
            radio,
            peers,
            routes,
            reverse_paths,
        }
    }

    /// Returns the longest payload that fits in one frame on every interface of this node.
    pub fn get_packet_capacity(self) -> usize {
        let backbone_capacity = self.get_medium(Interface::Backbone).get_body_capacity();
        self.get_max_payload_bytes()
            .min(backbone_capacity.saturating_sub(MAX_PACKET_OVERHEAD_BYTES))
    }

    pub fn get_cycle(self) -> i64 {
        self.time.clock.to_network_time(self.now).div_euclid(SECOND)
    }

    pub fn get_medium(self, interface: Interface) -> &'a Medium {
        get_medium(self.radio, self.backbone, interface)
    }

    /// Returns how long hellos may wait for the channel from the sink to the neighbours of this node.
    pub fn get_path_delay(self) -> Micros {
        self.election.sink.upstream_delay + self.radio.queue.get_hello_delay(self.now)
    }

    pub fn make_rival_record(self) -> Option<RivalRecord> {
        let (epoch, confirmed_at) = self.election.epochs.rival?;
        let age = self.now - confirmed_at;
        (age < RIVAL_TIMEOUT).then(|| RivalRecord { epoch, age_ms: encode_age(age) })
    }

    pub fn has_global_candidacy(self) -> bool {
        self.borrow_locator().get_active_candidacy() == Some(Candidacy::Global)
    }

    /// Returns the last time at which a majority of the replicas was joined to this one.
    pub fn get_majority_contact_time(self) -> Micros {
        let get_contact_time = |(&id, contact): (&NodeId, &ReplicaContact)| match self
            .peers
            .get(&PeerKey::on_backbone(id))
        {
            Some(peer) if contact.answered_at < peer.heard_at => {
                peer.heard_at.min(peer.reached_at) + 2 * BACKBONE_HELLO_INTERVAL
            }
            _ => contact.answered_at + PROBE_INTERVAL + 300 * MILLISECOND,
        };
        let mut times: Vec<_> =
            self.time.replicas.iter().map(get_contact_time).chain([NEVER]).collect();
        times.sort_unstable();
        times[(times.len() - 1) / 2]
    }

    /// Returns whether the global picture would start on the time of a peer, which the own wall clock
    /// does not show, before the clocks of a majority can be compared with it, or while they dispute it.
    pub fn awaits_replica_clocks(self) -> bool {
        let is_unchecked = !self.time.clock.has_unix_offset(self.time.clock.wall_offset)
            && 2 * self.time.wall_votes.count_samples() < self.time.replicas.len();
        self.election.sink.offer == SinkOffer::Global
            && !self.time.clock.has_heard_majority()
            && (is_unchecked || self.time.wall_votes.disputed_since.is_some())
    }

    /// Returns the longest payload that fits in one frame on the radio.
    pub fn get_max_payload_bytes(self) -> usize {
        self.radio.get_packet_room().saturating_sub(MAX_PACKET_OVERHEAD_BYTES)
    }

    /// Returns the longest payload of an advertisement.
    pub fn max_advertisement_bytes(self) -> usize {
        let frame_limit =
            self.radio.get_body_capacity().saturating_sub(MAX_ADVERTISEMENT_OVERHEAD_BYTES);
        frame_limit.min(MAX_ADVERTISEMENT_BYTES)
    }
}
