//! This node's part in the election of the sink.

use trackmesh_types::{Cycle, Instant, NodeId, Scope};

use super::{Mesh, sink_locator::Gateway};
use crate::{
    SinkOffer, SinkPath,
    peer_key::PeerKey,
    records::{Candidacy, HelloKind, RouteRole},
    time::{MILLISECOND, Micros, NEVER, SECOND, encode_age},
};

impl Mesh {
    pub fn is_replica(&self) -> bool {
        self.is_replica
    }

    /// Returns the scope of this node's candidacy, in effect or not. A dropped candidacy never
    /// returns.
    pub fn get_candidacy_scope(&self) -> Option<Scope> {
        self.election.get_own_candidacy().map(Candidacy::to_scope)
    }

    /// Returns whether this node has no sink, or is about to lose it.
    pub fn is_sink_in_doubt(&self) -> bool {
        self.election.is_succession_due(self.now)
    }

    /// Returns whether this node is known to have been joined to its sink both ways since `time`.
    pub fn is_sink_confirmed_since(&self, time: Instant) -> bool {
        self.election.get_confirmation_time(self.now) >= Some(self.local_clock.to_local(time))
    }

    /// Returns a partial scope of this node that no candidacy and no other call has.
    pub fn reserve_partial_scope(&mut self) -> Scope {
        let since = self.election.reserve_since(Cycle(self.get_cycle().max(0) as u64));
        Scope::Partial { root: self.id, since }
    }

    /// Returns the rate of the radios that share the traffic for the root merge. Without a
    /// backbone, all of it passes through one.
    pub fn get_sink_rate_bit_s(&self) -> f64 {
        let has_backbone = |gateway: &Gateway| {
            matches!(gateway.route.role, RouteRole::GlobalGateway { has_backbone: true, .. })
        };
        self.radio.get_usable_rate_bit_s()
            * self.borrow_locator().get_gateways().filter(has_backbone).count().max(1) as f64
    }

    /// Every replica of a majority is a sink for the mesh, so the caller names the `merge_node`.
    pub fn get_sink_path(&self, merge_node: NodeId) -> SinkPath {
        match (self.borrow_locator().get_backbone_peer(merge_node), &self.backbone) {
            _ if merge_node == self.id => SinkPath::Local,
            (Some(_), Some(backbone)) => {
                SinkPath::Backbone { rate_bit_s: backbone.config.rate_bit_s }
            }
            _ => SinkPath::Radio,
        }
    }

    /// Returns whether no other node's candidacy is fresh, and no link has worked both ways for two
    /// beacon intervals. Such a node may still hear others.
    pub fn is_out_of_contact(&self) -> bool {
        let fresh_candidacy = self.election.get_fresh_candidacy(self.now);
        (fresh_candidacy.is_none() || fresh_candidacy == self.election.get_own_candidacy())
            && !self.has_two_way_link()
    }

    /// Returns whether a link has worked both ways in the last two beacon intervals.
    pub fn has_two_way_link(&self) -> bool {
        self.peers.values().any(|peer| !peer.is_out_of_contact(self.now))
    }

    /// Returns whether to drop tracks from `key`. Their sender gets no acknowledgement, and would
    /// also send them elsewhere. If the link has just returned, the greeting shows that at once.
    pub(super) fn refuses_tracks(&mut self, key: PeerKey) -> bool {
        let is_refused = self.peers.get(&key).is_some_and(|peer| peer.is_out_of_contact(self.now))
            && self.is_out_of_contact();
        if is_refused {
            self.offer_greeting(key, HelloKind::Request);
        }
        is_refused
    }

    /// Advances the election, and tells the neighbours what has changed.
    pub(super) fn update_sink(&mut self) {
        let now = self.now;
        if self.borrow_locator().offers_global() {
            self.sink.global_at = now;
            // An offer outlasts the loss of the majority by up to a second, which the election of
            // a cut-off side cannot wait for.
            let confirmed_at = self.get_majority_contact_time().clamp(now - SECOND, now);
            self.election.confirm(now, Candidacy::Global, confirmed_at, true);
        } else {
            let rank = if let SinkOffer::Candidate { rank } = self.sink.offer { rank } else { 0 };
            // Other replicas take the reports off the radio for a jammed one.
            let is_jammed = self.is_jamming_sustained()
                && self
                    .replicas
                    .keys()
                    .all(|&id| self.borrow_locator().get_backbone_peer(id).is_none());
            let rank = (!is_jammed).then_some(rank);
            self.election.renew_own_candidacy(now, Cycle(self.get_cycle().max(0) as u64), rank);
        }
        self.update_epoch();
        let (fresh_candidacy, role) = (self.election.get_fresh_candidacy(now), self.choose_role());
        if fresh_candidacy.is_some() {
            let gateway_hop_count =
                self.borrow_locator().find_nearest_gateway().map(|gateway| gateway.path.hop_count);
            let hop_count = if self.borrow_locator().get_uplink().is_some() {
                Some(0)
            } else {
                gateway_hop_count
            };
            self.sink.hop_count = hop_count.or(self.sink.hop_count);
            let parent = self.borrow_locator().get_parent().and_then(|key| self.peers.get(&key));
            self.sink.upstream_delay = parent.map_or(0, |parent| parent.path_delay);
        }
        self.election.set_distance(self.sink.hop_count.unwrap_or(0), self.get_path_delay());
        let get_kind = |role: Option<RouteRole>| role.as_ref().map(std::mem::discriminant);
        if (fresh_candidacy.is_some() && fresh_candidacy != self.sink.fresh_candidacy)
            || get_kind(role) != get_kind(self.sink.role)
        {
            self.trigger_hello();
        }
        let active_candidacy = self.borrow_locator().get_active_candidacy();
        if (fresh_candidacy, active_candidacy)
            != (self.sink.fresh_candidacy, self.sink.active_candidacy)
        {
            tracing::debug!(
                ?fresh_candidacy,
                ?active_candidacy,
                "the candidacies to be the sink changed"
            );
            // Nobody relays the route to a beaten candidate, so it would only hide the other ways.
            self.routes.withdraw_anchors(|role| {
                matches!(role, RouteRole::PartialGateway { root, is_replica: false, .. }
                    if !self.election.has_candidacy_of(root))
            });
        }
        (self.sink.fresh_candidacy, self.sink.active_candidacy, self.sink.role) =
            (fresh_candidacy, active_candidacy, role);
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
        let own_candidacy =
            self.election.get_own_candidacy().filter(|_| !self.borrow_locator().offers_global());
        match own_candidacy.or_else(|| {
            self.borrow_locator().get_uplink().and(self.borrow_locator().get_active_candidacy())
        }) {
            Some(Candidacy::Global) => Some(RouteRole::GlobalGateway {
                load_ms,
                arrival_ms,
                has_backbone: self.backbone.is_some(),
            }),
            Some(Candidacy::Partial { root, .. }) => Some(RouteRole::PartialGateway {
                root,
                is_replica: self.is_replica,
                load_ms,
                arrival_ms,
            }),
            None => self.is_replica.then_some(RouteRole::Replica),
        }
    }
}
