//! When a leader excludes absent members, so that the others can restart without them.
//!
//! Any time is safe (`recovery`). The choice only decides which later faults stop the saving.

use trackmesh_types::{Instant, NodeId};

use super::Replica;
use crate::{
    peers::{DiskSpeed, Status},
    recovery::can_elect_leader,
};

impl Replica {
    /// Returns the members that this replica does not reach, and that are not excluded yet.
    pub fn list_absent_members(&self) -> Vec<NodeId> {
        self.absences.list_nodes()
    }

    /// Reports that no process has the port of the absent member `node`. Its vote has then ended,
    /// so its exclusion need not wait.
    pub fn record_closed_port(&mut self, node: NodeId) {
        self.absences.expire_timeout(node);
    }

    pub(super) fn update_absences(&mut self, now: Instant) {
        let own = self.consensus.get_incarnation().get_node();
        let is_present = |node: NodeId| {
            let mut peers =
                self.peers.iterate_reachable(now).chain(self.foreign_peers.iterate_heard(now));
            node == own || peers.any(|peer| peer.status.standing.get_node() == node)
        };
        let voters = self.consensus.applied.group.membership.voters.iter();
        let nodes = voters.filter(|voter| !voter.is_excluded()).map(|voter| voter.get_node());
        let absent = Vec::from_iter(nodes.filter(|&node| !is_present(node)));
        // Without a majority, this replica may itself be the one that is cut off.
        self.absences.set_unreachable(now, if self.has_majority(now) { &absent } else { &[] });
    }

    /// Returns the members to exclude now. Every commit then needs a majority among the others, so
    /// that majority must be healthy.
    pub(super) fn plan_exclusions(&self, now: Instant) -> Vec<NodeId> {
        let membership = &self.consensus.applied.group.membership;
        let statuses = Vec::from_iter(self.peers.iterate_reachable(now).map(|peer| &peer.status));
        let speeds = statuses.iter().map(|status| (status.standing, status.disk_speed));
        let fast_standings = Vec::from_iter(
            (speeds.chain([(self.get_standing(), self.write_timer.speed)]))
                .filter_map(|(standing, speed)| (speed == DiskSpeed::Fast).then_some(standing)),
        );
        let absent = self.absences.list_nodes();
        // A release without exclusions names no absent member, so it keeps its tier from having any.
        let agrees = |status: &&Status| {
            let node = status.standing.get_node();
            !membership.voters.iter().any(|it| it.get_node() == node && !it.is_excluded())
                || absent.iter().all(|id| status.extension.absent_members.contains(&id.0.into()))
        };
        let is_due = self.absences.is_expired(now)
            && statuses.iter().all(agrees)
            && can_elect_leader(membership, &fast_standings);
        if is_due { absent } else { Vec::new() }
    }
}
