//! The audit log: who changed what, when, and from which value.
//!
//! Log entries hold these types in postcard: a new field changes the archive format.

use std::{fmt::Display, sync::Arc};

use serde::{Deserialize, Serialize};

use crate::{Cycle, NodeId, Record, Table};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Author {
    pub kind: AuthorKind,
    pub name: String,
}

impl Author {
    pub fn new(kind: AuthorKind, name: impl Into<String>) -> Self {
        Self { kind, name: name.into() }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AuthorKind {
    /// An account of a root's API: a named user, or that of a token file.
    User,
    /// A user of the operating system on the host of a root.
    Operator,
    /// An account of a radar's API.
    Crew,
    /// A client on loopback of a node that requires no credentials.
    Anonymous,
}

/// One effect of a command.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AuditEvent {
    /// A noun and a verb, such as `mark.change`.
    pub action: String,
    /// What it applies to, such as `track 48211`.
    pub subject: String,
    pub fields: Vec<FieldChange>,
}

/// An empty text is an absent value.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FieldChange {
    pub name: String,
    pub old: String,
    pub new: String,
}

impl AuditEvent {
    pub fn new(action: impl Into<String>, subject: impl Into<String>) -> Self {
        Self { action: action.into(), subject: subject.into(), fields: Vec::new() }
    }

    /// Adds the field unless `old` and `new` have the same text.
    pub fn with_field(mut self, name: impl Display, old: impl Display, new: impl Display) -> Self {
        let (name, old, new) = (name.to_string(), old.to_string(), new.to_string());
        self.fields.extend((old != new).then_some(FieldChange { name, old, new }));
        self
    }

    /// Adds a field that has no old value, unless `value` is `None`.
    pub fn with_parameter(self, name: &str, value: Option<impl Display>) -> Self {
        self.with_field(name, "", value.map(|value| value.to_string()).unwrap_or_default())
    }

    pub fn count_text_bytes(&self) -> usize {
        let count_bytes = |it: &FieldChange| it.name.len() + it.old.len() + it.new.len();
        self.action.len() + self.subject.len() + self.fields.iter().map(count_bytes).sum::<usize>()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AuditRecord {
    /// Counts from 1 without gaps.
    pub sequence: u64,
    /// Of the picture that it was saved with.
    pub cycle: Cycle,
    /// The Unix second of that picture.
    pub time: i64,
    /// For an event that can be saved later than it happened: the wall clock of `node` at the event.
    pub event_time_ms: Option<i64>,
    pub author: Author,
    /// The root or radar that took the command.
    pub node: NodeId,
    pub event: AuditEvent,
}

impl Record for AuditRecord {
    fn get_key(&self) -> u64 {
        self.sequence
    }
}

/// The newest records. The saved pictures form a linked list of such pages.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct AuditPage {
    /// Never only some of the records of a cycle. Empty only before the first record.
    pub records: Table<Arc<AuditRecord>>,
    /// The cycle of the record before `records`. The page of that picture ends with that record.
    pub earlier_cycle: Option<Cycle>,
}
