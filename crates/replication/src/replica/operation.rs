//! The status of a replica, and the commands of an operator.

use std::collections::BTreeSet;

use raft::StateRole;
use trackmesh_types::{
    Cycle, EpochStatus, Instant, MemberFault, MemberFaultKind, NodeId, PartialHistory,
    ReplicaState, ReplicaStatus, SECONDS_PER_DAY,
};

use super::Replica;
use crate::{
    AdminRequest, AdminResponse, GroupStatus,
    membership::list_recovery_members,
    peers::{DiskSpeed, Peer},
    recovery::Obstacle,
    relation::Relation,
};

const CHECKSUM_WAIT: &str = "the check of the archive's checksums";

impl Replica {
    pub fn get_status(&self) -> ReplicaStatus {
        let is_voter = self.consensus.is_voter() && self.is_running();
        let members = self.consensus.applied.group.membership.list_nodes();
        // No other replica can save a cycle that the only one lacks, even while it cannot write.
        let is_only_member = self.is_initialized
            && members == [self.consensus.get_incarnation().get_node()]
            && matches!(self.recovery.obstacle, Some(Obstacle::DiskFull(_)));
        let knows_log = is_voter || (is_only_member && self.write_error.is_some());
        // While full disks keep the tier from saving, its archives do not fall behind.
        let is_tier_full = self.consensus.applied.position.index > 0
            && self.write_error.is_some()
            && (self.peers.iterate_nodes().filter_map(|node| self.peers.get_peer(node)))
                .all(|peer| !peer.status.standing.knows_leader);
        let is_synced = self.count_unsynced_entries() == 0;
        // A new station votes in a joint membership, which a recovery can still undo. If `root recover`
        // has left it out, only the epoch of the others shows that.
        let is_member = list_recovery_members(&self.consensus.applied.group.membership)
            .contains(&self.consensus.get_incarnation().get_node())
            && !matches!(
                self.recovery.obstacle,
                Some(Obstacle::NotMember | Obstacle::OtherEpoch { .. })
            );
        let obstacle = self.recovery.obstacle.as_ref();
        let has_lost_cycles = self.rollback.has_lost_cycles();
        let history_complete =
            knows_log && is_member && is_synced && self.refill.is_complete() && !has_lost_cycles;
        let is_partial = (knows_log || is_tier_full) && is_synced && !history_complete;
        let partial_history = match obstacle {
            Some(Obstacle::Conflict(_) | Obstacle::Superseded(_) | Obstacle::Replaced(_)) => {
                Some(PartialHistory::Conflicting)
            }
            _ if is_partial && (has_lost_cycles || self.is_refill_exhausted()) => {
                Some(PartialHistory::Unrecoverable)
            }
            _ => is_partial.then_some(PartialHistory::Temporary),
        };
        let waiting_for = self.describe_wait(obstacle);
        let newest_saved_cycle =
            self.consensus.applied.picture.as_ref().map(|picture| picture.cycle);
        ReplicaStatus {
            epoch: EpochStatus {
                id: self.get_epoch(),
                is_retired: self.consensus.is_retired(),
                conflicts_with: self.find_conflicting_epoch(self.deadlines.tick),
                foreign_replicas: self.list_foreign_replicas(self.deadlines.tick),
            },
            state: match self.consensus.node.raft.state {
                _ if !is_voter => ReplicaState::Recovering,
                StateRole::Leader => ReplicaState::Leader,
                StateRole::Follower => ReplicaState::Follower,
                StateRole::PreCandidate | StateRole::Candidate => ReplicaState::Candidate,
            },
            leader: self.get_leader(),
            member_faults: Some(members.iter().filter_map(|&id| self.find_fault(id)).collect()),
            members,
            excluded_members: self.consensus.get_exclusions().committed,
            newest_saved_cycle,
            is_lagging: self.peers.is_lagging(self.deadlines.tick, newest_saved_cycle)
                || self.foreign_peers.is_lagging(self.deadlines.tick, newest_saved_cycle)
                // A retired epoch never catches up, so its lag does not expire.
                || (self.consensus.is_retired() && self.foreign_peers.has_lag(newest_saved_cycle))
                || self.recovery.succession.is_some(),
            idle_leader_cycle: self.find_idle_leader_cycle(self.deadlines.tick),
            slow_links: self.list_slow_links(self.deadlines.tick),
            history_complete,
            partial_history,
            is_only_checking: self.refill.progress.is_listed
                && waiting_for.as_deref() == Some(CHECKSUM_WAIT),
            waiting_for,
            disk_full_in_days: (self.retention.time_until_full)
                .map(|time| time.as_secs_f64() / SECONDS_PER_DAY),
        }
    }

