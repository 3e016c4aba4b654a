//! The last probe of a suspect backbone link.

use trackmesh_types::{Instant, NodeId};

#[derive(Default)]
pub(super) struct LinkProbe {
    /// The size of the entries for which this replica has last stepped down.
    pub byte_count: usize,
    pub sent_at: Instant,
    /// The followers that have answered the probe of `sent_at` in time.
    pub responders: Vec<NodeId>,
}
