//! Keeps a replica from mixing its log with a conflicting one.

use raft::eraftpb::MessageType;
use trackmesh_types::NodeId;

use super::Replica;
use crate::{
    Incarnation,
    disk::Task,
    peers::Status,
    relation::{HistoryReport, Relation},
};

impl Replica {
    pub(super) fn create_history_report(&self, to: NodeId) -> HistoryReport {
        let peer = self.peers.get_peer(to).map(|peer| &peer.status);
        let report = self.recovery.history.create_report(&self.consensus, peer);
        let newest = self.select_peers(to).get_peer(to);
        report.truncate_for(newest.map(|peer| &*peer.status.history))
    }

    pub(super) fn compute_relation(&self, peer: &Status) -> Relation {
        self.recovery.history.compute_relation(&self.consensus, peer)
    }

    pub(super) fn find_relation(&self, sender: Incarnation) -> Relation {
        let status = self.peers.get_peer(sender.get_node()).map(|peer| &peer.status);
        let status = status.filter(|status| status.standing.incarnation == sender);
        status.map_or(Relation::Unknown, |status| self.compute_relation(status))
    }

    /// Has the disk read what the comparison with `peer` needs, if anything. A refill can supply an
    /// entry that was missing.
    pub(super) fn request_sample(&mut self, peer: &Status) {
        let (history, requester) = (&mut self.recovery.history, peer.standing.get_node());
        let is_known = |node| self.peers.get_peer(node).or(self.foreign_peers.get_peer(node));
        history.samples.retain(|&node, _| is_known(node).is_some());
        let report = history.create_report(&self.consensus, Some(peer));
        if let Some(index) = report.find_sample_index(&peer.history)
            && report.sample.is_none_or(|sample| sample.index != index || sample.cycle.is_none())
        {
            self.read_sample(requester, index);
        }
    }

    pub(super) fn read_sample(&mut self, requester: NodeId, index: u64) {
        let expired_before = self.consensus.applied.group.expired_before;
        self.disk.push_task(Task::ReadSample { requester, index, expired_before });
    }

    /// Returns whether Raft may see a message of `kind` and `term` from `sender`. Raft takes every
    /// committed entry for a prefix of the log of its leader, so that must be verified first.
    pub(super) fn admit_message(
        &mut self,
        sender: Incarnation,
        kind: MessageType,
        term: u64,
    ) -> bool {
        use MessageType::{MsgAppend, MsgHeartbeat, MsgSnapshot};
        // Other messages go to voters only, or answer the own.
        if !matches!(kind, MsgAppend | MsgHeartbeat | MsgSnapshot)
            || term == self.recovery.history.verified_term
            || self.consensus.applied.group.membership.voters.contains(&sender)
        {
            return true;
        }
        let is_prefix = matches!(self.find_relation(sender), Relation::Level | Relation::Ahead);
        if is_prefix {
            self.recovery.history.verified_term = term;
        }
        is_prefix
    }
}
