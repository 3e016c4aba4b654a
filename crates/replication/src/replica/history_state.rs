//! What a replica knows of its history, for the comparison with others.

use std::collections::BTreeMap;

use trackmesh_types::{Cycle, NodeId};

use crate::{
    Entry, Incarnation, Lineage, LogPosition, StorageOrigin, StoredLog,
    consensus::Consensus,
    disk::StoredAdmission,
    forks::{
        Admission, ConfiguredReplicas, CycleSample, Dispute, DowntimeSample, HistoryReport,
        RecoveryEvidence, Relation, Side,
    },
    peers::Status,
    recovery::Standing,
};

/// A history has continued from a stored log after this many further committed entries. An only
/// member commits fewer between its start and the first status of a reachable replica.
const CONTINUATION_ENTRY_COUNT: u64 = 5;

#[derive(Default)]
pub(super) struct HistoryState {
    /// The replicas of the configuration, sorted.
    pub configured: Vec<NodeId>,
    /// The last entry of the log on which this process started.
    start_position: LogPosition,
    /// The newest cycle of that log.
    start_cycle: Option<Cycle>,
    origin: StorageOrigin,
    /// The newest cycle of the own history that each member has reported to this process.
    shared_cycles: BTreeMap<NodeId, Cycle>,
    /// By the peer that has asked for it.
    pub admissions: BTreeMap<NodeId, StoredAdmission>,
    /// By the peer that has named their cycle.
    pub downtimes: BTreeMap<NodeId, DowntimeSample>,
    /// See `RecoveryEvidence::is_discarded`.
    pub is_discarded: bool,
    pub dispute: Option<Dispute>,
    /// See `RecoveryEvidence::is_stopped_by_dispute`.
    pub is_stopped_by_dispute: bool,
    /// The first entries of the recoveries that peers reported at the last promise of a forced round.
    pub earlier_recoveries: Vec<LogPosition>,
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
        let picture = log.entries.iter().rev().find_map(Entry::get_picture);
        let start_cycle = picture.or(log.checkpoint.picture.as_ref()).map(|picture| picture.cycle);
        Self { configured, start_position, start_cycle, origin: log.origin, ..Self::default() }
    }

    /// Returns `None` unless `peer` asks for its admission, and its voter until the disk has found it.
    pub fn find_admission(
        &self,
        consensus: &Consensus,
        lineage: &Lineage,
        peer: &Status,
    ) -> Option<Result<Admission, Incarnation>> {
        let (node, peer_lineage) = (peer.standing.get_node(), &peer.history.lineage);
        peer.history.get_evidence().start_cycle.filter(|_| lineage.is_fork_of(peer_lineage))?;
        let mut voters = consensus.applied.group.membership.voters.iter();
        let Some(&voter) = voters.find(|voter| voter.get_node() == node && voter.has_nonce())
        else {
            return Some(Ok(Admission::default()));
        };
        let stored = self.admissions.get(&node).filter(|stored| stored.voter == voter);
        let common_index = Some(lineage.find_common_index(peer_lineage));
        Some(stored.ok_or(voter).map(|stored| Admission {
            cycle: stored.cycle.filter(|_| stored.index > common_index),
        }))
    }

    /// `peer` holds the own history.
    pub fn record_shared_cycle(&mut self, consensus: &Consensus, peer: &Status) {
        let (node, members) = (peer.standing.get_node(), consensus.list_members());
        let own_cycle = consensus.applied.picture.as_ref().map(|picture| picture.cycle);
        if let Some(cycle) = own_cycle.min(peer.history.lineage.newest_cycle) {
            let shared_cycle = self.shared_cycles.entry(node).or_default();
            *shared_cycle = cycle.max(*shared_cycle);
        }
        self.shared_cycles.retain(|node, _| members.contains(node));
    }

    fn is_starting(&self, lineage: &Lineage) -> bool {
        lineage.committed_index < self.start_position.index + CONTINUATION_ENTRY_COUNT
    }

    /// Returns whether the last `root recover` of `lineage` preceded the start of this process.
    fn is_recovery_stored(&self, lineage: &Lineage) -> bool {
        lineage.find_forced_index().is_some_and(|index| index <= self.start_position.index)
    }

    /// Returns whether the `dispute` of another member stops this replica even if it votes.
    pub fn is_stopped_by(&self, consensus: &Consensus, dispute: Dispute) -> bool {
        let lineage = consensus.compute_lineage();
        self.is_recovery_stored(&lineage)
            && (dispute == Dispute::Downtime || self.is_starting(&lineage))
    }

    /// `peer` is the last status of the receiver.
    pub fn create_report(&self, consensus: &Consensus, peer: Option<&Status>) -> HistoryReport {
        let (lineage, members) = (consensus.compute_lineage(), consensus.list_members());
        let (is_starting, is_recovery_stored) =
            (self.is_starting(&lineage), self.is_recovery_stored(&lineage));
        let own = consensus.get_incarnation().get_node();
        let is_for_nonmember = members == [own]
            || peer.is_some_and(|peer| !members.contains(&peer.standing.get_node()));
        let start_cycle =
            self.start_cycle.filter(|_| is_recovery_stored && (is_starting || is_for_nonmember));
        let evidence = RecoveryEvidence {
            restored_term: match self.origin {
                StorageOrigin::Restored if is_starting => self.start_position.term,
                _ => 0,
            },
            start_cycle,
            has_continued: start_cycle.is_some() && !is_starting,
            downtime: None,
            shared_cycle: peer
                .filter(|peer| peer.history.get_evidence().start_cycle.is_some())
                .and_then(|peer| self.shared_cycles.get(&peer.standing.get_node()).copied()),
            admission: peer.and_then(|peer| self.find_admission(consensus, &lineage, peer)?.ok()),
            is_discarded: self.is_discarded && start_cycle.is_some(),
            dispute: self.dispute,
            is_stopped_by_dispute: self.is_stopped_by_dispute,
            has_later_recovery: peer.map(|peer| &peer.history.lineage).is_some_and(|other| {
                other
                    .find_forced_start()
                    .is_some_and(|start| self.earlier_recoveries.contains(&start))
                    && lineage.conflicts_with(other)
            }),
        };
        let configured = match &self.configured[..] {
            [_] => ConfiguredReplicas::Alone,
            nodes if nodes == members => ConfiguredReplicas::Members,
            _ => ConfiguredReplicas::Different,
        };
        let mut report = HistoryReport {
            lineage,
            is_truncated: false,
            members,
            configured,
            is_restored: self.is_restored(consensus),
            evidence: (evidence != RecoveryEvidence::default()).then_some(evidence),
            sample: peer.and_then(|peer| self.samples.get(&peer.standing.get_node()).copied()),
        };
        if let Some(peer) = peer
            && let Some(cycle) =
                report.find_downtime_cycle(peer.standing.get_node(), peer.history.get_evidence())
        {
            let downtime = self.downtimes.get(&peer.standing.get_node()).copied();
            let downtime = downtime.filter(|sample| sample.cycle == cycle);
            report.evidence = Some(RecoveryEvidence { downtime, ..evidence });
        }
        report
    }

    pub fn is_restored(&self, consensus: &Consensus) -> bool {
        self.origin == StorageOrigin::Restored
            && self.start_position == consensus.get_recovery_position()
    }

    /// Returns whether `peer` has a longer log, and cannot confirm the own as its prefix.
    pub fn is_unconfirmed_by(&self, consensus: &Consensus, peer: &Status) -> bool {
        peer.history.lacks_sample_for(&self.create_report(consensus, Some(peer)))
    }

    /// Returns the relation to `peer`, and whether `peer` shows that the own history was discarded.
    pub fn compare_with(
        &self,
        consensus: &Consensus,
        own: &Standing,
        group: &HistoryGroup,
        peer: &Status,
    ) -> (Relation, bool) {
        let own = Side {
            standing: &Standing { knows_leader: own.knows_leader || group.knows_leader, ..*own },
            report: &self.create_report(consensus, Some(peer)),
            continuation_cycle: group.continuation_cycle,
            present_members: &group.members,
        };
        let peer = Side::new(&peer.standing, &peer.history);
        let relation = own.compute_relation(peer);
        (relation, matches!(relation, Relation::Forked(_)) && own.has_rejoined(peer))
    }

    pub fn compute_relation(
        &self,
        consensus: &Consensus,
        own: &Standing,
        peer: &Status,
    ) -> Relation {
        self.compare_with(consensus, own, &HistoryGroup::default(), peer).0
    }
}

/// The reachable replicas of the own history. An old copy precedes a fork as the longer logs do.
#[derive(Default)]
pub(super) struct HistoryGroup {
    /// One with a longer log knows a leader.
    pub knows_leader: bool,
    /// The newest cycle of the longer logs.
    pub continuation_cycle: Option<Cycle>,
    /// Those that are members by the own log.
    pub members: Vec<NodeId>,
}
