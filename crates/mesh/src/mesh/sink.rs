//! This node's part in the election of the sink, and its way to the sink.

use trackmesh_types::{Cycle, NodeId, Scope};

use super::Mesh;
use crate::{
    Destination, Sink, SinkOffer,
    peer::PeerKey,
    records::{Claim, RouteRole},
    redundancy::ArrivalMeter,
    routes::{Path, Route, RouteKind},
    time::{LONG_AGO, MILLISECOND, Micros, NEVER, SECOND, decode_age, encode_age},
};

/// A replica still takes messages for the global sink for this long after its offer has lapsed.
const LAPSE_TOLERANCE: Micros = 1800 * MILLISECOND;

pub struct SinkState {
    pub offer: SinkOffer,
    /// When the offer was last global.
    global_at: Micros,
    /// The role in this node's own anchor route, if it has one.
    pub role: Option<RouteRole>,
    /// The hops to the nearest gateway, when there last was one.
    pub hop_count: Option<u8>,
    /// How long hellos may wait for the channel on their way from that gateway.
    pub upstream_delay: Micros,
    /// The fresh claim and the active one, as of the last update.
    fresh_claim: Option<Claim>,
    active_claim: Option<Claim>,
    pub update_at: Micros,
    pub arrivals: ArrivalMeter,
}
impl SinkState {
    pub fn new(now: Micros) -> Self {
        Self {
            offer: SinkOffer::Candidate { rank: 0 },
            global_at: LONG_AGO,
            role: None,
            hop_count: None,
            upstream_delay: 0,
            fresh_claim: None,
            active_claim: None,
            update_at: now,
            arrivals: ArrivalMeter::default(),
        }
    }
}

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

impl Mesh {
    pub fn is_replica(&self) -> bool {
        self.is_replica
    }

    /// Returns the scope of this node's claim, in effect or not. A dropped claim never returns.
    pub fn get_claimed_scope(&self) -> Option<Scope> {
        self.election.get_own_claim().map(Claim::to_scope)
    }

    /// Returns a partial scope of this node that no claim and no other call has.
    pub fn reserve_partial_scope(&mut self) -> Scope {
        let since = self.election.reserve_since(Cycle(self.get_cycle().max(0) as u64));
        Scope::Partial { root: self.id, since }
    }

    fn offers_global(&self) -> bool {
        self.sink.offer == SinkOffer::Global && self.clock.is_confirmed
    }

    fn get_active_claim(&self) -> Option<Claim> {
        if self.offers_global() {
            Some(Claim::Global)
        } else {
            self.election.get_active_claim(self.now)
        }
    }

    /// Returns whether this node runs the root merge of its greatest claim.
    pub(super) fn is_sink(&self) -> bool {
        let own_claim = self.election.get_own_claim();
        self.offers_global() || (own_claim.is_some() && own_claim == self.get_active_claim())
    }

    pub(super) fn is_local(&self, destination: Destination) -> bool {
        match destination {
            Destination::Sink => self.get_uplink() == Some(Uplink::Local),
            Destination::Node(id) => id == self.id,
        }
    }

    /// Returns `None` unless this node is a gateway.
    pub(super) fn get_uplink(&self) -> Option<Uplink> {
        if self.is_sink() {
            return Some(Uplink::Local);
        }
        let claim = self.get_active_claim()?;
        let serves_claim = |&id: &NodeId| {
            self.get_backbone_peer(id).is_some_and(|peer| peer.served_claim == Some(claim))
        };
        let has_just_lapsed =
            claim == Claim::Global && self.now - self.sink.global_at < LAPSE_TOLERANCE;
        let backbone = self.replicas.keys().copied().find(serves_claim).map(Uplink::Backbone);
        backbone.or(has_just_lapsed.then_some(Uplink::Local))
    }

    pub(super) fn get_gateways(&self) -> impl Iterator<Item = Gateway<'_>> {
        let scope = self.get_active_claim().map(Claim::to_scope);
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

    /// Returns the rate of the radios that share the traffic for the root merge. Without a
    /// backbone, all of it passes through one.
    pub fn get_sink_rate_bit_s(&self) -> f64 {
        let has_backbone = |gateway: &Gateway| {
            matches!(gateway.route.role, RouteRole::GlobalGateway { has_backbone: true, .. })
        };
        self.radio.config.rate_bit_s
            * self.get_gateways().filter(has_backbone).count().max(1) as f64
    }

