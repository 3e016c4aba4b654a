//! What the hellos, the discovery and the advertising can access.

use rand_pcg::Pcg64Mcg;
use trackmesh_types::{FrameKind, Interface, NodeId};
use trackmesh_wire::messages::frame::RouteRole;

use super::{routes::Peers, state::RoutingState};
use crate::{
    election::state::ElectionState,
    event::{PartEvent, PartEvents},
    time::{Micros, state::TimeState},
    transport::{medium::Medium, state::TransportState},
    view::MeshView,
};

/// The routing part. Its frames leave as events.
pub struct Routing<'a> {
    pub id: NodeId,
    pub now: Micros,
    pub routing: &'a mut RoutingState,
    pub peers: &'a mut Peers,
    pub rng: &'a mut Pcg64Mcg,
    pub events: &'a mut PartEvents,
    pub radio: &'a Medium,
    pub backbone: &'a Option<Medium>,
    pub transport: &'a TransportState,
    pub time: &'a TimeState,
    pub election: &'a ElectionState,
}

impl Routing<'_> {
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

    pub(super) fn send_control_frame(
        &mut self,
        interface: Interface,
        receiver: Option<NodeId>,
        kind: FrameKind,
        body: Vec<u8>,
    ) {
        self.events.push_back(PartEvent::ControlFrame { interface, receiver, kind, body });
    }

    /// Nobody relays the route to a beaten candidate, so it would only hide the other ways.
    pub fn withdraw_beaten_candidates(&mut self) {
        self.routing.routes.withdraw_anchors(|role| {
            matches!(role, RouteRole::PartialGateway { root, is_replica: false, .. }
                if !self.election.candidacies.has_candidacy_of(root))
        });
    }

    /// A gateway of the previous epoch would answer with the labels of its partition.
    pub fn withdraw_global_gateways(&mut self) {
        self.routing
            .routes
            .withdraw_anchors(|role| matches!(role, RouteRole::GlobalGateway { .. }));
    }
}
