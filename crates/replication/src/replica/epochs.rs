//! The part of a replica in the start and the end of epochs, and what it hears of other epochs.
//!
//! Of another epoch it takes only statuses, and they do not change its log. They end only the vote of
//! an only member, which no other replica could keep from saving on an old disk.

use std::collections::BTreeSet;

use trackmesh_types::{Cycle, EpochId, ForeignReplica, Instant, NodeId};

use super::Replica;
use crate::{
    EpochState, Incarnation, MAX_MEMBER_COUNT, Payload,
    peers::{Peer, Peers, Status},
    recovery::Obstacle,
    relation::{CycleSample, Relation},
};

impl Replica {
    /// Returns the pinned epoch, which is constant for the life of the replica.
    pub fn get_epoch(&self) -> EpochId {
        self.consensus.epoch
    }

    /// Returns the lowest cycle that the epoch may save.
    pub fn get_min_cycle(&self) -> Cycle {
        self.consensus.applied.group.epoch.min_cycle
    }

    /// Returns the index of the range of track IDs for an epoch whose parent has `parent_index`.
    ///
    /// Each station has a residue class of the indexes, and an epoch takes one from that of its lowest
    /// member. If two epochs with the same lowest member save at once, that station has left the first,
    /// so the second has one more earlier epoch, and takes a later index.
    pub fn select_id_range(&self, parent_index: u64) -> u64 {
        let state @ EpochState { former_members, .. } = &self.consensus.applied.group.epoch;
        let members = self.consensus.applied.group.membership.list_nodes();
        let rank = former_members.iter().filter(|&id| Some(id) < members.iter().min()).count();
        let class_count = (former_members.len() + members.len()).max(MAX_MEMBER_COUNT);
        let reported = self.peers.iterate_heard(self.deadlines.tick);
        let reported = reported.flat_map(|peer| &peer.status.earlier_epochs);
        let earlier_epochs = BTreeSet::from_iter(
            state.list_superseded().chain(&self.earlier_epochs).chain(reported),
        );
        let generation = (earlier_epochs.len().saturating_sub(1))
            .max((parent_index as usize).saturating_sub(rank).div_ceil(class_count));
        (generation * class_count + rank + 1) as u64
    }

    /// Returns whether the epoch has yet to save its first picture. Another epoch can then have
    /// saved any cycle up to the present one.
    pub fn may_lack_saved_cycles(&self) -> bool {
        self.consensus.is_epoch_unused()
    }

    /// Reports another epoch whose global scope reaches this node over the mesh.
    pub fn set_mesh_epoch(&mut self, epoch: Option<EpochId>) {
        self.mesh_epoch = epoch;
    }

    /// Returns another history that saves while the own does, if a replica of the own hears one. It
    /// has the own epoch if their logs conflict.
    pub fn find_conflicting_epoch(&self, now: Instant) -> Option<EpochId> {
        let reported =
            || self.peers.iterate_heard(now).find_map(|Peer { status, .. }| status.rival_epoch);
        self.find_rival_epoch(now).or_else(reported).filter(|_| self.has_majority(now))
    }

    /// Returns another saving history that this replica hears itself.
    pub(super) fn find_rival_epoch(&self, now: Instant) -> Option<EpochId> {
        let is_conflicting = |peer: &&Peer| {
            peer.status.is_saving && self.compute_relation(&peer.status) == Relation::Conflicting
        };
        let foreign = self.foreign_peers.iterate_heard(now).filter(|peer| peer.status.is_saving);
        let mut rivals = foreign.chain(self.peers.iterate_heard(now).filter(is_conflicting));
        rivals.next().map(|peer| peer.status.epoch).or(self.mesh_epoch)
    }

    pub(super) fn list_foreign_replicas(&self, now: Instant) -> Vec<ForeignReplica> {
        let describe = |Peer { status, .. }: &Peer| ForeignReplica {
            id: status.standing.get_node(),
            epoch: status.epoch,
            is_saving: status.is_saving,
            newest_saved_cycle: status.history.lineage.newest_cycle,
        };
        self.foreign_peers.iterate_heard(now).map(describe).collect()
    }

    pub(super) fn handle_foreign_status(
        &mut self,
        now: Instant,
        sender: Incarnation,
        status: Status,
    ) {
        let own = self.consensus.get_incarnation();
        if status.standing.incarnation != sender {
            return;
        }
        if status.extension.superseded_epochs.contains(&self.get_epoch().0) {
            self.yield_to_successor(now, Obstacle::Superseded(status.epoch));
        }
        if let (index @ 1.., None) = self.find_common_sample(&status) {
            self.read_sample(sender.get_node(), index);
        }
        let own_cycle = self.consensus.applied.picture.as_ref().map(|picture| picture.cycle);
        self.foreign_peers.record_lag(now, &status, own_cycle);
        if self.foreign_peers.record_status(now, own, status) {
            self.send_status(now, sender.get_node());
        }
    }

    /// Stops an only member whose log lacks its replacement by the sender of `status`. If each log has
    /// replaced the other station, neither is known to be the later one.
    pub(super) fn check_replacement(&mut self, now: Instant, status: &Status) {
        let node = status.standing.get_node();
        if !status.extension.has_replaced_receiver || self.list_former_members().contains(&node) {
            return;
        }
        // A voter that is only behind is about to receive the end of its replacement.
        let relation = self.compute_relation(status);
        if relation == Relation::Conflicting
            || (relation == Relation::Ahead && !self.consensus.is_voter())
        {
            self.yield_to_successor(now, Obstacle::Replaced(node));
        }
    }

