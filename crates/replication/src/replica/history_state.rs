//! What a replica knows of its history, for the comparison with others.

use std::collections::BTreeMap;

use trackmesh_types::NodeId;

use crate::{
    LogPosition, StorageOrigin, StoredLog,
    consensus::Consensus,
    peers::Status,
    recovery::plan::EpochPhase,
    relation::{CycleSample, HistoryReport, Relation},
};

#[derive(Default)]
pub(super) struct HistoryState {
    /// The replicas of the configuration, sorted.
    pub configured: Vec<NodeId>,
    /// The last entry of the log on which this process started.
    start_position: LogPosition,
    origin: StorageOrigin,
    /// By the peer whose committed index they have.
    pub samples: BTreeMap<NodeId, CycleSample>,
    /// The leader of this term is known to continue the own history.
    pub verified_term: u64,
}

impl HistoryState {
    pub fn new(configured: &[NodeId], log: &StoredLog) -> Self {
        let mut configured = configured.to_vec();
        configured.sort_unstable();
        configured.dedup();
        let start_position =
            log.entries.last().map_or(log.checkpoint.position, |entry| entry.position);
        Self { configured, start_position, origin: log.origin, ..Self::default() }
    }

    /// `peer` is the last status of the receiver.
    pub fn create_report(&self, consensus: &Consensus, peer: Option<&Status>) -> HistoryReport {
        HistoryReport {
            lineage: consensus.compute_lineage(),
            is_truncated: false,
            members: consensus.list_members(),
            is_restored: self.is_restored(consensus),
            sample: peer.and_then(|peer| self.samples.get(&peer.standing.get_node()).copied()),
        }
    }

    pub fn is_restored(&self, consensus: &Consensus) -> bool {
        self.origin == StorageOrigin::Restored
            && self.start_position == consensus.get_recovery_position()
    }

    pub fn compute_phase(&self, consensus: &Consensus) -> EpochPhase {
        let last_index = consensus.node.raft.raft_log.last_index();
        if self.origin == StorageOrigin::Branched && last_index == self.start_position.index {
            EpochPhase::Founding
        } else if consensus.is_epoch_unused() {
            EpochPhase::Unused
        } else {
            EpochPhase::Established
        }
    }

    pub fn compute_relation(&self, consensus: &Consensus, peer: &Status) -> Relation {
        self.create_report(consensus, Some(peer)).compute_relation(&peer.history)
    }
}
