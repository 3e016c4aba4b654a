//! Which nodes are joined to which in each cycle, and where the root majority is.

use petgraph::{
    algo::{has_path_connecting, kosaraju_scc},
    graph::{DiGraph, NodeIndex},
    graphmap::DiGraphMap,
    unionfind::UnionFind,
    visit::{Dfs, Reversed},
};
use rayon::prelude::*;
use trackmesh_scenario::{self as scenario, LinkFaults, Network};
use trackmesh_types::NodeId;

use super::limits::GRACE_CYCLES;
use crate::{
    history::{History, Interval, RadarClient, Step, to_index},
    recording::FaultAction,
};

/// A replica whose syncs take longer does not count as able to write.
const MAX_SYNC_DELAY_MS: f64 = 500.0;
/// A majority excludes a replica that it has not reached for this long.
const EXCLUSION_CYCLES: Step = 30;

/// Names a set of nodes by the index of one member.
type Component = u16;

/// The meaning of "connected" for one sequence of pictures.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Vantage {
    /// Joined to the root majority.
    Global,
    /// Joined to the node that serves a partial picture.
    Partition(NodeId),
}

#[derive(Clone, Copy)]
struct NodeLinks {
    /// The nodes that running nodes and usable links join to this one. `None` unless it runs.
    usable: Option<Component>,
    /// The nodes that can exchange any frame with this one, named by the smallest index.
    reachable: Component,
    can_reach_root: bool,
    can_reach_majority: bool,
    is_cut_off: bool,
}

struct StepLinks {
    nodes: Vec<NodeLinks>,
    /// The links between different values of `NodeLinks::reachable`.
    one_way_links: DiGraphMap<Component, ()>,
    majority: Option<Component>,
}

pub struct Connectivity {
    steps: Vec<StepLinks>,
}

impl Connectivity {
    pub fn compute(history: &History, step_count: Step) -> Self {
        let network = Network::new(&history.scenario);
        let mut steps: Vec<_> = (0..step_count)
            .into_par_iter()
            .map_with(network, |network, step| {
                network.advance_to(step);
                compute_links(history, network)
            })
            .collect();
        let mut majority_tracker = MajorityTracker::new(history);
        for (links, step) in steps.iter_mut().zip(0..) {
            links.majority = majority_tracker.find_majority(step, &links.nodes);
        }
        Self { steps }
    }

    fn get_links(&self, node: NodeId, step: Step) -> Option<&NodeLinks> {
        self.steps.get(step as usize)?.nodes.get(to_index(node))
    }

    pub fn has_majority(&self, step: Step) -> bool {
        self.steps.get(step as usize).is_some_and(|links| links.majority.is_some())
    }

    /// Returns a value that is equal for nodes that are joined, or `None` if `node` does not run.
    pub fn get_component(&self, node: NodeId, step: Step) -> Option<Component> {
        self.get_links(node, step)?.usable
    }

    pub fn is_connected(&self, vantage: Vantage, node: NodeId, step: Step) -> bool {
        let component = match vantage {
            Vantage::Global => self.steps.get(step as usize).and_then(|links| links.majority),
            Vantage::Partition(server) => self.get_component(server, step),
        };
        component.is_some() && component == self.get_component(node, step)
    }

    pub fn is_established(&self, vantage: Vantage, node: NodeId, step: Step) -> bool {
        step >= GRACE_CYCLES
            && (step - GRACE_CYCLES..=step).all(|step| self.is_connected(vantage, node, step))
    }

    /// Returns whether `client` has been subscribed, and its radar connected, for the 10 cycles
    /// before `step` and in it.
    pub fn is_served(&self, client: &RadarClient, step: Step) -> bool {
        const JOIN_CYCLES: Step = 10;
        let is_joined = |step| {
            client.lifetime.covers(step)
                && client.radar.is_some_and(|id| self.is_connected(Vantage::Global, id, step))
        };
        step >= JOIN_CYCLES && (step - JOIN_CYCLES..=step).all(is_joined)
    }

    /// Returns whether `node` runs and cannot exchange any frame with a majority.
    pub fn is_cut_off(&self, node: NodeId, step: Step) -> bool {
        self.get_links(node, step).is_some_and(|links| links.usable.is_some() && links.is_cut_off)
    }

