//! Tells a failed neighbour from a failed link, by the timeouts of its other neighbours.
//!
//! One node cannot tell them apart. A packet would try the neighbour through several others in
//! turn, and each of those would wait for timeouts of its own.

use trackmesh_types::NodeId;

use crate::time::Micros;

/// Links fail independently, so one in this many of a node's links rarely do at once.
const NEIGHBOURS_PER_WITNESS: usize = 5;
const MIN_QUORUM: usize = 3;
const MAX_QUORUM: usize = 16;
/// A suspicion counts for this many idle timeouts.
const SUSPICION_TIMEOUTS: Micros = 12;
/// A witness has had no acknowledgement for at least this many idle timeouts.
const SILENCE_TIMEOUTS: Micros = 2;

/// The nodes that have lately suspected one neighbour, each with the time of its notice.
#[derive(Default)]
pub struct Witnesses {
    /// The oldest is first.
    entries: Vec<(NodeId, Micros)>,
}

impl Witnesses {
    pub fn add_witness(&mut self, now: Micros, witness: NodeId) {
        self.entries.retain(|&(id, _)| id != witness);
        if self.entries.len() == MAX_QUORUM {
            self.entries.remove(0);
        }
        self.entries.push((witness, now));
    }

    /// Returns whether enough nodes suspect the neighbour, which has `neighbour_count` neighbours of
    /// its own, and which this node last heard at `heard_at`.
    pub fn has_quorum(
        &self,
        now: Micros,
        idle_timeout: Micros,
        heard_at: Micros,
        neighbour_count: usize,
    ) -> bool {
        let quorum = (neighbour_count / NEIGHBOURS_PER_WITNESS).clamp(MIN_QUORUM, MAX_QUORUM);
        self.entries.iter().nth_back(quorum - 1).is_some_and(|&(_, time)| {
            now - time < SUSPICION_TIMEOUTS * idle_timeout
                && heard_at < time - SILENCE_TIMEOUTS * idle_timeout
        })
    }
}
