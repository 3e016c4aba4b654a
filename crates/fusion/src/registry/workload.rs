//! The sizes that the computing time of the root merge depends on.

use super::{Registry, passes::list_movable_sources};

#[derive(Clone, Copy, Debug)]
pub struct Workload {
    pub track_count: usize,
    /// The tracks that are in no picture yet.
    pub unpublished_count: usize,
    /// The tentative sources, and those of them that have their own estimate.
    pub tentative_count: usize,
    pub movable_count: usize,
    /// The sources that have been bound since the last picture.
    pub new_source_count: usize,
}

impl Registry {
    pub fn count_workload(&self) -> Workload {
        let (radars, track_count) = (self.store.radars.values(), self.store.tracks.states.len());
        Workload {
            track_count,
            unpublished_count: track_count.saturating_sub(self.count_tracks()),
            movable_count: list_movable_sources(&self.store, self.store.open_cycle - 1).len(),
            tentative_count: radars.map(|radar| radar.tentative.len()).sum(),
            new_source_count: self.new_source_count,
        }
    }
}
