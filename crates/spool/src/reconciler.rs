//! Finds the segments that another root has and this one lacks, by comparing digests of ranges.

use std::collections::BTreeSet;

use trackmesh_types::SegmentId;
use trackmesh_wire::messages::spool::{SegmentRange, SpoolMessage};

use crate::store::Store;

/// A range with more segments is split.
pub const MAX_LISTED_COUNT: usize = 32;
const PART_COUNT: usize = 16;
/// The pause between two comparisons of all segments.
const PAUSE_CYCLES: u32 = 10;

fn compute_digest(store: &Store, range: SegmentRange) -> u64 {
    let mix = |id: SegmentId| u64::from(id.checksum) << 32 | u64::from(id.byte_count);
    store.iterate_range(range).map(mix).fold(0, u64::wrapping_add)
}

pub fn answer_query(store: &Store, range: SegmentRange, digest: u64) -> SpoolMessage {
    let (mut ids, mut bounds) = (Vec::new(), Vec::new());
    if compute_digest(store, range) != digest {
        match store.iterate_range(range).count() {
            ..=MAX_LISTED_COUNT => ids.extend(store.iterate_range(range)),
            count => bounds
                .extend(store.iterate_range(range).step_by(count.div_ceil(PART_COUNT)).skip(1)),
        }
    }
    SpoolMessage::Listing { range, ids, bounds }
}

/// The comparison with one other root. One query is under way at a time.
#[derive(Default)]
pub struct Reconciler {
    /// The ranges that remain, of which the last is being compared.
    ranges: Vec<SegmentRange>,
    pause_cycles: u32,
    has_finished_pass: bool,
    /// The segments that the other root has listed in the newest pass, and that this one lacks.
    missing_ids: BTreeSet<SegmentId>,
    /// The same of the pass before, unless the newest has finished without them.
    overdue_ids: BTreeSet<SegmentId>,
}

impl Reconciler {
    pub fn begin_cycle(&mut self) {
        if self.ranges.is_empty() {
            if self.pause_cycles == 0 {
                self.ranges.push([None; 2]);
                self.overdue_ids.append(&mut self.missing_ids);
            }
            self.pause_cycles = self.pause_cycles.checked_sub(1).unwrap_or(PAUSE_CYCLES);
        }
    }

    pub fn retain_missing_ids(&mut self, is_missing: impl Fn(&SegmentId) -> bool) {
        self.missing_ids.retain(&is_missing);
        self.overdue_ids.retain(&is_missing);
    }

    pub fn iterate_missing_ids(&self) -> impl Iterator<Item = &SegmentId> {
        self.missing_ids.iter().chain(&self.overdue_ids)
    }

    pub fn has_overdue_ids(&self) -> bool {
        !self.overdue_ids.is_empty()
    }

    /// Returns whether this root has every segment that the other had in a whole pass.
    pub fn is_compared(&self) -> bool {
        self.has_finished_pass && self.iterate_missing_ids().next().is_none()
    }

    /// The first pass decides on completeness, so it must cover the open segment too. A root that is
    /// not heard is not asked to seal, since it could get a repetition in every cycle.
    pub fn build_query(&self, store: &Store, is_heard: bool) -> Option<SpoolMessage> {
        let &range = self.ranges.last()?;
        let must_seal = is_heard && !self.has_finished_pass && range == [None; 2];
        Some(SpoolMessage::Query { range, digest: compute_digest(store, range), must_seal })
    }

    /// Returns whether the listing answers the present query.
    pub fn handle_listing(
        &mut self,
        range: SegmentRange,
        ids: &[SegmentId],
        bounds: &[SegmentId],
    ) -> bool {
        if self.ranges.pop_if(|last| *last == range).is_none() {
            return false;
        }
        let [start, end] = range;
        let limits = Vec::from_iter(
            [start].into_iter().chain(bounds.iter().copied().map(Some)).chain([end]),
        );
        let is_valid = |[start, end]: &SegmentRange| end.is_none() || start < end;
        if (1..PART_COUNT).contains(&bounds.len()) && limits.array_windows().all(is_valid) {
            self.ranges.extend(limits.array_windows());
        }
        self.missing_ids.extend(ids);
        if self.ranges.is_empty() {
            self.has_finished_pass = true;
            self.overdue_ids.retain(|id| self.missing_ids.contains(id));
        }
        true
    }
}
