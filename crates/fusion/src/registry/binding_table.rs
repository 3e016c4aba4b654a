//! The bindings of one radar, with an index of those that its next request can concern.
//!
//! A radar has thousands of bindings, of which a few change in a cycle. So the time of a request
//! follows the changes, as long as the radar acknowledges no less than in its last request.

use std::{cmp::Ordering, ops::Deref};

use rayon::iter::Either;
use rustc_hash::{FxHashMap, FxHashSet};
use trackmesh_types::{Cycle, LogSequence, LogTime, TrackId, TrackNumber};

use super::track::Handle;
use crate::sync::{LabelCursor, SyncRequest, compute_label_digest};

#[derive(Clone, Copy, Debug)]
pub struct Binding {
    pub track: Handle,
    /// Of the source, whose serial number it completes. `None` if the binding is from a picture
    /// without root state, until the radar has stated the birth.
    pub birth: Option<LogSequence>,
    /// The first cycle of the source. Without `birth`, the last cycle in which its radar was heard.
    pub first_cycle: Cycle,
    /// Since when the source is bound to `track`.
    pub bound_cycle: Cycle,
    /// The label that its radar is to use, and the first picture that shows it.
    pub label: Option<TrackId>,
    pub changed: Cycle,
    /// Its radar may still use an earlier label.
    pub is_relabelled: bool,
    /// Other sources are responsible for the track. It last changed after `assigned_cycle`.
    pub is_redundant: bool,
    pub assigned_cycle: Cycle,
    /// It has been responsible for an aircraft whose altitude only other sources delivered.
    pub lacks_altitude: bool,
}

impl Binding {
    /// Returns the binding of a source that was born at `birth`, as of `cycle`.
    pub fn new(track: Handle, birth: LogTime, label: Option<TrackId>, cycle: Cycle) -> Self {
        Self {
            track,
            birth: Some(birth.sequence),
            first_cycle: birth.cycle,
            bound_cycle: cycle,
            label,
            changed: cycle,
            is_relabelled: false,
            is_redundant: false,
            assigned_cycle: Cycle(0),
            lacks_altitude: false,
        }
    }

    /// Returns the earliest cycle in which the source can have begun.
    pub fn get_earliest_cycle(&self) -> Cycle {
        self.birth.map_or(Cycle(0), |_| self.first_cycle)
    }

    /// Orders its source and the one with the same track number that was born at `birth`.
    pub fn compare_birth(&self, birth: LogTime) -> Ordering {
        match self.birth {
            Some(sequence) => sequence.cmp(&birth.sequence),
            None => self.first_cycle.cmp(&birth.cycle).min(Ordering::Equal),
        }
    }

    /// Returns whether an end of its track number at `end` can be that of its source.
    pub fn is_ended_by(&self, end: LogTime) -> bool {
        self.birth < Some(end.sequence)
    }
}

/// How much of the bindings a radar has stated or learned.
#[derive(Clone, Copy, Debug)]
pub struct Acknowledgement {
    /// The request has no birth up to this sequence number to state.
    log_sequence: LogSequence,
    cursor: Option<LabelCursor>,
    assignment_cycle: Cycle,
}

impl Acknowledgement {
    pub fn from_request(request: &SyncRequest) -> Self {
        let log_sequence = request.log_page.base_sequence.min(request.log_page.time.sequence);
        Self { log_sequence, cursor: request.cursor, assignment_cycle: request.assignment_cycle }
    }

    fn covers_binding(&self, number: TrackNumber, binding: &Binding) -> bool {
        let position = LabelCursor { changed: binding.changed, number };
        binding.birth.is_some_and(|birth| birth <= self.log_sequence)
            && (binding.label.is_none() || Some(position) <= self.cursor)
            && binding.assigned_cycle <= self.assignment_cycle
    }

    fn includes(&self, other: &Self) -> bool {
        other.log_sequence <= self.log_sequence
            && other.cursor <= self.cursor
            && other.assignment_cycle <= self.assignment_cycle
    }
}

/// Dereferences to the bindings by track number, for reading.
#[derive(Debug, Default)]
pub struct BindingTable {
    bindings: FxHashMap<TrackNumber, Binding>,
    /// The last acknowledgement, and the numbers of all bindings that it may not cover.
    pending: Option<(Acknowledgement, FxHashSet<TrackNumber>)>,
    label_digest: u32,
}

impl Deref for BindingTable {
    type Target = FxHashMap<TrackNumber, Binding>;

    fn deref(&self) -> &Self::Target {
        &self.bindings
    }
}

impl BindingTable {
    pub fn reserve(&mut self, additional_count: usize) {
        self.bindings.reserve(additional_count);
    }

    /// Releases the capacity beyond twice the length.
    pub fn shrink_capacity(&mut self) {
        self.bindings.shrink_to(2 * self.bindings.len());
    }

    pub fn insert(&mut self, number: TrackNumber, binding: Binding) {
        let old_digest =
            self.bindings.insert(number, binding).map_or(0, |it| hash_label(number, &it));
        self.record_change(number, [old_digest, hash_label(number, &binding)]);
    }