    /// Ends the vote of an only member until its process ends, or a leader admits it again.
    fn yield_to_successor(&mut self, now: Instant, obstacle: Obstacle) {
        if !self.is_only_member() || self.consensus.is_retired() {
            return;
        }
        if self.recovery.succession.is_none() {
            if self.consensus.applied.picture.is_some() {
                tracing::error!("stopping on an old disk, and waiting for {obstacle}");
            }
            let term = self.get_term();
            self.borrow_recovery().renew_incarnation(now, term);
        }
        self.recovery.succession = Some(obstacle);
    }

    pub(super) fn is_only_member(&self) -> bool {
        self.consensus.list_members() == [self.consensus.get_incarnation().get_node()]
    }

    /// Returns the stations that an operator has replaced or omitted, or none in a retired epoch.
    pub(super) fn list_former_members(&self) -> &[NodeId] {
        let state = &self.consensus.applied.group.epoch;
        if state.is_retired { &[] } else { &state.former_members }
    }

    /// Returns the table with the newest status of `node`.
    pub(super) fn select_peers(&self, node: NodeId) -> &Peers {
        let get_receipt_time = |peers: &&Peers| peers.get_peer(node).map(|peer| peer.received_at);
        std::cmp::max_by_key(&self.foreign_peers, &self.peers, get_receipt_time)
    }

    /// Returns the last applied entry that the log of the foreign `peer` has too, and its sample.
    fn find_common_sample(&self, peer: &Status) -> (u64, Option<CycleSample>) {
        let common_index =
            self.consensus.compute_lineage().find_common_index(&peer.history.lineage);
        let index = common_index.min(self.consensus.applied.position.index);
        let sample = self.recovery.history.samples.get(&peer.standing.get_node());
        (index, sample.copied().filter(|sample| sample.index == index))
    }

    /// Returns `GroupStatus::common_cycles`.
    pub(super) fn list_common_cycles(&self, now: Instant) -> Vec<(EpochId, Cycle)> {
        let find_cycle = |Peer { status, .. }: &Peer| {
            Some((status.epoch, self.find_common_sample(status).1?.cycle?))
        };
        self.foreign_peers.iterate_heard(now).filter_map(find_cycle).collect()
    }

    /// Returns `StatusExtension::superseded_epochs` for the receiver `to`.
    pub(super) fn list_superseded_epochs(&self, now: Instant, to: NodeId) -> Vec<u64> {
        let state = &self.consensus.applied.group.epoch;
        let is_needed = state.id == self.get_epoch()
            && !state.is_retired
            && (std::ptr::eq(self.select_peers(to), &self.foreign_peers)
                || self.peers.iterate_heard(now).all(|peer| peer.status.standing.get_node() != to));
        state.list_superseded().filter(|_| is_needed).map(|epoch| epoch.0).collect()
    }

    /// Returns the earlier pins of this station that its log has yet to record.
    pub(super) fn list_unrecorded_epochs(&self) -> Vec<EpochId> {
        let recorded = &self.consensus.applied.group.epoch.superseded;
        let is_needed = self.consensus.is_voter() && recorded.len() < crate::MAX_EARLIER_COUNT;
        let unrecorded = self.earlier_epochs.iter().filter(|epoch| !recorded.contains(epoch));
        unrecorded.copied().filter(|_| is_needed).collect()
    }

    /// On a leader: logs one epoch that a voter has left for this one.
    pub(super) fn record_superseded_epoch(&mut self, now: Instant) {
        let last_index = self.consensus.node.raft.raft_log.last_index();
        if !self.is_leader() || self.consensus.applied.position.index < last_index {
            return;
        }
        let recorded = &self.consensus.applied.group.epoch.superseded;
        let reported =
            self.peers.iterate_reachable(now).flat_map(|peer| &peer.status.earlier_epochs);
        let mut epochs = self.list_unrecorded_epochs().into_iter().chain(reported.copied());
        let unrecorded = epochs.find(|epoch| !recorded.contains(epoch));
        drop(epochs);
        if let Some(epoch) = unrecorded.filter(|_| recorded.len() < crate::MAX_EARLIER_COUNT) {
            self.consensus.propose_payload(Payload::Supersession(epoch));
        }
    }

    /// Returns whether a new epoch can begin from the log on the disk. Has a better log copied from
    /// a replica that cannot write.
    pub(super) fn prepare_branch(&mut self, now: Instant) -> Result<bool, String> {
        // No log has a picture after the retirement.
        let result = match self.consensus.is_retired() && self.is_running() {
            true => Ok(()),
            false => self.borrow_recovery().prepare_branch(now),
        };
        let is_refilling = self.recovery.needs_history
            && !self.refill.is_complete()
            && !self.refill.is_exhausted(&[]);
        match result {
            Ok(()) => Ok(self.consensus.writes.is_empty() && !is_refilling),
            Err(Obstacle::LogCopy(_) | Obstacle::Unreachable(_)) => Ok(false),
            Err(Obstacle::LeaderExists) => Err("a leader exists, so no recovery is needed".into()),
            Err(Obstacle::BetterLog(node)) => {
                Err(format!("replica {node} has the best log: run the command there"))
            }
            Err(obstacle) => Err(format!("the recovery needs {obstacle}")),
        }
    }
}
