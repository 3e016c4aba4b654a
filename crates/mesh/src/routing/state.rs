//! The routes and advertisements that this node knows, and what it states in its hellos.

use rand::Rng;
use trackmesh_types::{GeoPoint, NodeId};

use super::{
    advertisements::Advertisements, hello_schedule::HelloSchedule, jamming::JamDetector,
    routes::RouteTable,
};
use crate::time::Micros;

pub struct RoutingState {
    pub position: Option<GeoPoint>,
    pub beacon_payload: Vec<u8>,
    pub schedule: HelloSchedule,
    pub routes: RouteTable,
    pub advertisements: Advertisements,
    pub jam_detector: JamDetector,
    /// The length of the longest link that this node has heard.
    pub reach_m: f64,
}

impl RoutingState {
    pub fn new(now: Micros, id: NodeId, rng: &mut impl Rng) -> Self {
        Self {
            position: None,
            beacon_payload: Vec::new(),
            schedule: HelloSchedule::new(now, rng),
            routes: RouteTable::default(),
            advertisements: Advertisements::new(id, rng.random()),
            jam_detector: JamDetector::default(),
            reach_m: 0.0,
        }
    }
}
