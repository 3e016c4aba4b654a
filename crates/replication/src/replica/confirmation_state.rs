//! What a blank replica knows about the leader that offers it a log.

use trackmesh_types::Instant;

use crate::{Incarnation, message::RaftMessage};

#[derive(Default)]
pub(super) struct LeaderConfirmation {
    /// The own incarnation, the leader and the term of the last answer.
    pub(super) confirmed: Option<(Incarnation, Incarnation, u64)>,
    /// Unlike `RecoveryState::promise`, this outlasts the round of the recovery.
    pub(super) promised_incarnation: Option<Incarnation>,
    /// The last append or snapshot, and its sender, which would repeat it only after a timeout.
    pub(super) deferred_message: Option<(Incarnation, RaftMessage)>,
    pub(super) retry_at: Instant,
}