    pub fn remove(&mut self, number: TrackNumber) -> Option<Binding> {
        let binding = self.bindings.remove(&number)?;
        self.label_digest = self.label_digest.wrapping_sub(hash_label(number, &binding));
        self.pending.iter_mut().for_each(|(_, numbers)| _ = numbers.remove(&number));
        Some(binding)
    }

    /// Calls `update` with the binding of `number`, if there is one.
    pub fn update_binding<R>(
        &mut self,
        number: TrackNumber,
        update: impl FnOnce(&mut Binding) -> R,
    ) -> Option<R> {
        let binding = self.bindings.get_mut(&number)?;
        let (old_digest, result) = (hash_label(number, binding), update(binding));
        let new_digest = hash_label(number, binding);
        self.record_change(number, [old_digest, new_digest]);
        Some(result)
    }

    /// Returns the result of `compute_label_digest` for all labels.
    pub fn get_label_digest(&self) -> u32 {
        self.label_digest
    }

    pub fn record_acknowledgement(&mut self, acknowledgement: Acknowledgement) {
        let is_indexed = self.pending.as_ref().is_some_and(|it| acknowledgement.includes(&it.0));
        let bindings = self.iterate_candidates(!is_indexed);
        let pending = bindings.filter(|&(number, it)| !acknowledgement.covers_binding(number, it));
        let numbers = pending.map(|(number, _)| number).collect();
        self.pending = Some((acknowledgement, numbers));
    }

    /// Returns at least the bindings that the last acknowledgement does not cover, in any order.
    /// With `needs_all`, returns all bindings.
    pub fn iterate_candidates(
        &self,
        needs_all: bool,
    ) -> impl Iterator<Item = (TrackNumber, &Binding)> {
        match self.pending.as_ref().filter(|_| !needs_all) {
            Some((_, numbers)) => {
                // The cache misses of this short loop overlap.
                let find_binding = |number| (number, &self.bindings[&number]);
                Either::Left(Vec::from_iter(numbers.iter().copied().map(find_binding)).into_iter())
            }
            None => Either::Right(self.bindings.iter().map(|(&number, binding)| (number, binding))),
        }
    }

    fn record_change(&mut self, number: TrackNumber, [old_digest, new_digest]: [u32; 2]) {
        self.label_digest = self.label_digest.wrapping_sub(old_digest).wrapping_add(new_digest);
        self.pending.iter_mut().for_each(|(_, numbers)| _ = numbers.insert(number));
    }

    /// Asserts that the index and the digest agree with the bindings.
    pub fn assert_invariants(&self) {
        let labels = self.iter().filter_map(|(&number, binding)| Some((number, binding.label?)));
        assert_eq!(self.label_digest, compute_label_digest(labels));
        let Some((acknowledgement, numbers)) = &self.pending else { return };
        for (&number, binding) in self.iter().filter(|(number, _)| !numbers.contains(number)) {
            assert!(acknowledgement.covers_binding(number, binding), "{number}: {binding:?}");
        }
    }
}

/// The digest of several labels is the wrapping sum of their own digests.
fn hash_label(number: TrackNumber, binding: &Binding) -> u32 {
    compute_label_digest(binding.label.map(|label| (number, label)).into_iter())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_acknowledgement(cycle: u64) -> Acknowledgement {
        let cursor = Some(LabelCursor::after_cycle(Cycle(cycle)));
        Acknowledgement { log_sequence: cycle as u32, cursor, assignment_cycle: Cycle(cycle) }
    }

    fn list_candidates(table: &BindingTable) -> Vec<TrackNumber> {
        table.assert_invariants();
        let mut numbers = Vec::from_iter(table.iterate_candidates(false).map(|it| it.0));
        numbers.sort_unstable();
        numbers
    }

    #[test]
    fn only_unacknowledged_bindings_are_candidates_also_after_a_lower_acknowledgement() {
        let mut table = BindingTable::default();
        for number in 1..=6 {
            let birth = LogTime { sequence: number.into(), cycle: Cycle(number.into()) };
            let label = Some(TrackId(number.into()));
            table.insert(number, Binding::new(Handle::default(), birth, label, birth.cycle));
        }
        assert_eq!(list_candidates(&table), [1, 2, 3, 4, 5, 6]);
        table.record_acknowledgement(create_acknowledgement(4));
        assert_eq!(list_candidates(&table), [5, 6]);

        table.update_binding(1, |it| (it.label, it.changed) = (Some(TrackId(9)), Cycle(7)));
        table.update_binding(2, |it| it.assigned_cycle = Cycle(8));
        table.remove(6);
        table.record_acknowledgement(create_acknowledgement(6));
        assert_eq!(list_candidates(&table), [1, 2]);
        table.record_acknowledgement(create_acknowledgement(7));
        assert_eq!(list_candidates(&table), [2]);
        table.record_acknowledgement(create_acknowledgement(3));
        assert_eq!(list_candidates(&table), [1, 2, 4, 5]);
    }
}
