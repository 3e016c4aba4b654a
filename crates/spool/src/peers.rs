//! The other roots with which a root compares its segments, and whether it lacks any of theirs.
//!
//! A confirmed segment is on a majority of those who were members then. So the peers are the
//! members, and every other root that is heard: a replaced station can have the only copy.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
};

use trackmesh_archive::FileSystem;
use trackmesh_types::{NodeId, SegmentId, SpoolContact};

use crate::{markers::MarkerSet, reconciler::Reconciler};

/// A root that has missed more saved cycles may have missed an upload too.
pub const MAX_MISSED_CYCLE_COUNT: u64 = 5;

pub struct Peers {
    pub reconcilers: BTreeMap<NodeId, Reconciler>,
    /// After a start, a loss or an absence: the peers with which a comparison must finish before this root is
    /// complete. Afterwards only an overdue segment makes it incomplete.
    required_nodes: Option<BTreeSet<NodeId>>,
    /// This root has lost nothing that it had confirmed, so any majority has all segments.
    is_majority_sufficient: bool,
    /// The former members whose segments an only member is copying. No restart ends that wait.
    predecessors: MarkerSet<u16>,
    /// That of the previous contact, and the cycles since it last changed.
    saved_time: Option<u64>,
    unsaved_cycle_count: u64,
}

impl Peers {
    pub fn open(files: &dyn FileSystem) -> io::Result<Self> {
        Ok(Self {
            reconcilers: BTreeMap::new(),
            required_nodes: Some(BTreeSet::new()),
            is_majority_sufficient: false,
            predecessors: MarkerSet::open(files, "predecessors")?,
            saved_time: None,
            unsaved_cycle_count: 0,
        })
    }

    /// Call it when this root has lost a segment.
    pub fn restart_comparisons(&mut self) {
        self.reconcilers.values_mut().for_each(|reconciler| *reconciler = Reconciler::default());
        self.required_nodes.get_or_insert_default();
        self.is_majority_sufficient = false;
    }

    /// Restarts the comparisons when this root gets saved cycles again, after a cut or a pause.
    fn detect_absence(&mut self, saved_time: Option<u64>) {
        self.unsaved_cycle_count += 1;
        let previous = std::mem::replace(&mut self.saved_time, saved_time);
        if let Some(step_s) = previous.zip(saved_time).map(|(old, new)| old.abs_diff(new))
            && step_s > 0
            && step_s.max(std::mem::take(&mut self.unsaved_cycle_count)) > MAX_MISSED_CYCLE_COUNT
        {
            let was_intact = self.required_nodes.is_none() || self.is_majority_sufficient;
            self.restart_comparisons();
            self.is_majority_sufficient = was_intact;
        }
    }

    pub fn begin_cycle(&mut self, contact: &SpoolContact) {
        self.detect_absence(contact.saved_time);
        let predecessors = self.predecessors.get_values().iter().map(|&id| NodeId(id));
        let present_nodes =
            BTreeSet::from_iter(contact.heard_roots.iter().copied().chain(predecessors));
        let mut previous = std::mem::take(&mut self.reconcilers);
        for &node in BTreeSet::from_iter(present_nodes.iter().chain(&contact.other_members)) {
            let mut reconciler = previous.remove(&node).unwrap_or_default();
            reconciler.begin_cycle();
            self.reconcilers.insert(node, reconciler);
        }
        if let Some(nodes) = &mut self.required_nodes {
            nodes.retain(|node| self.reconcilers.contains_key(node));
            let is_optional =
                |node: &NodeId| self.is_majority_sufficient && contact.other_members.contains(node);
            nodes.extend(present_nodes.into_iter().filter(|node| !is_optional(node)));
        }
    }

    pub fn update_completeness(
        &mut self,
        files: &dyn FileSystem,
        contact: &SpoolContact,
        is_missing: impl Fn(&SegmentId) -> bool,
    ) {
        self.reconcilers.values_mut().for_each(|it| it.retain_missing_ids(&is_missing));
        let Some(required_nodes) = &self.required_nodes else { return };
        let is_compared =
            |node: &NodeId| self.reconcilers.get(node).is_some_and(Reconciler::is_compared);
        for (node, reconciler) in &self.reconcilers {
            if reconciler.is_compared() {
                self.predecessors.remove_value(files, node.0);
            } else if contact.is_voter
                && contact.other_members.is_empty()
                && reconciler.iterate_missing_ids().next().is_some()
                && let Err(error) = self.predecessors.insert_value(files, node.0)
            {
                tracing::warn!(%error, "cannot record a predecessor in the spool");
            }
        }
        let compared_count = contact.other_members.iter().filter(|it| is_compared(it)).count();
        if contact.is_voter
            && compared_count >= contact.count_majority_peers()
            && required_nodes.iter().all(is_compared)
        {
            self.required_nodes = None;
        }
    }

    pub fn is_complete(&self) -> bool {
        self.required_nodes.is_none() && !self.is_behind()
    }

    /// Returns whether this root has known for a whole pass, or since before its start, that it
    /// lacks a segment.
    pub fn is_behind(&self) -> bool {
        !self.predecessors.get_values().is_empty()
            || self.reconcilers.values().any(Reconciler::has_overdue_ids)
    }

    /// Returns the peers that keep this root from being complete.
    pub fn list_awaited_nodes(&self) -> Vec<NodeId> {
        let is_awaited = |(node, reconciler): &(&NodeId, &Reconciler)| {
            let is_required = self.required_nodes.as_ref().is_some_and(|it| it.contains(node));
            reconciler.has_overdue_ids() || is_required && !reconciler.is_compared()
        };
        self.reconcilers.iter().filter(is_awaited).map(|(&node, _)| node).collect()
    }
}