    /// Returns whether any frame of `node` can reach a replica, also over one-way links.
    pub fn can_reach_root(&self, node: NodeId, step: Step) -> bool {
        self.get_links(node, step).is_none_or(|links| links.can_reach_root)
    }

    /// Returns whether any frame of `node` can reach a node that is not cut off.
    pub fn can_reach_majority(&self, node: NodeId, step: Step) -> bool {
        self.get_links(node, step).is_none_or(|links| links.can_reach_majority)
    }

    /// Returns whether any frame of `sender` can reach `receiver`, also over one-way links.
    pub fn can_reach_node(&self, sender: NodeId, receiver: NodeId, step: Step) -> bool {
        let links = self.get_links(sender, step).zip(self.get_links(receiver, step));
        links.is_some_and(|(from, to)| {
            let graph = &self.steps[step as usize].one_way_links;
            from.reachable == to.reachable
                || has_path_connecting(graph, from.reachable, to.reachable, None)
        })
    }

    /// Returns whether `node` can exchange any frame with the majority, or with the serving node.
    pub fn can_exchange_frames(&self, vantage: Vantage, node: NodeId, step: Step) -> bool {
        self.get_links(node, step).is_some_and(|links| match vantage {
            Vantage::Global => !links.is_cut_off,
            Vantage::Partition(server) => {
                self.get_links(server, step).is_some_and(|other| other.reachable == links.reachable)
            }
        })
    }

    /// Returns whether `node` is cut off in `step` and the step before, with the same nodes running.
    pub fn is_partition_unchanged(&self, node: NodeId, step: Step) -> bool {
        let list_members = |step: Step| {
            let nodes = &self.steps[step as usize].nodes;
            let component = nodes[to_index(node)].reachable;
            nodes.iter().map(move |links| links.usable.is_some() && links.reachable == component)
        };
        step > 0
            && self.is_cut_off(node, step - 1)
            && self.is_cut_off(node, step)
            && list_members(step - 1).eq(list_members(step))
    }

    /// Returns whether usable links join `server` in `step`, for the first time since their first
    /// contact, to a node of another partition.
    pub fn is_meeting_completed(&self, server: NodeId, step: Step) -> bool {
        let vantage = Vantage::Partition(server);
        let is_joined_first = |node: NodeId| {
            let is_marginal = |&step: &Step| {
                self.is_cut_off(server, step)
                    && self.can_exchange_frames(vantage, node, step)
                    && !self.is_connected(vantage, node, step)
            };
            (0..step).rev().find(|step| !is_marginal(step)).is_some_and(|before| {
                self.is_cut_off(server, before)
                    && self.is_cut_off(node, before)
                    && !self.can_exchange_frames(vantage, node, before)
            })
        };
        let nodes =
            (0..self.steps[step as usize].nodes.len()).map(|index| NodeId(index as u16 + 1));
        nodes.filter(|&node| self.is_connected(vantage, node, step)).any(is_joined_first)
    }
}

/// Returns the partitions and jams whose interval `is_active` accepts.
pub fn collect_link_faults(history: &History, is_active: impl Fn(&Interval) -> bool) -> LinkFaults {
    let mut faults = LinkFaults::default();
    for fault in history.faults.iter().filter(|fault| is_active(&fault.interval)) {
        let action = match fault.action {
            FaultAction::Partition { one_way } => scenario::FaultAction::Partition { one_way },
            FaultAction::Jam { loss } => scenario::FaultAction::Jam { loss },
            _ => continue,
        };
        faults.add(&action, &fault.nodes);
    }
    faults
}

fn is_disk_full(history: &History, root: NodeId, is_active: impl Fn(&Interval) -> bool) -> bool {
    history.faults.iter().any(|fault| {
        fault.action == FaultAction::DiskFull
            && is_active(&fault.interval)
            && fault.nodes.contains(&root)
    })
}

