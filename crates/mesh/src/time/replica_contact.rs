//! The contact of one replica with another.

use crate::time::{LONG_AGO, Micros};

/// What a replica knows of its contact with another one.
pub struct ReplicaContact {
    pub greet_at: Micros,
    pub probe_at: Micros,
    /// When the last answered probe was sent.
    pub answered_at: Micros,
}

impl ReplicaContact {
    pub fn new(now: Micros) -> Self {
        Self { greet_at: now, probe_at: now, answered_at: LONG_AGO }
    }
}
