//! Head election and load balancing.
//!
//! A [`Clusterer`] runs on every node. It decides whether its node is a head, and which head takes
//! each of the node's local tracks. It reaches other nodes only through a [`Network`].

mod balanced;
mod beacon;
mod clusterer;
mod codec;
mod network;
mod policy;
mod region;
mod relay;
mod whole_radar;

pub use beacon::list_radar_positions;
pub use clusterer::{Clusterer, UndeliverableReport};
pub use network::*;
pub use relay::{RelayClient, ZoneRelay};