fn is_disk_slow(history: &History, root: NodeId, step: Step) -> bool {
    let faults = history.faults.iter();
    let active =
        faults.filter(|fault| fault.interval.overlaps(step) && fault.nodes.contains(&root));
    let delays_ms = active.map(|fault| match fault.action {
        FaultAction::SlowDisk { delay_ms } => delay_ms,
        _ => 0.0,
    });
    delays_ms.sum::<f64>() > MAX_SYNC_DELAY_MS
}

fn compute_links(history: &History, network: &Network) -> StepLinks {
    let step = network.get_step();
    let faults_at_any_time = collect_link_faults(history, |interval| interval.overlaps(step));
    let faults_throughout = collect_link_faults(history, |interval| interval.covers(step));
    let timelines = history.list_nodes().map(|node| history.get_timeline(node));
    let is_running: Vec<_> = timelines.clone().map(|node| node.is_running(step)).collect();
    let is_ever_running: Vec<_> = timelines.map(|node| node.is_ever_running(step)).collect();

    let node_count = is_running.len();
    let mut usable = UnionFind::<usize>::new(node_count);
    let mut graph = DiGraph::<(), ()>::new();
    let vertices: Vec<_> = (0..node_count).map(|_| graph.add_node(())).collect();
    for sender in history.list_nodes().filter(|&node| is_ever_running[to_index(node)]) {
        let from = to_index(sender);
        let backbone_peers = history.list_roots().filter(|_| from < history.scenario.roots.len());
        for receiver in network.list_in_reach(sender).into_iter().chain(backbone_peers) {
            let to = to_index(receiver);
            if is_ever_running[to] && network.can_deliver(sender, receiver, &faults_throughout) {
                graph.add_edge(vertices[from], vertices[to], ());
            }
            let is_new = is_running[from] && is_running[to] && !usable.equiv(from, to);
            if is_new && network.is_usable(sender, receiver, &faults_at_any_time) {
                usable.union(from, to);
            }
        }
    }

    let mut nodes: Vec<_> = (0..node_count)
        .map(|index| NodeLinks {
            usable: is_running[index].then(|| usable.find_mut(index) as Component),
            reachable: 0,
            can_reach_root: false,
            can_reach_majority: false,
            is_cut_off: true,
        })
        .collect();
    let writable_roots: Vec<NodeIndex> = (history.list_roots())
        .filter(|&root| is_ever_running[to_index(root)])
        .filter(|&root| !is_disk_full(history, root, |interval| interval.covers(step)))
        .map(|root| vertices[to_index(root)])
        .collect();
    for members in kosaraju_scc(&graph) {
        let root_count = members.iter().filter(|member| writable_roots.contains(member)).count();
        let smallest = members.iter().min().map_or(0, |member| member.index());
        for member in members {
            nodes[member.index()].reachable = smallest as Component;
            nodes[member.index()].is_cut_off = root_count < history.get_majority_size();
        }
    }
    let mut search = Dfs::empty(Reversed(&graph));
    search.stack.extend(history.list_roots().map(|root| vertices[to_index(root)]));
    while let Some(vertex) = search.next(Reversed(&graph)) {
        nodes[vertex.index()].can_reach_root = true;
    }
    search.reset(Reversed(&graph));
    search.stack.extend(writable_roots.iter().filter(|root| !nodes[root.index()].is_cut_off));
    while let Some(vertex) = search.next(Reversed(&graph)) {
        nodes[vertex.index()].can_reach_majority = true;
    }
    let one_way_links = (graph.raw_edges().iter())
        .map(|edge| {
            (nodes[edge.source().index()].reachable, nodes[edge.target().index()].reachable)
        })
        .filter(|(from, to)| from != to)
        .collect();
    StepLinks { nodes, one_way_links, majority: None }
}

/// Applies the rule that a restarted replica counts only 3 cycles after it is joined to a root
/// majority, or to all other replicas that are not excluded. So does one that may have been excluded.
struct MajorityTracker<'a> {
    history: &'a History,
    /// By root: its number of starts, and for how many successive cycles it has been so joined.
    recoveries: Vec<(usize, Step)>,
    /// By root: for how many successive cycles a majority can have run without it.
    absence_cycles: Vec<Step>,
    /// The roots that the root majority cannot reach, and for how many cycles those have been all
    /// that it lacks.
    unreachable: (Vec<bool>, Step),
    /// By root: whether it must be excluded.
    is_excluded: Vec<bool>,
}

