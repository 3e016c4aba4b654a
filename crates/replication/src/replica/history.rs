//! Keeps a replica from mixing its history with another.

use raft::{StateRole, eraftpb::MessageType};
use trackmesh_types::{Instant, NodeId};

use super::{Replica, history_state::HistoryState, rounds::RecoveryState};
use crate::{
    Incarnation, StoredLog,
    consensus::Consensus,
    disk::Task,
    forks::{HistoryReport, Precedence, Relation},
    peers::{Peer, Status},
    recovery::Obstacle,
};

impl Replica {
    pub(super) fn create_history_report(&self, to: NodeId) -> HistoryReport {
        let peer = self.peers.get_peer(to).map(|peer| &peer.status);
        let report = self.recovery.history.create_report(&self.consensus, peer);
        report.truncate_for(peer.map(|status| &*status.history))
    }

    pub(super) fn compute_relation(&self, peer: &Status) -> Relation {
        self.recovery.history.compute_relation(&self.consensus, &self.get_standing(), peer)
    }

    pub(super) fn find_relation(&self, sender: Incarnation) -> Relation {
        let status = self.peers.get_peer(sender.get_node()).map(|peer| &peer.status);
        let status = status.filter(|status| status.standing.incarnation == sender);
        status.map_or(Relation::Unknown, |status| self.compute_relation(status))
    }

    /// Returns whether `peer` is known to hold the own history, so that it may fill a gap.
    pub(super) fn is_refill_source(&self, peer: &Status) -> bool {
        let report = self.recovery.history.create_report(&self.consensus, Some(peer));
        self.compute_relation(peer).is_same_history() && !report.lacks_sample_for(&peer.history)
    }

    /// Like `find_relation`. If `leader` lacks the entry to compare, its followers answer for it.
    fn find_leader_relation(&self, now: Instant, leader: Incarnation) -> Relation {
        let mut relation = self.find_relation(leader);
        let Some(Peer { status: leader, .. }) =
            self.peers.get_peer(leader.get_node()).filter(|peer| {
                relation == Relation::Ahead
                    && self.recovery.history.is_unconfirmed_by(&self.consensus, &peer.status)
            })
        else {
            return relation;
        };
        let own = self.consensus.get_incarnation().get_node();
        for node in leader.history.members.iter().filter(|&&node| node != own) {
            let mut statuses = self.peers.iterate_reachable(now).map(|peer| &peer.status);
            let status = statuses.find(|status| status.standing.get_node() == *node);
            let is_answer_pending =
                match status.map(|status| (status, self.compute_relation(status))) {
                    None => leader
                        .settings
                        .as_ref()
                        .is_none_or(|settings| !settings.inactive_members.contains(node)),
                    Some((status, fork @ Relation::Forked(_)))
                        if status.standing.position.term == leader.standing.term =>
                    {
                        return fork;
                    }
                    // The leader has yet to extend that log, or to have it set aside.
                    Some((status, Relation::Forked(_))) => {
                        status.standing.can_write
                            && status.history.lineage.committed_index
                                > self.consensus.applied.position.index
                    }
                    Some((_, relation)) => relation == Relation::Unknown,
                };
            if is_answer_pending {
                relation = Relation::Unknown;
            }
        }
        relation
    }

    /// Has the disk read what the comparison with `peer` needs, if anything.
    pub(super) fn request_sample(&mut self, peer: &Status) {
        let (history, requester) = (&mut self.recovery.history, peer.standing.get_node());
        history.samples.retain(|&node, _| self.peers.get_peer(node).is_some());
        history.admissions.retain(|&node, _| self.peers.get_peer(node).is_some());
        history.downtimes.retain(|&node, _| self.peers.get_peer(node).is_some());
        let report = history.create_report(&self.consensus, Some(peer));
        if let Some(cycle) = report.find_downtime_cycle(requester, peer.history.get_evidence())
            && report.get_evidence().downtime.is_none()
            && let Some(recovery_start) = report.lineage.find_forced_start()
        {
            let own = self.consensus.get_incarnation().get_node();
            let member = report.members.contains(&own).then_some(own);
            self.disk.push_task(Task::ReadDowntime { requester, cycle, recovery_start, member });
        }
        if let Some(Err(voter)) = history.find_admission(&self.consensus, &report.lineage, peer) {
            self.disk.push_task(Task::FindAdmission { voter });
        }
        if let Some(index) = report.find_sample_index(&peer.history)
            && report.sample.is_none_or(|sample| sample.index != index)
        {
            self.disk.push_task(Task::ReadSample { requester, index });
        }
    }

    /// Returns whether Raft may see a message of `kind` and `term` from `sender`. Raft takes every
    /// committed entry for a prefix of the log of its leader, so that must be verified first.
    pub(super) fn admit_message(
        &mut self,
        now: Instant,
        sender: Incarnation,
        kind: MessageType,
        term: u64,
    ) -> bool {
        use MessageType::{MsgAppend, MsgHeartbeat, MsgSnapshot};
        let is_stopped = matches!(self.recovery.obstacle, Some(Obstacle::Abandoned(_)));
        // Other messages go to voters only, or answer the own.
        if !matches!(kind, MsgAppend | MsgHeartbeat | MsgSnapshot)
            || term == self.recovery.history.verified_term
        {
            return !is_stopped;
        } else if !self.consensus.is_voter() && !self.borrow_recovery().may_follow(now, sender) {
            return false;
        } else if self.consensus.applied.group.membership.voters.contains(&sender) {
            return !is_stopped;
        }
        match self.find_leader_relation(now, sender) {
            Relation::Level | Relation::Ahead if !is_stopped => {
                self.recovery.history.verified_term = term;
                return true;
            }
            Relation::Forked(Precedence::Peer | Precedence::Majority) => self.set_aside(now, term),
            _ => {}
        }
        false
    }

    /// Moves the archive aside, and continues in `term` as after a lost disk.
    fn set_aside(&mut self, now: Instant, term: u64) {
        let consensus = &self.consensus;
        let is_active = consensus.is_voter()
            || consensus.get_leader().is_some()
            || consensus.node.raft.state != StateRole::Follower;
        // The outcome of a job must not reach the new log.
        if is_active || !self.disk.is_idle() || self.is_restoring || consensus.has_codec_job() {
            return;
        }
        tracing::warn!("the archive holds another history than the leader's, and is set aside");
        let (log, configured) = (StoredLog::default(), self.recovery.history.configured.clone());
        // An incarnation that has promised `term` is one of its voters, and has acknowledged nothing.
        let incarnation = match self.recovery.promise {
            Some(round) if [round.term, self.get_term()] == [term; 2] => {
                consensus.get_incarnation()
            }
            _ => self.borrow_recovery().draw_incarnation(),
        };
        self.recovery = RecoveryState::new(HistoryState::new(&configured, &log));
        self.consensus = Consensus::new(incarnation, log, &configured);
        self.consensus.writes.push_set_aside();
        self.consensus.restart_as(incarnation, term);
        self.disk.discard_work();
        self.refill.recheck_history(now);
        (self.retention, self.sender) = Default::default();
        (self.is_initialized, self.majority_at, self.deadlines.status) = (false, None, now);
    }
}
