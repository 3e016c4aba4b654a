//! The state of one receiver at the root merge.

use rustc_hash::FxHashMap;
use trackmesh_types::{Boot, Cycle, TrackId, TransponderId};

use crate::transponder::HEARTBEAT_CYCLES;

/// A receiver that has missed this many heartbeats is out of contact.
const MAX_MISSED_HEARTBEAT_COUNT: u64 = 3;

#[derive(Debug)]
pub struct Receiver {
    pub(super) boot: Boot,
    pub(super) epoch: u32,
    /// The epoch that the node states until it has received `epoch`.
    pub(super) previous_epoch: u32,
    /// As in its last report.
    pub(super) backlog_cycles: u64,
    pub(super) dropped_count: u64,
    pub(super) unlocated_mmsis: Vec<u32>,
    /// The node has sent all of its statements in `epoch`.
    pub(super) has_repeated_statements: bool,
    pub heard_cycle: Cycle,
    /// Each address with the cycle in which its pause ends.
    pub(super) paused: FxHashMap<TransponderId, Cycle>,
    /// The label that the node has last stated or been sent, for each address that it has reported.
    pub(super) labels: FxHashMap<TransponderId, Option<TrackId>>,
    /// When `paused` and `labels` were last compared with the transmitters.
    pub(super) review_cycle: Cycle,
}

impl Receiver {
    pub(super) fn is_in_contact(&self, cycle: Cycle) -> bool {
        cycle <= self.heard_cycle + MAX_MISSED_HEARTBEAT_COUNT * HEARTBEAT_CYCLES
    }
}
