//! This node's part in the election of the sink.

use trackmesh_types::{Cycle, NodeId};
use trackmesh_wire::messages::frame::{Candidacy, RouteRole};

use super::state::ElectionState;
use crate::{
    SinkOffer,
    event::{PartEvent, PartEvents},
    routing::{routes::Peers, state::RoutingState},
    time::{MILLISECOND, Micros, NEVER, SECOND, encode_age, state::TimeState},
    transport::{medium::Medium, state::TransportState},
    view::MeshView,
};

/// The election part. Of the peers it changes only their epochs.
pub struct Elector<'a> {
    pub id: NodeId,
    pub is_replica: bool,
    pub now: Micros,
    pub election: &'a mut ElectionState,
    pub peers: &'a mut Peers,
    pub events: &'a mut PartEvents,
    pub radio: &'a Medium,
    pub backbone: &'a Option<Medium>,
    pub routing: &'a RoutingState,
    pub transport: &'a TransportState,
    pub time: &'a TimeState,
}

impl Elector<'_> {
    pub fn borrow_view(&self) -> MeshView<'_> {
        let Self { peers, radio, backbone, routing, transport, time, election, .. } = self;
        MeshView {
            id: self.id,
            now: self.now,
            peers,
            radio,
            backbone,
            routing,
            transport,
            time,
            election,
        }
    }

    /// Advances the election, and tells the neighbours what has changed.
    pub fn update_sink(&mut self) {
        let now = self.now;
        if self.borrow_view().borrow_locator().offers_global() {
            self.election.sink.global_at = now;
            // An offer outlasts the loss of the majority by up to a second, which the election of
            // a cut-off side cannot wait for.
            let confirmed_at =
                self.borrow_view().get_majority_contact_time().clamp(now - SECOND, now);
            self.election.candidacies.confirm(now, Candidacy::Global, confirmed_at, true);
        } else {
            let rank =
                if let SinkOffer::Candidate { rank } = self.election.sink.offer { rank } else { 0 };
            // Other replicas take the reports off the radio for a jammed one.
            let is_jammed =
                self.routing.jam_detector.is_sustained()
                    && self.time.replicas.keys().all(|&id| {
                        self.borrow_view().borrow_locator().get_backbone_peer(id).is_none()
                    });
            let rank = (!is_jammed).then_some(rank);
            self.election.candidacies.renew_own_candidacy(
                now,
                Cycle(self.borrow_view().get_cycle().max(0) as u64),
                rank,
            );
        }
        self.update_epoch();
        let (fresh_candidacy, role) =
            (self.election.candidacies.get_fresh_candidacy(now), self.choose_role());
        if fresh_candidacy.is_some() {
            let gateway_hop_count = self
                .borrow_view()
                .borrow_locator()
                .find_nearest_gateway()
                .map(|gateway| gateway.path.hop_count);
            let hop_count = if self.borrow_view().borrow_locator().get_uplink().is_some() {
                Some(0)
            } else {
                gateway_hop_count
            };
            self.election.sink.hop_count = hop_count.or(self.election.sink.hop_count);
            let parent = self
                .borrow_view()
                .borrow_locator()
                .get_parent()
                .and_then(|key| self.peers.get(&key));
            self.election.sink.upstream_delay = parent.map_or(0, |parent| parent.path_delay);
        }
        self.election.candidacies.set_distance(
            self.election.sink.hop_count.unwrap_or(0),
            self.borrow_view().get_path_delay(),
        );
        let get_kind = |role: Option<RouteRole>| role.as_ref().map(std::mem::discriminant);
        if (fresh_candidacy.is_some() && fresh_candidacy != self.election.sink.fresh_candidacy)
            || get_kind(role) != get_kind(self.election.sink.role)
        {
            self.events.push_back(PartEvent::HelloNeeded);
        }
        let active_candidacy = self.borrow_view().borrow_locator().get_active_candidacy();
        if (fresh_candidacy, active_candidacy)
            != (self.election.sink.fresh_candidacy, self.election.sink.active_candidacy)
        {
            tracing::debug!(
                ?fresh_candidacy,
                ?active_candidacy,
                "the candidacies to be the sink changed"
            );
            self.events.push_back(PartEvent::CandidaciesChanged);
        }
        (
            self.election.sink.fresh_candidacy,
            self.election.sink.active_candidacy,
            self.election.sink.role,
        ) = (fresh_candidacy, active_candidacy, role);
        self.election.sink.update_at =
            self.election.candidacies.get_next_deadline(now).unwrap_or(NEVER);
        if self.election.candidacies.is_unsettled(now) {
            let question_at =
                self.routing.schedule.get_next_question_time(now, self.peers.len(), self.radio);
            if question_at <= now {
                self.events.push_back(PartEvent::HelloNeeded);
            } else {
                self.election.sink.update_at = self.election.sink.update_at.min(question_at);
            }
        }
    }

    fn choose_role(&self) -> Option<RouteRole> {
        let load_ms = (self.radio.load / MILLISECOND).min(u16::MAX.into()) as u16;
        let arrival_ms = encode_age(self.transport.arrivals.estimate);
        let own_candidacy = self
            .election
            .candidacies
            .get_own_candidacy()
            .filter(|_| !self.borrow_view().borrow_locator().offers_global());
        match own_candidacy.or_else(|| {
            self.borrow_view()
                .borrow_locator()
                .get_uplink()
                .and(self.borrow_view().borrow_locator().get_active_candidacy())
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
