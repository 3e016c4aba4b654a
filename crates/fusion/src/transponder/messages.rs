//! The messages of the exchange, and the rules that both sides apply.

use std::hash::BuildHasher;

use serde::{Deserialize, Serialize};
use trackmesh_types::{
    Boot, Cycle, Description, Fix, TrackId, TrackNumber, TransponderId, UnixTime,
};

use super::description::DatedDescription;

/// A node that has an input reports at least this often, so that the root can answer it.
pub const HEARTBEAT_CYCLES: u64 = 2;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TransponderReport {
    pub cycle: Cycle,
    pub boot: Boot,
    /// That of the last reply.
    pub epoch: u32,
    /// The longest time for which a fix has waited without being sent.
    pub backlog_cycles: u64,
    pub fixes: Vec<ReportedFix>,
    /// The addresses that are heard although their fixes have stopped, each with the age in cycles of
    /// its last message.
    pub contacts: Vec<(TransponderId, u8)>,
    /// Those that the last reply asked for.
    pub descriptions: Vec<(TransponderId, DatedDescription)>,
    /// What the radar states of its local tracks. An empty description withdraws an earlier one.
    pub statements: Vec<(TrackNumber, DatedDescription)>,
    /// The root has acknowledged each statement that the node held when `epoch` began.
    pub has_repeated_statements: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReportedFix {
    pub id: TransponderId,
    pub fix: Fix,
    /// From the fix to the end of the report's cycle, in units of 0.1 s.
    pub age_ds: u16,
    /// From the fix to its arrival at the node, in whole seconds.
    pub delay_s: u16,
    pub description_digest: u16,
    /// As in the last `TransponderReply::labels` of any scope.
    pub label: Option<TrackId>,
}

impl ReportedFix {
    pub fn compute_time(&self, cycle: Cycle) -> UnixTime {
        (cycle + 1).start_time().add_seconds(-f64::from(self.age_ds) / 10.0)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TransponderReply {
    /// Names what the root merge knows of this node. After a change, the node sends all it holds.
    pub epoch: u32,
    pub requested_descriptions: Vec<TransponderId>,
    /// Another node reports these, so this one omits them for `compute_pause_cycles`.
    pub paused: Vec<TransponderId>,
    pub resumed: Vec<TransponderId>,
    /// The root has a newer fix than the one of this address and time, so the node forgets that.
    pub superseded: Vec<(TransponderId, UnixTime)>,
    /// Each address with the ID of its track, if one is where it says. Only changes are sent.
    pub labels: Vec<(TransponderId, Option<TrackId>)>,
    /// Each with the digest of its description.
    pub received_statements: Vec<(TrackNumber, u16)>,
    /// The root needs the time of their last observation.
    pub requested_statements: Vec<TrackNumber>,
}

/// Returns 0 for an empty description, and for no other.
pub fn compute_description_digest(description: &Description) -> u16 {
    let hash = rustc_hash::FxBuildHasher.hash_one(description);
    if description.is_empty() { 0 } else { (hash % u64::from(u16::MAX)) as u16 + 1 }
}

/// Depends on the address, so that the pauses after a cold start do not all end in one cycle.
pub fn compute_pause_cycles(id: TransponderId) -> u64 {
    let (TransponderId::Mmsi(address) | TransponderId::Icao(address)) = id;
    60 + u64::from(address % 60)
}
