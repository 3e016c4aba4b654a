//! What the root leader and a partition root do.

pub mod annotations;
pub mod audit;
pub mod continuity;
pub mod crew_changes;
pub mod downlink;
pub mod edits;
pub mod fleet_ledger;
pub mod fleet_tables;
mod late_changes;
pub mod merge;
pub mod roster;
pub mod sink;
pub mod users;
pub mod zone_relay;
