//! The grouping of a burst of new sources, as a job that shares nothing with its combiner.

use trackmesh_types::{ClusterTrack, Cycle, FixedPoint};

use super::{
    entries::{Entries, Indexes},
    new_sources::{NewSources, write_new_sources, write_single_source},
};

/// Call `run` on any thread, and then `Combiner::finish_grouping`.
pub struct Grouping {
    pub(super) cycle: Cycle,
    pub(super) origin: FixedPoint,
    pub(super) batch_number: u64,
    pub(super) entries: Entries,
    pub(super) sources: NewSources,
    pub(super) rows: Vec<(ClusterTrack, Indexes)>,
}

impl Grouping {
    pub fn count_new_sources(&self) -> usize {
        self.sources.new_entries.len()
    }

    /// Returns the number of labelled tracks that the new sources can be proposed for.
    pub fn count_labels(&self) -> usize {
        self.sources.labels.as_ref().map_or(0, Vec::len)
    }

    /// Like `run`, but proposes no group, which takes a tenth of the time.
    pub fn write_singly(&mut self) {
        let indexes = self.sources.new_entries.iter();
        self.rows = indexes.map(|&index| write_single_source(&self.entries, index)).collect();
    }

    pub fn run(&mut self) {
        self.rows = write_new_sources(&self.entries, &self.sources, self.cycle);
    }
}
