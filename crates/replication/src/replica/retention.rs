//! Decides which history has expired, also while full disks keep the log from being written.
//!
//! The limit counts saved cycles, and no clock. The leader logs the resulting cycle as
//! `Payload::Expiry`, so that all replicas agree on which history is expired and which is missing.

use std::time::Duration;

use trackmesh_types::Cycle;

use crate::{
    Payload, PendingRetention,
    consensus::Consensus,
    disk::{Disk, Maintenance, MaintenanceRequest, Task},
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

impl RetentionState {
    pub(super) fn get_retention_cycles(&self, consensus: &Consensus) -> Option<u64> {
        let saved = consensus.applied.group.retention_cycles;
        self.pending.map_or(saved, |pending| pending.retention_cycles)
    }

    /// Returns the cycle before which this replica does not refill its history.
    pub(super) fn get_expired_before(&self, consensus: &Consensus) -> Cycle {
        consensus.applied.group.expired_before.max(self.get_unlogged_expiry())
    }

    fn get_unlogged_expiry(&self) -> Cycle {
        let pending = self.pending.map_or(Cycle(0), |pending| pending.expired_before);
        pending.max(self.announced_expiry)
    }
}

/// Changes the retention of a replica, through its log or on its own disk.
pub(super) struct Retention<'a> {
    pub state: &'a mut RetentionState,
    pub consensus: &'a mut Consensus,
    pub disk: &'a mut Disk,
}

impl Retention<'_> {
    /// Applies a limit that supersedes those of the entries up to `applied_index`.
    pub(super) fn accept_pending_retention(
        &mut self,
        retention_cycles: Option<u64>,
        applied_index: u64,
    ) {
        if let Some(retention_cycles) = retention_cycles {
            self.disk.push_task(Task::FindExpiry { retention_cycles });
        }
        let expired_before = self.state.get_unlogged_expiry();
        self.set_pending_retention(Some(PendingRetention {
            retention_cycles,
            expired_before,
            applied_index,
        }));
    }

    /// Applies `expiry`, if the pending limit is still the `retention_cycles` that it follows from.
    pub(super) fn extend_pending_expiry(&mut self, retention_cycles: u64, expiry: Cycle) {
        if let Some(pending) = self.state.pending
            && pending.retention_cycles == Some(retention_cycles)
        {
            let expired_before = pending.expired_before.max(expiry);
            self.set_pending_retention(Some(PendingRetention { expired_before, ..pending }));
        }
    }

    /// On a leader: logs the limit, in place of a pending one.
    pub(super) fn propose_retention(&mut self, retention_cycles: Option<u64>) {
        let pending = self.state.pending;
        let saved_cycles = self.consensus.applied.group.retention_cycles;
        // The entry also tells the other holders of a pending limit that it is superseded.
        if retention_cycles != self.consensus.find_unapplied_retention().unwrap_or(saved_cycles)
            || pending.is_some_and(|pending| pending.retention_cycles != retention_cycles)
        {
            self.consensus.propose_payload(Payload::Retention(retention_cycles));
        }
        self.set_pending_retention(
            pending.map(|pending| PendingRetention { retention_cycles, ..pending }),
        );
    }

    pub(super) fn request_maintenance(&mut self) {
        self.disk.push_task(Task::Maintain(MaintenanceRequest {
            retention_cycles: self.state.get_retention_cycles(self.consensus),
            saved_expiry: self.consensus.applied.group.expired_before,
            unlogged_expiry: self.state.get_unlogged_expiry(),
        }));
    }

    pub(super) fn update_retention(&mut self, maintenance: &Maintenance) {
        let &Maintenance { retention_cycles, own_expiry, .. } = maintenance;
        self.state.deletion_limit = maintenance.deletion_limit;
        self.state.time_until_full = maintenance.time_until_full;
        let saved_cycles = self.consensus.applied.group.retention_cycles;
        let is_superseded = |pending: PendingRetention| {
            pending.retention_cycles != saved_cycles
                && pending.applied_index < self.consensus.retention_index
        };
        // A follower learns this from the status of its leader.
        if self.consensus.is_ready_leader() && self.state.pending.is_some_and(is_superseded) {
            self.set_pending_retention(None);
        }
        let applied = &self.consensus.applied;
        let (applied_index, saved_expiry) = (applied.position.index, applied.group.expired_before);
        // The limit may have changed during the job, or an entry that is not applied may change it.
        if self.consensus.is_ready_leader()
            && retention_cycles == self.state.get_retention_cycles(self.consensus)
            && self.consensus.node.raft.raft_log.last_index() == applied_index
        {
            let expiry = own_expiry.max(self.state.get_expired_before(self.consensus));
            if retention_cycles == applied.group.retention_cycles && expiry == saved_expiry {
                self.set_pending_retention(None);
            }
            self.propose_retention(retention_cycles);
            if expiry > saved_expiry {
                self.consensus.propose_payload(Payload::Expiry(expiry));
            }
        }
    }

    pub(super) fn set_pending_retention(&mut self, pending: Option<PendingRetention>) {
        if std::mem::replace(&mut self.state.pending, pending) != pending {
            self.disk.push_task(Task::SavePendingRetention(pending));
        }
    }
}
