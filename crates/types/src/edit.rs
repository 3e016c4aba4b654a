//! The changes that an operator makes to the saved picture.

use serde::{Deserialize, Serialize};

use crate::{
    Alarm, AnnotationEdit, AuditEvent, Cycle, Duty, FleetEdit, NodeId, Source, TransponderId,
    UserEdit,
};

/// An edit applies wholly or not at all, and applying it twice equals applying it once.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Edit {
    User {
        name: String,
        edit: UserEdit,
    },
    /// Only adds to the audit log what has happened outside the picture, such as an export.
    Record {
        event: AuditEvent,
        event_time_ms: i64,
    },
    Roster {
        action: RosterAction,
        radars: Vec<NodeId>,
    },
    Annotation(AnnotationEdit),
    /// An edit that a client may send to several replicas. All copies have one outcome.
    IdentifiedAnnotation(ChangeId, AnnotationEdit),
    Fleet(FleetEdit),
    /// Ends the suspension of the credentials that a restore or a recovery has reinstated.
    ConfirmUsers,
    /// From a root that has evaluated the recorded pictures of a partition.
    LateAlarms(Vec<LateAlarm>),
}

/// An alarm that the recorded pictures of a partition raise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LateAlarm {
    /// Its `id` is not yet that of a saved alarm.
    pub alarm: Alarm,
    /// Those of its track, which can have another ID in the global picture.
    pub address: Option<TransponderId>,
    pub source: Option<Source>,
    /// In the last picture of its segment, the signal went on, or the track was still in the zone.
    pub is_lasting: bool,
}

/// Chosen by a client, and equal in all copies of one change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeId {
    /// A cycle that was saved before the first copy was sent. The outcome is in a later one.
    pub saved_cycle: Cycle,
    pub nonce: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RosterAction {
    SetDuty(Duty),
    Retire,
    /// Undoes `Retire`.
    Reinstate,
}

/// On success, a cycle whose picture holds the edit and is saved on a majority.
pub type EditResult = Result<Cycle, EditError>;

/// Saved pictures hold it in postcard, so the order of the variants is part of the archive format.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
pub enum EditError {
    #[error("nothing was changed: {0}")]
    Invalid(String),
    /// The edit is well formed, but the saved state does not allow it.
    #[error("nothing was changed: {0}")]
    Conflict(String),
    #[error("nothing was changed: this node is not a replica in a root majority")]
    NoMajority,
    #[error(
        "the root tier did not confirm the change, which may yet be saved; it is safe to repeat"
    )]
    Unconfirmed,
}

impl EditError {
    /// The leader's refusal of an `Authorization`. Released archives have no variant for it.
    pub fn create_unauthorized() -> Self {
        Self::Conflict("the credential has ended, or has lost its role".to_owned())
    }
}
