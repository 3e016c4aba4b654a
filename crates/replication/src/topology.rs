//! What the distances between replicas imply: who relays entries, and who leads.
//!
//! Shore stations lie along a coast, so the radio paths from one of them to the others overlap. A
//! copy for each follower would cross the first links four times.

use std::time::Duration;

use trackmesh_types::NodeId;

use crate::Incarnation;

/// A leader hands over only to a replica whose distances sum to less than this share of its own,
const HANDOVER_SHARE: f64 = 0.75;
/// and by more than this many milliseconds, which excludes a backbone.
const HANDOVER_MARGIN_MS: f64 = 80.0;
/// The time in which a relay reassembles an entry and queues it again.
const RELAY_DELAY: Duration = Duration::from_millis(1);

/// The round trip without queues from one replica to each that it reaches, in milliseconds.
#[derive(Clone, Debug, Default)]
pub struct Distances(pub Vec<(NodeId, u16)>);

impl Distances {
    fn find_distance(&self, node: NodeId) -> Option<u16> {
        self.0.iter().find(|&&(other, _)| other == node).map(|&(_, distance)| distance)
    }
}

/// One edge of a relay tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hop {
    pub parent: NodeId,
    pub receiver: Incarnation,
    /// 1 for a child of the leader.
    pub depth: u8,
}

/// The replicas whose distances are known, the own one first.
pub struct Topology(pub Vec<(NodeId, Distances)>);

impl Topology {
    fn find_distance(&self, from: NodeId, to: NodeId) -> Option<u16> {
        self.0.iter().find(|&&(node, _)| node == from)?.1.find_distance(to)
    }

    /// Returns a minimum spanning tree (Prim's algorithm) from `root` to `receivers`. A receiver
    /// that no replica reaches is a child of `root`.
    pub fn plan_tree(&self, root: NodeId, receivers: &[Incarnation]) -> Vec<Hop> {
        let mut hops: Vec<Hop> = Vec::new();
        loop {
            let parents = hops.iter().map(|hop| (hop.receiver.get_node(), hop.depth));
            let is_open =
                |receiver: &&Incarnation| hops.iter().all(|hop| hop.receiver != **receiver);
            let edges = parents.chain([(root, 0)]).flat_map(|(parent, depth)| {
                let create_hop = move |&receiver| Hop { parent, receiver, depth: depth + 1 };
                receivers.iter().filter(is_open).map(create_hop)
            });
            let get_cost = |hop: &Hop| {
                let distance = self.find_distance(hop.parent, hop.receiver.get_node());
                (distance.unwrap_or(u16::MAX), hop.depth, hop.receiver)
            };
            match edges.min_by_key(get_cost) {
                Some(hop) => hops.push(hop),
                None => return hops,
            }
        }
    }

    /// For a backbone, on which `root` sends its copies in the order of `receivers`, each for
    /// `airtime`. Returns a receiver that would have its copy from the first one before the last of
    /// those copies arrives. The first two always have theirs directly, so a majority needs no relay.
    pub fn select_relayed_receiver(
        &self,
        root: NodeId,
        receivers: &[NodeId],
        airtime: Duration,
    ) -> Option<NodeId> {
        let [relay, _, candidates @ ..] = receivers else { return None };
        let find_delay =
            |from, to| Some(Duration::from_millis(self.find_distance(from, to)?.into()) / 2);
        let departure = 2 * airtime + find_delay(root, *relay)? + RELAY_DELAY;
        let is_earlier = |&&candidate: &&NodeId| {
            let delays = find_delay(*relay, candidate).zip(find_delay(root, candidate));
            delays.is_some_and(|(relayed_delay, direct_delay)| {
                departure + relayed_delay < airtime * receivers.len() as u32 + direct_delay
            })
        };
        candidates.iter().rfind(is_earlier).copied()
    }

    /// Returns the most central of `voters`, if it is much more so than `leader`.
    pub fn find_better_leader(
        &self,
        leader: NodeId,
        voters: &[Incarnation],
    ) -> Option<Incarnation> {
        let sum_distances = |node: NodeId| {
            let others = voters.iter().map(|voter| voter.get_node()).filter(|&other| other != node);
            others.map(|other| self.find_distance(node, other).map(u32::from)).sum::<Option<u32>>()
        };
        let own_sum = f64::from(sum_distances(leader)?);
        let sums =
            voters.iter().filter_map(|&voter| Some((sum_distances(voter.get_node())?, voter)));
        let (sum, voter) = sums.min()?;
        (f64::from(sum) < (own_sum * HANDOVER_SHARE).min(own_sum - HANDOVER_MARGIN_MS))
            .then_some(voter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns five replicas on a line, `spacing_ms` apart, with their incarnations.
    fn create_line(spacing_ms: u16) -> (Topology, Vec<Incarnation>) {
        let list_distances = |from: u16| {
            let others = (0..5).filter(|&to| to != from);
            Distances(others.map(|to| (NodeId(to), from.abs_diff(to) * spacing_ms)).collect())
        };
        let topology = Topology((0..5).map(|node| (NodeId(node), list_distances(node))).collect());
        (topology, (0..5).map(NodeId).map(Incarnation::first).collect())
    }

    #[test]
    fn entries_pass_along_a_line_and_around_a_silent_replica() {
        let (mut topology, voters) = create_line(40);
        let list_edges = |topology: &Topology| {
            let hops = topology.plan_tree(NodeId(0), &voters[1..]).into_iter();
            hops.map(|hop| (hop.parent.0, hop.receiver.get_node().0)).collect::<Vec<_>>()
        };
        assert_eq!(list_edges(&topology), [(0, 1), (1, 2), (2, 3), (3, 4)]);
        topology.0.remove(1);
        assert_eq!(list_edges(&topology), [(0, 1), (0, 2), (2, 3), (3, 4)]);
    }

    #[test]
    fn only_a_leader_at_the_end_of_a_slow_line_hands_over() {
        let (radio, voters) = create_line(40);
        assert_eq!(radio.find_better_leader(NodeId(0), &voters), Some(voters[2]));
        assert_eq!(radio.find_better_leader(NodeId(1), &voters), None);
        assert_eq!(create_line(4).0.find_better_leader(NodeId(0), &voters), None);
    }
}
