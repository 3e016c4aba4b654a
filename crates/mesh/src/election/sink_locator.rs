//! Where the sink is, and by which gateway or backbone link this node reaches it.

use std::collections::BTreeMap;

use trackmesh_types::{NodeId, Scope};
use trackmesh_wire::messages::frame::{Candidacy, RouteRole};

use super::{candidacies::Election, state::SinkState};
use crate::{
    Destination, Sink, SinkOffer,
    peer::Peer,
    peer_key::PeerKey,
    routing::{
        offers::RouteKind,
        routes::{Path, Peers, Route, RouteTable},
    },
    time::{MILLISECOND, Micros, decode_age, replica_contact::ReplicaContact},
};

/// A replica still takes messages for the global sink for this long after its offer has lapsed.
const LAPSE_TOLERANCE: Micros = 1800 * MILLISECOND;

/// How a gateway passes on a message for the sink.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Uplink {
    Local,
    Backbone(NodeId),
}

/// A node that takes messages for the sink off the radio.
pub struct Gateway<'a> {
    pub id: NodeId,
    pub route: &'a Route,
    pub path: Path,
    pub load: Micros,
    /// When in a cycle nearly all of its tracks have arrived.
    pub arrival_time: Micros,
}

/// A read-only view of the election and the routes.
#[derive(Clone, Copy)]
pub struct SinkLocator<'a> {
    pub id: NodeId,
    pub now: Micros,
    pub is_time_confirmed: bool,
    pub sink: &'a SinkState,
    pub election: &'a Election,
    pub routes: &'a RouteTable,
    pub peers: &'a Peers,
    pub replicas: &'a BTreeMap<NodeId, ReplicaContact>,
}

impl<'a> SinkLocator<'a> {
    pub fn offers_global(self) -> bool {
        self.sink.offer == SinkOffer::Global && self.is_time_confirmed
    }

    pub fn get_active_candidacy(self) -> Option<Candidacy> {
        if self.offers_global() {
            Some(Candidacy::Global)
        } else {
            self.election.get_active_candidacy(self.now)
        }
    }

    /// Returns whether this node runs the root merge of its greatest candidacy.
    pub fn is_sink(self) -> bool {
        let own_candidacy = self.election.get_own_candidacy();
        self.offers_global()
            || (own_candidacy.is_some() && own_candidacy == self.get_active_candidacy())
    }

    pub fn is_local(self, destination: Destination) -> bool {
        match destination {
            Destination::Sink => self.get_uplink() == Some(Uplink::Local),
            Destination::Node(id) => id == self.id,
        }
    }

    /// Returns `None` unless this node is a gateway.
    pub fn get_uplink(self) -> Option<Uplink> {
        if self.is_sink() {
            return Some(Uplink::Local);
        }
        let candidacy = self.get_active_candidacy()?;
        let serves_candidacy = |&id: &NodeId| {
            self.get_backbone_peer(id).is_some_and(|peer| peer.served_candidacy == Some(candidacy))
        };
        let has_just_lapsed =
            candidacy == Candidacy::Global && self.now - self.sink.global_at < LAPSE_TOLERANCE;
        let backbone = self.replicas.keys().copied().find(serves_candidacy).map(Uplink::Backbone);
        backbone.or(has_just_lapsed.then_some(Uplink::Local))
    }

    pub fn get_gateways(self) -> impl Iterator<Item = Gateway<'a>> {
        let scope = self.get_active_candidacy().map(Candidacy::to_scope);
        self.routes.iter(RouteKind::Anchor).filter_map(move |(id, route)| {
            let (load_ms, arrival_ms) = match (route.role, scope?) {
                (RouteRole::GlobalGateway { load_ms, arrival_ms, .. }, Scope::Global) => {
                    (load_ms, arrival_ms)
                }
                (
                    RouteRole::PartialGateway { root, load_ms, arrival_ms, .. },
                    Scope::Partial { root: active_root, .. },
                ) if root == active_root => (load_ms, arrival_ms),
                _ => return None,
            };
            let path = route.get_path(self.now)?;
            Some(Gateway {
                id,
                route,
                path,
                load: decode_age(load_ms),
                arrival_time: decode_age(arrival_ms),
            })
        })
    }

    pub fn find_nearest_gateway(self) -> Option<Gateway<'a>> {
        self.get_gateways()
            .min_by_key(|gateway| (!gateway.route.is_reachable(self.now), gateway.path.cost))
    }

    /// Returns the next hop towards the sink, unless the sink is local.
    pub fn get_parent(self) -> Option<PeerKey> {
        match self.get_uplink() {
            Some(Uplink::Local) => None,
            Some(Uplink::Backbone(id)) => Some(PeerKey::on_backbone(id)),
            None => Some(PeerKey::on_radio(self.find_nearest_gateway()?.path.next_hop)),
        }
    }

    /// Returns `None` during an election, and for the global scope until the time is confirmed.
    pub fn get_scope(self) -> Option<Scope> {
        let scope = self.get_active_candidacy()?.to_scope();
        (scope != Scope::Global || self.is_time_confirmed).then_some(scope)
    }

    pub fn describe_sink(self) -> Option<Sink> {
        let scope = self.get_scope()?;
        let (is_local, hop_count, next_hop) = match self.get_uplink() {
            Some(Uplink::Local) => (true, 0, None),
            Some(Uplink::Backbone(id)) => (false, 1, Some(id)),
            None => match self.find_nearest_gateway() {
                Some(Gateway { path, .. }) => (false, path.hop_count, Some(path.next_hop)),
                None => (false, self.sink.hop_count.unwrap_or(u8::MAX), None),
            },
        };
        Some(Sink { scope, is_local, hop_count, next_hop })
    }

    /// Returns a replica that reaches the replica `id` on the backbone, and that this one reaches there.
    pub fn find_backbone_relay(self, id: NodeId) -> Option<NodeId> {
        self.replicas.get(&id)?;
        self.replicas.keys().copied().find(|&relay| {
            self.get_backbone_peer(relay).is_some_and(|peer| peer.neighbour_ids.contains(&id))
        })
    }

    /// Returns the backbone peer `id` while the backbone to it works.
    pub fn get_backbone_peer(self, id: NodeId) -> Option<&'a Peer> {
        let peer = self.peers.get(&PeerKey::on_backbone(id))?;
        peer.has_working_backbone(self.now).then_some(peer)
    }
}
