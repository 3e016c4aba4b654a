//! Whether a replica can take part in Raft, and how it describes itself to the others.

use crate::{consensus::Consensus, recovery::Standing};

#[derive(Clone, Copy)]
pub(super) struct StorageHealth {
    pub is_initialized: bool,
    pub has_write_error: bool,
}

impl StorageHealth {
    pub fn is_running(self, consensus: &Consensus) -> bool {
        !self.has_write_error && !consensus.writes.is_full() && consensus.decode_error.is_none()
    }

    pub fn get_standing(self, consensus: &Consensus) -> Standing {
        let (position, is_running) =
            (consensus.get_recovery_position(), self.is_running(consensus));
        Standing {
            incarnation: consensus.get_incarnation(),
            term: consensus.node.raft.term,
            position,
            is_voter: consensus.is_voter(),
            knows_leader: is_running && consensus.get_leader().is_some(),
            can_write: is_running,
            is_blank: consensus.truncated_position == Some(position)
                || (!self.is_initialized
                    && (position.index == 0 || consensus.is_alone_by_default())),
        }
    }
}