    /// Returns whether the log is a restored backup, to which no entry has been added.
    pub fn is_restored(&self) -> bool {
        self.recovery.history.is_restored(&self.consensus)
    }

    /// See `ReplicaStatus::idle_leader_cycle`.
    fn find_idle_leader_cycle(&self, now: Instant) -> Option<Cycle> {
        if self.is_leader() {
            return self.get_newest_saved().filter(|_| !self.has_majority(now)).map(|it| it.cycle);
        }
        let leader = self.consensus.get_leader()?;
        let mut statuses = self.peers.iterate_reachable(now).map(|peer| &peer.status);
        let status = statuses.find(|status| status.standing.incarnation == leader)?;
        status.history.lineage.newest_cycle.filter(|_| !status.is_saving)
    }

    /// Returns why the other member `id` cannot help to save a cycle in time, as of the next tick.
    fn find_fault(&self, id: NodeId) -> Option<MemberFault> {
        let mut statuses =
            self.peers.iterate_reachable(self.deadlines.tick).map(|peer| &peer.status);
        let kind = match statuses.find(|status| status.standing.get_node() == id) {
            _ if id == self.consensus.get_incarnation().get_node() => return None,
            None if self
                .list_foreign_replicas(self.deadlines.tick)
                .iter()
                .any(|it| it.id == id) =>
            {
                MemberFaultKind::OtherEpoch
            }
            None => MemberFaultKind::Unreachable,
            Some(status) if self.compute_relation(status) == Relation::Conflicting => {
                MemberFaultKind::ConflictingLog
            }
            Some(status) if !status.standing.can_write => MemberFaultKind::CannotWrite,
            Some(status) if status.disk_speed != DiskSpeed::Fast => MemberFaultKind::SlowDisk,
            Some(status) if !status.standing.is_voter => MemberFaultKind::Recovering,
            Some(_) => return None,
        };
        Some(MemberFault { id, kind })
    }

    fn is_refill_exhausted(&self) -> bool {
        let mut peers = self.consensus.list_members();
        peers.retain(|&node| node != self.consensus.get_incarnation().get_node());
        self.refill.is_exhausted(&peers)
    }

    /// See `GroupStatus::released_replicas`.
    fn list_released_replicas(&self, now: Instant) -> Vec<NodeId> {
        (self.peers.iterate_heard(now).chain(self.foreign_peers.iterate_heard(now)))
            .map(|peer| &peer.status)
            .filter(|status| {
                status.standing.states_release() && !status.extension.supports_exclusion
            })
            .map(|status| status.standing.get_node())
            .collect()
    }

    /// See `GroupStatus::history_sources`.
    fn list_history_sources(&self, now: Instant) -> Option<Vec<NodeId>> {
        let mut nodes = BTreeSet::from_iter(self.consensus.list_members());
        for Peer { status, .. } in self.peers.iterate_reachable(now) {
            match self.compute_relation(status) {
                Relation::Conflicting => nodes.remove(&status.standing.get_node()),
                _ => nodes.insert(status.standing.get_node()),
            };
        }
        nodes.remove(&self.consensus.get_incarnation().get_node());
        nodes.retain(|&node| self.refill.is_possible_source(node));
        (!self.refill.is_complete()).then(|| Vec::from_iter(nodes))
    }

    /// Returns the number of applied entries that are not on this replica's disk yet.
    fn count_unsynced_entries(&self) -> u64 {
        let synced_index = self.consensus.writes.get_synced_index();
        self.consensus.applied.position.index.saturating_sub(synced_index)
    }

