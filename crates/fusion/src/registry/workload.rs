//! The sizes that the computing time of the root merge depends on.

use super::{Registry, track::TrackState};
use crate::association::group::MAX_BREAK_CYCLES;

#[derive(Clone, Copy, Debug)]
pub struct Workload {
    pub track_count: usize,
    /// The tracks that are in no picture yet.
    pub unpublished_count: usize,
    /// The tracks that are compared with the stale ones, because their data has just begun.
    pub recent_count: usize,
    /// The bound sources, and those of them that are tentative.
    pub source_count: usize,
    pub tentative_count: usize,
    /// The sources that have been bound since the last picture.
    pub new_source_count: usize,
}

impl Registry {
    pub fn count_workload(&self) -> Workload {
        let (radars, track_count) = (self.store.radars.values(), self.store.tracks.states.len());
        let is_recent = |track: &&TrackState| {
            track.fresh_since.max(track.known_since) + MAX_BREAK_CYCLES >= self.store.open_cycle - 1
        };
        Workload {
            track_count,
            unpublished_count: track_count.saturating_sub(self.count_tracks()),
            recent_count: self.store.tracks.states.values().filter(is_recent).count(),
            source_count: radars.clone().map(|radar| radar.bindings.len()).sum(),
            tentative_count: radars.map(|radar| radar.tentative.len()).sum(),
            new_source_count: self.new_source_count,
        }
    }
}
