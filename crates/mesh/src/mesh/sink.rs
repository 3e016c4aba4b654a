//! The interface of the election: the sink, and the epoch that this node follows.

use trackmesh_types::{Cycle, EpochId, Instant, Interface, NodeId, Scope};
use trackmesh_wire::messages::frame::{Candidacy, HelloKind, RouteRole};

use super::Mesh;
use crate::{
    Destination, Sink, SinkOffer, SinkPath, election::sink_locator::Gateway, peer_key::PeerKey,
    session::arrival::Arrival,
};

impl Mesh {
    pub fn set_sink_offer(&mut self, offer: SinkOffer) {
        let is_global = |offer| offer == SinkOffer::Global;
        let previous_offer = std::mem::replace(&mut self.election.sink.offer, offer);
        if is_global(previous_offer) != is_global(offer) {
            if !self.time.clock.has_heard_majority() {
                self.update_clock();
            }
            self.update_sink();
        }
    }

    /// Returns `None` during an election, and until the network time can be trusted.
    pub fn get_sink(&self) -> Option<Sink> {
        self.borrow_view().borrow_locator().describe_sink()
    }

    /// Returns the scope of `get_sink`, without its search for a path.
    pub fn get_sink_scope(&self) -> Option<Scope> {
        self.borrow_view().borrow_locator().get_scope()
    }

    /// Returns whether `get_sink` returns this node, without its search for a path.
    pub fn is_sink_local(&self) -> bool {
        let locator = self.borrow_view().borrow_locator();
        locator.get_scope().is_some() && locator.is_local(Destination::Sink)
    }

    pub fn is_replica(&self) -> bool {
        self.is_replica
    }

    /// Returns the scope of this node's candidacy, in effect or not. A dropped candidacy never
    /// returns.
    pub fn get_candidacy_scope(&self) -> Option<Scope> {
        self.election.candidacies.get_own_candidacy().map(Candidacy::to_scope)
    }

    /// Returns whether this node has no sink, or is about to lose it.
    pub fn is_sink_in_doubt(&self) -> bool {
        self.election.candidacies.is_succession_due(self.now)
    }

    /// Returns whether this node is known to have been joined to its sink both ways since `time`.
    pub fn is_sink_confirmed_since(&self, time: Instant) -> bool {
        self.election.candidacies.get_confirmation_time(self.now)
            >= Some(self.time.local_clock.to_local(time))
    }

    /// Returns a partial scope of this node that no candidacy and no other call has.
    pub fn reserve_partial_scope(&mut self) -> Scope {
        let since = self
            .election
            .candidacies
            .reserve_since(Cycle(self.borrow_view().get_cycle().max(0) as u64));
        Scope::Partial { root: self.id, since }
    }

    /// Returns the rate of the radios that share the traffic for the root merge. Without a
    /// backbone, all of it passes through one.
    pub fn get_sink_rate_bit_s(&self) -> f64 {
        let has_backbone = |gateway: &Gateway| {
            matches!(gateway.route.role, RouteRole::GlobalGateway { has_backbone: true, .. })
        };
        self.radio.get_usable_rate_bit_s()
            * self.borrow_view().borrow_locator().get_gateways().filter(has_backbone).count().max(1)
                as f64
    }

    /// Every replica of a majority is a sink for the mesh, so the caller names the `merge_node`.
    pub fn get_sink_path(&self, merge_node: NodeId) -> SinkPath {
        match (self.borrow_view().borrow_locator().get_backbone_peer(merge_node), &self.backbone) {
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
        let fresh_candidacy = self.election.candidacies.get_fresh_candidacy(self.now);
        (fresh_candidacy.is_none()
            || fresh_candidacy == self.election.candidacies.get_own_candidacy())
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
            self.run_routing(|routing| routing.offer_greeting(key, HelloKind::Request));
        }
        is_refused
    }

    /// On a replica: follows `epoch` in place of the first. Call it before the first frame.
    pub fn pin_epoch(&mut self, epoch: EpochId) {
        self.election.epochs.epoch = Some(epoch);
    }

    /// Returns the epoch of the present global sink, or of the last one.
    pub fn get_epoch(&self) -> Option<EpochId> {
        self.election.epochs.epoch
    }

    /// Returns another epoch that a node of the own hears saving.
    pub fn get_rival_epoch(&self) -> Option<EpochId> {
        self.borrow_view().make_rival_record().map(|record| record.epoch)
    }

    /// Returns false for a packet of another saving epoch, unless replicas exchange it directly.
    pub(super) fn accepts_packet(&self, arrival: Arrival, is_control: bool) -> bool {
        match self.peers.get(&arrival.peer).and_then(|peer| peer.foreign_interface) {
            Some(interface) => interface == Interface::Backbone && is_control,
            None => true,
        }
    }
}
