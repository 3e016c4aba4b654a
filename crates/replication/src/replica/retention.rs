//! Decides which history has expired, also while full disks keep the log from being written.
//!
//! The limit counts saved cycles, and no clock. The leader logs the resulting cycle as
//! `Payload::Expiry`, so that all replicas agree on which history is expired and which is missing.

use std::time::Duration;

use trackmesh_types::{Cycle, Instant, NodeId};

use super::Replica;
use crate::{
    Payload, PendingRetention,
    disk::{Maintenance, MaintenanceRequest, Task},
    message::Body,
};

#[derive(Default)]
pub(super) struct RetentionState {
    pub pending: Option<PendingRetention>,
    /// This replica deletes the earlier cycles.
    pub deletion_limit: Cycle,
    /// The `deletion_limit` of the leader, as heard while this replica could not write.
    pub announced_expiry: Cycle,
    pub time_until_full: Option<Duration>,
}

impl Replica {
    pub(super) fn get_retention_cycles(&self) -> Option<u64> {
        let saved = self.consensus.applied.group.retention_cycles;
        self.retention.pending.map_or(saved, |pending| pending.retention_cycles)
    }

    /// Returns the cycle before which this replica does not refill its history.
    pub(super) fn get_expired_before(&self) -> Cycle {
        self.consensus.applied.group.expired_before.max(self.get_unlogged_expiry())
    }

    fn get_unlogged_expiry(&self) -> Cycle {
        let pending = self.retention.pending.map_or(Cycle(0), |pending| pending.expired_before);
        pending.max(self.retention.announced_expiry)
    }

    /// Takes the request of an operator while there is no leader. If full disks are the cause, every
    /// reachable replica applies the limit at once, which frees the space for its log entry.
    pub(super) fn request_pending_retention(
        &mut self,
        now: Instant,
        retention_cycles: Option<u64>,
    ) {
        let standings = self.peers.list_standings(now);
        if self.write_error.is_none() && standings.iter().all(|standing| standing.can_write) {
            return;
        }
        let nodes: Vec<NodeId> = standings.iter().map(|standing| standing.get_node()).collect();
        for node in nodes {
            self.send_body(node, Body::PendingRetention(retention_cycles));
        }
        self.accept_pending_retention(retention_cycles);
    }

    pub(super) fn accept_pending_retention(&mut self, retention_cycles: Option<u64>) {
        if self.get_leader().is_none() {
            if let Some(retention_cycles) = retention_cycles {
                self.disk.push_task(Task::FindExpiry { retention_cycles });
            }
            let expired_before = self.get_unlogged_expiry();
            let applied_index = self.consensus.applied.position.index;
            self.set_pending_retention(Some(PendingRetention {
                retention_cycles,
                expired_before,
                applied_index,
            }));
        }
    }

    /// Applies `expiry`, if the pending limit is still the `retention_cycles` that it follows from.
    pub(super) fn extend_pending_expiry(&mut self, retention_cycles: u64, expiry: Cycle) {
        if let Some(pending) = self.retention.pending
            && pending.retention_cycles == Some(retention_cycles)
        {
            let expired_before = pending.expired_before.max(expiry);
            self.set_pending_retention(Some(PendingRetention { expired_before, ..pending }));
        }
    }

    /// On a leader: logs the limit, in place of a pending one.
    pub(super) fn propose_retention(&mut self, retention_cycles: Option<u64>) {
        if retention_cycles != self.consensus.applied.group.retention_cycles {
            self.consensus.propose_payload(Payload::Retention(retention_cycles));
        }
        let pending = self.retention.pending;
        self.set_pending_retention(
            pending.map(|pending| PendingRetention { retention_cycles, ..pending }),
        );
    }

    pub(super) fn request_maintenance(&mut self) {
        self.disk.push_task(Task::Maintain(MaintenanceRequest {
            retention_cycles: self.get_retention_cycles(),
            saved_expiry: self.consensus.applied.group.expired_before,
            unlogged_expiry: self.get_unlogged_expiry(),
        }));
    }

    pub(super) fn update_retention(&mut self, maintenance: &Maintenance) {
        let &Maintenance { retention_cycles, own_expiry, .. } = maintenance;
        self.retention.deletion_limit = maintenance.deletion_limit;
        self.retention.time_until_full = maintenance.time_until_full;
        let applied = &self.consensus.applied;
        let (applied_index, saved_expiry) = (applied.position.index, applied.group.expired_before);
        // The limit may have changed during the job, or an entry that is not applied may change it.
        if self.is_leader()
            && retention_cycles == self.get_retention_cycles()
            && self.consensus.node.raft.raft_log.last_index() == applied_index
        {
            let expiry = own_expiry.max(self.get_expired_before());
            if retention_cycles == applied.group.retention_cycles && expiry == saved_expiry {
                self.set_pending_retention(None);
            }
            self.propose_retention(retention_cycles);
            if expiry > saved_expiry {
                self.consensus.propose_payload(Payload::Expiry(expiry));
            }
        }
        // Once another replica leads, an operator can set a newer limit, which this one must not undo.
        let own_node = self.consensus.get_incarnation().get_node();
        if self.get_leader().is_some_and(|leader| leader != own_node)
            && self.retention.pending.is_some_and(|pending| pending.applied_index < applied_index)
        {
            self.set_pending_retention(None);
        }
    }

    fn set_pending_retention(&mut self, pending: Option<PendingRetention>) {
        if std::mem::replace(&mut self.retention.pending, pending) != pending {
            self.disk.push_task(Task::SavePendingRetention(pending));
        }
    }
}
