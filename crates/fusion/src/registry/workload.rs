//! The sizes that the computing time of the root merge depends on.

use super::{Registry, passes::select_doubtful_tracks};

#[derive(Clone, Copy, Debug)]
pub struct Workload {
    pub track_count: usize,
    /// The tracks that are in no picture yet.
    pub unpublished_count: usize,
    /// The tentative sources, and the tracks that the work after the last picture associates.
    pub tentative_count: usize,
    pub doubtful_count: usize,
    /// The sources that have been bound since the last picture.
    pub new_source_count: usize,
}

impl Registry {
    pub fn count_workload(&self) -> Workload {
        let (radars, track_count) = (self.store.radars.values(), self.store.tracks.states.len());
        Workload {
            track_count,
            unpublished_count: track_count.saturating_sub(self.count_tracks()),
            doubtful_count: select_doubtful_tracks(
                &self.store,
                &self.survey,
                self.store.open_cycle - 1,
            )
            .len(),
            tentative_count: radars.map(|radar| radar.tentative.len()).sum(),
            new_source_count: self.new_source_count,
        }
    }
}