    fn describe_wait(&self, obstacle: Option<&Obstacle>) -> Option<String> {
        let progress = &self.refill.progress;
        if let Some(error) = &self.consensus.decode_error {
            let index = self.consensus.applied.position.index + 1;
            Some(format!(
                "its archive to be moved aside, because entry {index} is invalid: {error}"
            ))
        } else if self.consensus.is_retired() {
            Some("`root join`, because its epoch is retired".to_owned())
        } else if let Some(error) = &self.write_error {
            Some(format!("the disk to accept writes: {error}"))
        } else if self.consensus.writes.is_full() {
            Some("the disk to finish its writes".to_owned())
        } else if self.write_timer.speed == DiskSpeed::Stalled {
            Some("a slow disk, whose writes take over 1 s".to_owned())
        } else if !self.consensus.is_voter() || self.get_leader().is_none() {
            Some(match obstacle {
                Some(Obstacle::LeaderExists) if self.consensus.is_voter() => {
                    "contact with the leader".to_owned()
                }
                Some(obstacle) => obstacle.to_string(),
                None => "an election, or the comparison of all logs".to_owned(),
            })
        } else if let Some(description) = self.rollback.describe_loss() {
            Some(description)
        } else if !progress.gaps.is_empty() {
            let count: u64 = progress.gaps.iter().map(|gap| gap.last_index - gap.after_index).sum();
            let source = match self.is_refill_exhausted() {
                true => "that no replica can read",
                false => "from the other replicas",
            };
            Some(format!("{count} entries of history {source}"))
        } else if self.write_timer.speed == DiskSpeed::Slow {
            Some("a slow disk, whose writes take over 500 ms".to_owned())
        } else {
            progress.is_checking.then(|| CHECKSUM_WAIT.to_owned())
        }
    }

    pub fn handle_admin(&mut self, now: Instant, request: AdminRequest) -> AdminResponse {
        let result = match request {
            AdminRequest::GetStatus => Ok(false),
            AdminRequest::Submit(command) => self.submit_command(now, command),
            AdminRequest::PrepareBranch => self.prepare_branch(now),
            AdminRequest::FetchHistory => {
                self.recovery.needs_history = true;
                Ok(self.refill.is_complete())
            }
        };
        self.process_output(now);
        let is_command_complete = match result {
            Ok(is_complete) => is_complete,
            Err(reason) => return AdminResponse::Refused(reason),
        };
        let mut replica = self.get_status();
        let mut retention_cycles = self.retention.get_retention_cycles(&self.consensus);
        let leader = self.find_leader_view(now);
        let is_leader_reachable = leader.is_some();
        if let Some(leader) = leader {
            replica.members = leader.settings.members;
            if self.retention.pending.is_none() {
                retention_cycles = leader.settings.retention_cycles;
            }
        }
        let statuses = self.peers.iterate_reachable(now).map(|peer| &peer.status);
        let heard_cycles = statuses
            .filter(|status| self.compute_relation(status).is_same_history())
            .map(|status| status.history.lineage.newest_cycle);
        AdminResponse::Accepted(GroupStatus {
            newest_heard_cycle: heard_cycles.fold(replica.newest_saved_cycle, Ord::max),
            replica,
            reachable: self.peers.list_standings(now).iter().map(|peer| peer.get_node()).collect(),
            history_sources: self.list_history_sources(now),
            retirer: self
                .consensus
                .applied
                .group
                .epoch
                .find_retirer()
                .filter(|_| self.is_retired()),
            min_cycle: self.get_min_cycle(),
            is_blocked_by_full_disks: self.list_blocked_members(now).is_some(),
            released_replicas: self.list_released_replicas(now),
            retention_cycles,
            common_cycles: self.list_common_cycles(now),
            is_retention_pending: self.retention.pending.is_some(),
            is_command_complete,
            is_leader_reachable,
            has_saved_in_epoch: self
                .get_newest_saved()
                .is_some_and(|saved| saved.epoch == self.get_epoch()),
            is_log_restored: self.is_restored() || self.get_standing().is_blank,
        })
    }
}