impl<'a> MajorityTracker<'a> {
    fn new(history: &'a History) -> Self {
        let root_count = history.scenario.roots.len();
        Self {
            history,
            recoveries: vec![(1, GRACE_CYCLES); root_count],
            absence_cycles: vec![0; root_count],
            unreachable: (Vec::new(), 0),
            is_excluded: vec![false; root_count],
        }
    }

    /// `voters` tells by root whether it counts in the root majority.
    fn update_exclusions(&mut self, roots: &[NodeLinks], voters: &[bool]) {
        let can_exchange = |a: &NodeLinks, b: &NodeLinks| {
            a.usable.is_some() && b.usable.is_some() && a.reachable == b.reachable
        };
        for (index, root) in roots.iter().enumerate() {
            let is_majority_without = |other: &NodeLinks| {
                let group = roots.iter().filter(|it| can_exchange(it, other));
                group.filter(|it| it.usable != root.usable).count()
                    >= self.history.get_majority_size()
            };
            let cycle_count = &mut self.absence_cycles[index];
            *cycle_count = if roots.iter().any(is_majority_without) { *cycle_count + 1 } else { 0 };
            if *cycle_count >= EXCLUSION_CYCLES {
                self.recoveries[index].1 = 0;
            }
            self.is_excluded[index] &=
                roots.iter().filter(|it| can_exchange(it, root)).count() <= 1;
        }
        let voter = roots.iter().zip(voters).find_map(|(root, &is_voter)| is_voter.then_some(root));
        let is_unreachable = |root| voter.is_some_and(|voter| !can_exchange(root, voter));
        let unreachable: Vec<bool> = roots.iter().map(is_unreachable).collect();
        let is_unchanged = unreachable == self.unreachable.0
            && unreachable.iter().zip(voters).all(|(a, b)| a != b);
        self.unreachable = (unreachable, if is_unchanged { self.unreachable.1 + 1 } else { 0 });
        if self.unreachable.1 >= EXCLUSION_CYCLES + 2 * GRACE_CYCLES {
            self.is_excluded.clone_from(&self.unreachable.0);
        }
    }

    fn find_majority(&mut self, step: Step, nodes: &[NodeLinks]) -> Option<Component> {
        let history = self.history;
        let mut components = Vec::new();
        for (root, recovery) in history.list_roots().zip(&mut self.recoveries) {
            let start_count = history.get_timeline(root).count_starts(step);
            if start_count > recovery.0 {
                *recovery = (start_count, 0);
            }
            let is_writable = !is_disk_full(history, root, |interval| interval.overlaps(step))
                && !is_disk_slow(history, root, step);
            components.push(nodes[to_index(root)].usable.filter(|_| is_writable));
        }
        let count_members = |component: &Component| {
            let roots = components.iter().zip(&self.recoveries);
            roots
                .filter(|(c, recovery)| **c == Some(*component) && recovery.1 >= GRACE_CYCLES)
                .count()
        };
        let majority_size = history.get_majority_size();
        let majority =
            components.iter().flatten().copied().find(|c| count_members(c) >= majority_size);
        let roots: Vec<NodeLinks> = history.list_roots().map(|it| nodes[to_index(it)]).collect();
        let is_voter = |(component, recovery): (&Option<Component>, &(usize, Step))| {
            majority.is_some() && *component == majority && recovery.1 >= GRACE_CYCLES
        };
        let voters: Vec<bool> = components.iter().zip(&self.recoveries).map(is_voter).collect();
        self.update_exclusions(&roots, &voters);
        for (component, (_, joined_cycles)) in components.iter().zip(&mut self.recoveries) {
            let mut others = components.iter().zip(&self.is_excluded);
            let is_joined = component.is_some()
                && (*component == majority
                    || others.all(|(other, &is_excluded)| is_excluded || other == component));
            if *joined_cycles < GRACE_CYCLES {
                *joined_cycles = if is_joined { *joined_cycles + 1 } else { 0 };
            }
        }
        majority
    }
}
