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

/// The `applied_index` of a pending limit exceeds the log of a leader by at most this many entries,
/// unless a forced recovery has discarded committed ones.
const MAX_PENDING_INDEX_LEAD: u64 = 32;

#[derive(Default)]
pub(super) struct RetentionState {
    pub pending: Option<PendingRetention>,
    /// The last value of `pending` that this process has written to the disk.
    pub stored_pending: Option<PendingRetention>,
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

    /// Bounds the number of entries that a leader whose log ends at `leader_index` needs to
    /// supersede the pending limit.
    pub(super) fn clamp_pending_index(&mut self, leader_index: u64) {
        let max_index = leader_index.saturating_add(MAX_PENDING_INDEX_LEAD);
        self.set_pending_retention(self.state.pending.map(|pending| PendingRetention {
            applied_index: pending.applied_index.min(max_index),
            ..pending
        }));
    }

    /// On a leader: logs the limit, in place of a pending one. A limit that equals the saved one
    /// needs an entry too, because only that supersedes the pending limit of an absent replica.
    pub(super) fn propose_retention(&mut self, retention_cycles: Option<u64>) {
        let pending = self.state.pending;
        if self.consensus.find_unapplied_retention() != Some(retention_cycles) {
            self.consensus.propose_payload(Payload::Retention(retention_cycles));
        }
        self.set_pending_retention(
            pending.map(|pending| PendingRetention { retention_cycles, ..pending }),
        );
    }

    pub(super) fn request_maintenance(&mut self) {
        if self.state.stored_pending != self.state.pending {
            self.disk.push_task(Task::SavePendingRetention(self.state.pending));
        }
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
        // A follower learns from the status of its leader that its pending limit is superseded.
        if !self.consensus.is_ready_leader() {
            return;
        }
        let Consensus { applied, retention_index, node, .. } = &*self.consensus;
        let (applied_index, saved_expiry) = (applied.position.index, applied.group.expired_before);
        let is_log_applied = node.raft.raft_log.last_index() == applied_index;
        let needs_entry =
            self.state.pending.is_some_and(|pending| pending.applied_index >= *retention_index);
        // A limit that was logged stays pending until its expiry is logged too.
        let is_obsolete = |pending: PendingRetention| {
            pending.retention_cycles != applied.group.retention_cycles
                || pending.expired_before <= saved_expiry
        };
        if !needs_entry && self.state.pending.is_some_and(is_obsolete) {
            self.set_pending_retention(None);
        }
        // The limit may have changed during the job, or an entry that is not applied may change it.
        if retention_cycles == self.state.get_retention_cycles(self.consensus)
            && self.consensus.find_unapplied_retention().is_none()
            && (is_log_applied || needs_entry)
        {
            let expiry = own_expiry.max(self.state.get_expired_before(self.consensus));
            if needs_entry {
                self.clamp_pending_index(applied_index);
                self.propose_retention(retention_cycles);
            }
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