    fn find_nearest_gateway(&self) -> Option<Gateway<'_>> {
        self.get_gateways()
            .min_by_key(|gateway| (!gateway.route.is_reachable(self.now), gateway.path.cost))
    }

    /// Returns the next hop towards the sink, unless the sink is local.
    pub(super) fn get_parent(&self) -> Option<PeerKey> {
        match self.get_uplink() {
            Some(Uplink::Local) => None,
            Some(Uplink::Backbone(id)) => Some(PeerKey::on_backbone(id)),
            None => Some(PeerKey::on_radio(self.find_nearest_gateway()?.path.next_hop)),
        }
    }

    pub(super) fn describe_sink(&self) -> Option<Sink> {
        let scope = self.get_active_claim()?.to_scope();
        let (is_local, hop_count, next_hop) = match self.get_uplink() {
            Some(Uplink::Local) => (true, 0, None),
            Some(Uplink::Backbone(id)) => (false, 1, Some(id)),
            None => match self.find_nearest_gateway() {
                Some(Gateway { path, .. }) => (false, path.hop_count, Some(path.next_hop)),
                None => (false, self.sink.hop_count.unwrap_or(u8::MAX), None),
            },
        };
        (scope != Scope::Global || self.clock.is_confirmed).then_some(Sink {
            scope,
            is_local,
            hop_count,
            next_hop,
        })
    }

    /// Advances the election, and tells the neighbours what has changed.
    pub(super) fn update_sink(&mut self) {
        let now = self.now;
        if self.offers_global() {
            self.sink.global_at = now;
            // An offer outlasts the loss of the majority by up to a second, which the election of
            // a cut-off side cannot wait for.
            let confirmed_at = self.get_majority_contact_time().clamp(now - SECOND, now);
            self.election.confirm(now, Claim::Global, confirmed_at, true);
        } else {
            let rank = if let SinkOffer::Candidate { rank } = self.sink.offer { rank } else { 0 };
            // Other replicas take the reports off the radio for a jammed one.
            let is_jammed = self.is_jamming_sustained()
                && self.replicas.keys().all(|&id| self.get_backbone_peer(id).is_none());
            let rank = (!is_jammed).then_some(rank);
            self.election.renew_own_claim(now, Cycle(self.get_cycle().max(0) as u64), rank);
        }
        let (fresh_claim, role) = (self.election.get_fresh_claim(now), self.choose_role());
        if fresh_claim.is_some() {
            let gateway_hop_count =
                self.find_nearest_gateway().map(|gateway| gateway.path.hop_count);
            let hop_count = if self.get_uplink().is_some() { Some(0) } else { gateway_hop_count };
            self.sink.hop_count = hop_count.or(self.sink.hop_count);
            let parent = self.get_parent().and_then(|key| self.peers.get(&key));
            self.sink.upstream_delay = parent.map_or(0, |parent| parent.path_delay);
        }
        self.election.set_distance(self.sink.hop_count.unwrap_or(0), self.get_path_delay());
        let get_kind = |role: Option<RouteRole>| role.as_ref().map(std::mem::discriminant);
        if (fresh_claim.is_some() && fresh_claim != self.sink.fresh_claim)
            || get_kind(role) != get_kind(self.sink.role)
        {
            self.trigger_hello();
        }
        let active_claim = self.get_active_claim();
        if (fresh_claim, active_claim) != (self.sink.fresh_claim, self.sink.active_claim) {
            tracing::debug!(?fresh_claim, ?active_claim, "the claims to be the sink changed");
            // Nobody relays the route to a beaten candidate, so it would only hide the other ways.
            self.routes.withdraw_anchors(|role| {
                matches!(role, RouteRole::PartialGateway { root, is_replica: false, .. }
                    if !self.election.has_claim_of(root))
            });
        }
        (self.sink.fresh_claim, self.sink.active_claim, self.sink.role) =
            (fresh_claim, active_claim, role);
        self.sink.update_at = self.election.get_next_deadline(now).unwrap_or(NEVER);
        if self.election.is_unsettled(now) {
            let question_at = self.get_next_question_time();
            if question_at <= now {
                self.trigger_hello();
            } else {
                self.sink.update_at = self.sink.update_at.min(question_at);
            }
        }
    }

    /// Returns how long hellos may wait for the channel from the sink to the neighbours of this node.
    pub(super) fn get_path_delay(&self) -> Micros {
        self.sink.upstream_delay + self.radio.queue.get_hello_delay(self.now)
    }

    fn choose_role(&self) -> Option<RouteRole> {
        let load_ms = (self.radio.load / MILLISECOND).min(u16::MAX.into()) as u16;
        let arrival_ms = encode_age(self.sink.arrivals.estimate);
        let own_claim = self.election.get_own_claim().filter(|_| !self.offers_global());
        match own_claim.or_else(|| self.get_uplink().and(self.get_active_claim())) {
            Some(Claim::Global) => Some(RouteRole::GlobalGateway {
                load_ms,
                arrival_ms,
                has_backbone: self.backbone.is_some(),
            }),
            Some(Claim::Partial { root, .. }) => Some(RouteRole::PartialGateway {
                root,
                is_replica: self.is_replica,
                load_ms,
                arrival_ms,
            }),
            None => self.is_replica.then_some(RouteRole::Replica),
        }
    }
}
