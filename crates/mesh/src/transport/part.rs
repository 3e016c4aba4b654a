//! What the forwarding and the transfers can access.

use rand_pcg::Pcg64Mcg;
use trackmesh_types::NodeId;

use super::{medium::Medium, state::TransportState};
use crate::{
    counters::Counters,
    election::state::ElectionState,
    event::PartEvents,
    routing::{routes::Peers, state::RoutingState},
    time::{Micros, state::TimeState},
    view::MeshView,
};

/// The transport part. `Transmitter` puts its packets into frames.
pub struct Transport<'a> {
    pub id: NodeId,
    pub is_replica: bool,
    pub now: Micros,
    pub transport: &'a mut TransportState,
    pub peers: &'a mut Peers,
    pub radio: &'a mut Medium,
    pub rng: &'a mut Pcg64Mcg,
    pub counters: &'a mut Counters,
    pub events: &'a mut PartEvents,
    pub backbone: &'a Option<Medium>,
    pub routing: &'a RoutingState,
    pub time: &'a TimeState,
    pub election: &'a ElectionState,
}

impl Transport<'_> {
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
}
