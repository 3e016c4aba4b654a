//! The status of a replica, and the commands of an operator.

use std::time::Duration;

use raft::StateRole;
use trackmesh_types::{Instant, NodeId, ReplicaState, ReplicaStatus, SECONDS_PER_DAY};

use super::Replica;
use crate::{
    AdminRequest, AdminResponse, Command, GroupStatus,
    admin::replace_member,
    message::Body,
    recovery::{Obstacle, RecoveryMode},
};

/// A leader drops a change of members that is not repeated within this time.
const MEMBER_REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

impl Replica {
    pub fn get_status(&self) -> ReplicaStatus {
        let is_voter = self.consensus.is_voter() && self.is_running();
        let members = self.consensus.applied.group.membership.list_nodes();
        // No other replica can save a cycle that the only one lacks, even while it cannot write.
        let is_only_member =
            self.is_initialized && members == [self.consensus.get_incarnation().get_node()];
        let knows_log = is_voter || (is_only_member && self.write_error.is_some());
        ReplicaStatus {
            state: match self.consensus.node.raft.state {
                _ if !is_voter => ReplicaState::Recovering,
                StateRole::Leader => ReplicaState::Leader,
                StateRole::Follower => ReplicaState::Follower,
                StateRole::PreCandidate | StateRole::Candidate => ReplicaState::Candidate,
            },
            leader: self.get_leader(),
            members,
            newest_saved_cycle: self
                .consensus
                .applied
                .picture
                .as_ref()
                .map(|picture| picture.cycle),
            history_complete: knows_log
                && self.refill.is_complete()
                && self.count_unsynced_entries() == 0,
            waiting_for: self.describe_wait(),
            disk_full_in_days: (self.retention.time_until_full)
                .map(|time| time.as_secs_f64() / SECONDS_PER_DAY),
        }
    }

    /// Returns the number of applied entries that are not on this replica's disk yet.
    fn count_unsynced_entries(&self) -> u64 {
        let synced_index = self.consensus.writes.get_synced_index();
        self.consensus.applied.position.index.saturating_sub(synced_index)
    }

    fn describe_wait(&self) -> Option<String> {
        let progress = &self.refill.progress;
        if let Some(error) = &self.consensus.decode_error {
            let index = self.consensus.applied.position.index + 1;
            Some(format!("an empty data directory, because entry {index} is invalid: {error}"))
        } else if let Some(error) = &self.write_error {
            Some(format!("the disk to accept writes: {error}"))
        } else if self.consensus.writes.is_full() {
            Some("the disk to finish its writes".to_owned())
        } else if !self.consensus.is_voter() || self.get_leader().is_none() {
            Some(match &self.recovery.obstacle {
                Some(Obstacle::LeaderExists) if self.consensus.is_voter() => {
                    "contact with the leader".to_owned()
                }
                Some(obstacle) => obstacle.to_string(),
                None => "an election, or the comparison of all logs".to_owned(),
            })
        } else if !progress.gaps.is_empty() {
            let count: u64 = progress.gaps.iter().map(|gap| gap.last_index - gap.after_index).sum();
            Some(format!("{count} entries of history from the other replicas"))
        } else if self.is_disk_slow {
            Some("a slow disk, whose last write took over 500 ms".to_owned())
        } else {
            progress.is_checking.then(|| "the check of the archive's checksums".to_owned())
        }
    }

    pub fn handle_admin(&mut self, now: Instant, request: AdminRequest) -> AdminResponse {
        let result = match request {
            AdminRequest::GetStatus => Ok(()),
            AdminRequest::Submit(command) => self.submit_command(now, command),
            AdminRequest::ForceRecovery => self.force_recovery(now),
        };
        self.process_output(now);
        if let Err(reason) = result {
            return AdminResponse::Refused(reason);
        }
        AdminResponse::Accepted(GroupStatus {
            replica: self.get_status(),
            reachable: self.peers.list_standings(now).iter().map(|peer| peer.get_node()).collect(),
            retention_cycles: self.retention.get_retention_cycles(&self.consensus),
            is_retention_pending: self.retention.pending.is_some(),
        })
    }

    fn submit_command(&mut self, now: Instant, command: Command) -> Result<(), String> {
        if let Command::ReplaceMember { old, new } = command {
            replace_member(&self.consensus.list_members(), old, new)?;
        }
        if self.is_leader() {
            self.execute_command(now, &command);
        } else if let Some(leader) = self.get_leader() {
            self.borrow_sender().send_body(leader, Body::Command(command));
        } else if let Command::SetRetention(cycle_count) = command {
            self.request_pending_retention(now, cycle_count);
        }
        Ok(())
    }

    pub(super) fn execute_command(&mut self, now: Instant, command: &Command) {
        if !self.is_leader() {
            return;
        }
        match *command {
            Command::ReplaceMember { old, new } => {
                let members = replace_member(&self.consensus.list_members(), old, new).ok();
                self.requested_members =
                    members.map(|members| (members, now + MEMBER_REQUEST_TIMEOUT));
            }
            Command::SetRetention(cycle_count) => {
                self.borrow_retention().propose_retention(cycle_count)
            }
        }
    }

    fn force_recovery(&mut self, now: Instant) -> Result<(), String> {
        if self.recovery.is_coordinating() {
            return Ok(());
        }
        match self.borrow_recovery().plan_round(now, RecoveryMode::Forced) {
            Ok(round) => {
                self.borrow_recovery().start_round(now, round);
                Ok(())
            }
            Err(Obstacle::LeaderExists) => Err("a leader exists, so no recovery is needed".into()),
            Err(Obstacle::BetterLog(node)) => {
                Err(format!("replica {node} has the best log: run the command there"))
            }
            Err(obstacle) => Err(format!("the recovery needs {obstacle}")),
        }
    }

    /// Takes the request of an operator while there is no leader. If full disks are the cause, every
    /// reachable replica applies the limit at once, which frees the space for its log entry.
    fn request_pending_retention(&mut self, now: Instant, retention_cycles: Option<u64>) {
        let standings = self.peers.list_standings(now);
        if self.write_error.is_none() && standings.iter().all(|standing| standing.can_write) {
            return;
        }
        let nodes: Vec<NodeId> = standings.iter().map(|standing| standing.get_node()).collect();
        for node in nodes {
            self.borrow_sender().send_body(node, Body::PendingRetention(retention_cycles));
        }
        self.borrow_retention().accept_pending_retention(retention_cycles);
    }
}
