//! The state of `epochs.rs`.

use trackmesh_types::EpochId;

use crate::time::{LONG_AGO, Micros, NEVER};

pub struct EpochView {
    /// `None` until a radar has heard a global candidacy.
    pub epoch: Option<EpochId>,
    /// Since when the global candidacy of `epoch` has stood.
    pub global_since: Micros,
    /// Another epoch, and when it was last known to save.
    pub rival: Option<(EpochId, Micros)>,
    pub rival_triggered_at: Micros,
}

impl EpochView {
    pub fn new(epoch: Option<EpochId>) -> Self {
        Self { epoch, global_since: NEVER, rival: None, rival_triggered_at: LONG_AGO }
    }
}
