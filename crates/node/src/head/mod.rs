//! What a node does while it is an elected head.

pub mod grouping;
pub mod intake;
pub mod role;
pub mod uplink;
