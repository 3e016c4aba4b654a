//! The sizes that the computing time of the root merge depends on.

use super::{
    Registry,
    store::{WorkCounts, WorkLimits},
};

#[derive(Clone, Copy, Debug)]
pub struct Workload {
    pub track_count: usize,
    /// The tracks that are in no picture yet.
    pub unpublished_count: usize,
    pub tentative_count: usize,
}

impl Registry {
    pub fn set_work_limits(&mut self, limits: WorkLimits) {
        self.store.work_limits = limits;
    }

    pub fn get_work_counts(&self) -> WorkCounts {
        self.store.work_counts
    }

    pub fn count_workload(&self) -> Workload {
        let (radars, track_count) = (self.store.radars.values(), self.store.tracks.states.len());
        Workload {
            track_count,
            unpublished_count: track_count.saturating_sub(self.count_tracks()),
            tentative_count: radars.map(|radar| radar.tentative.len()).sum(),
        }
    }
}
