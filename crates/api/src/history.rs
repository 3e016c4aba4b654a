//! Read access to the saved pictures of a root replica.

use std::{io, ops::RangeInclusive, sync::Arc};

use trackmesh_types::{Cycle, EndedTrack, Picture, Track, TrackId};

/// The saved pictures. Methods may block. They fail with `io::ErrorKind::WouldBlock` if the answer
/// could be wrong because this replica is still filling in its history.
pub trait History: Send + Sync {
    /// Returns the oldest and the newest saved cycle.
    fn get_cycle_range(&self) -> Option<RangeInclusive<Cycle>>;

    /// Calls `visit` with each saved picture of `cycles`, in order.
    fn visit_pictures(
        &self,
        cycles: RangeInclusive<Cycle>,
        visit: &mut dyn FnMut(Arc<Picture>),
    ) -> io::Result<()>;

    /// Returns the history of track `id`, which continues in the track that it merged into.
    fn read_track(&self, id: TrackId, cycles: RangeInclusive<Cycle>) -> io::Result<TrackHistory>;
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct TrackHistory {
    pub points: Vec<(Cycle, Track)>,
    /// Each merge, and the end if there is one.
    pub ended: Vec<(Cycle, EndedTrack)>,
}
