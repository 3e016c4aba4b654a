//! The state of an operator's command.

use trackmesh_types::Instant;

use crate::Command;

/// The command that an operator is repeating on this replica.
pub(super) struct Submission {
    pub command: Command,
    pub started_at: Instant,
    pub expires_at: Instant,
    /// The `retention_index` of the first leader that was found.
    pub initial_retention_index: Option<u64>,
    /// The command has created a pending limit.
    pub has_pending_limit: bool,
}
