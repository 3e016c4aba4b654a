//! The sizes that the computing time of the root merge depends on.

use super::{Registry, store::WorkCounts};

#[derive(Clone, Copy, Debug)]
pub struct Workload {
    pub track_count: usize,
    /// The tracks that are in no picture yet.
    pub unpublished_count: usize,
    pub tentative_count: usize,
}

/// What a root merge has time for, by the durations of its jobs.
#[derive(Clone, Copy, Debug)]
pub struct WorkLimits {
    /// Of `MERGE_SOURCE_COUNT`. It also scales the comparisons of tracks that are rarely duplicates.
    pub share: f64,
    /// The tentative sources that it requests in a cycle.
    pub max_test_count: usize,
}

impl Default for WorkLimits {
    fn default() -> Self {
        Self { share: 1.0, max_test_count: usize::MAX }
    }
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
