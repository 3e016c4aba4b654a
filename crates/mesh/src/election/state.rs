//! The state of the election of the sink.

use trackmesh_types::NodeId;
use trackmesh_wire::messages::frame::{Candidacy, RouteRole};

use super::{candidacies::Election, epoch_view::EpochView};
use crate::{
    SinkOffer,
    time::{LONG_AGO, Micros},
};

pub struct ElectionState {
    pub candidacies: Election,
    pub epochs: EpochView,
    pub sink: SinkState,
}

impl ElectionState {
    pub fn new(now: Micros, id: NodeId, is_replica: bool, candidacy_delay: Micros) -> Self {
        Self {
            candidacies: Election::new(now, id, is_replica, candidacy_delay),
            epochs: EpochView::new(is_replica.then(Default::default)),
            sink: SinkState::new(now),
        }
    }
}

pub struct SinkState {
    pub offer: SinkOffer,
    /// When the offer was last global.
    pub global_at: Micros,
    /// The role in this node's own anchor route, if it has one.
    pub role: Option<RouteRole>,
    /// The hops to the nearest gateway, when there last was one.
    pub hop_count: Option<u8>,
    /// How long hellos may wait for the channel on their way from that gateway.
    pub upstream_delay: Micros,
    /// The fresh candidacy and the active one, as of the last update.
    pub fresh_candidacy: Option<Candidacy>,
    pub active_candidacy: Option<Candidacy>,
    pub update_at: Micros,
}

impl SinkState {
    pub fn new(now: Micros) -> Self {
        Self {
            offer: SinkOffer::Candidate { rank: 0 },
            global_at: LONG_AGO,
            role: None,
            hop_count: None,
            upstream_delay: 0,
            fresh_candidacy: None,
            active_candidacy: None,
            update_at: now,
        }
    }
}
