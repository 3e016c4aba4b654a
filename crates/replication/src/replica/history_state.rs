//! What a replica knows of its history, for the comparison with others.

use std::collections::BTreeMap;

use trackmesh_types::NodeId;

use crate::{
    LogPosition, StorageOrigin, StoredLog,
    consensus::Consensus,
    forks::{ConfiguredReplicas, CycleSample, HistoryReport, Relation, Side},
    peers::Status,
    recovery::Standing,
};

/// A history has continued from a backup after this many further committed entries. An only member
/// commits fewer between its start and the first status of a reachable replica.
const CONTINUATION_ENTRY_COUNT: u64 = 5;

#[derive(Default)]
pub(super) struct HistoryState {
    /// The replicas of the configuration, sorted.
    pub configured: Vec<NodeId>,
    /// The last entry that `root restore` wrote.
    restored_position: Option<LogPosition>,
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
        let position = log.entries.last().map_or(log.checkpoint.position, |entry| entry.position);
        let restored_position = (log.origin == StorageOrigin::Restored).then_some(position);
        Self { configured, restored_position, ..Self::default() }
    }

    pub fn create_report(&self, consensus: &Consensus, peer: NodeId) -> HistoryReport {
        let (lineage, members) = (consensus.compute_lineage(), consensus.list_members());
        let restored_position = self
            .restored_position
            .filter(|position| lineage.committed_index < position.index + CONTINUATION_ENTRY_COUNT);
        let configured = match &self.configured[..] {
            [_] => ConfiguredReplicas::Alone,
            nodes if nodes == members => ConfiguredReplicas::Members,
            _ => ConfiguredReplicas::Different,
        };
        HistoryReport {
            lineage,
            is_truncated: false,
            members,
            configured,
            is_restored: self.is_restored(consensus),
            restored_term: restored_position.map_or(0, |position| position.term),
            sample: self.samples.get(&peer).copied(),
        }
    }

    pub fn is_restored(&self, consensus: &Consensus) -> bool {
        self.restored_position == Some(consensus.get_recovery_position())
    }

    /// An old copy of a history precedes a fork as its `continuations` do.
    pub fn compute_relation(
        &self,
        consensus: &Consensus,
        own: &Standing,
        continuations: &[&Status],
        peer: &Status,
    ) -> Relation {
        let report = &self.create_report(consensus, peer.standing.get_node());
        let (mut standing, mut newest_cycle) = (*own, report.lineage.newest_cycle);
        for status in continuations {
            standing.knows_leader |= status.standing.knows_leader;
            newest_cycle = newest_cycle.max(status.history.lineage.newest_cycle);
        }
        Side { standing: &standing, report, newest_cycle }
            .compute_relation(Side::new(&peer.standing, &peer.history))
    }
}
