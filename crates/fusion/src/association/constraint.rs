//! What an officer's corrections forbid the associator to do with one element.

use smallvec::SmallVec;
use trackmesh_types::{NodeId, TrackId};

#[derive(Debug)]
pub struct Constraint {
    pub track_id: Option<TrackId>,
    /// The track exchanges no source with any other track that has an ID.
    pub is_isolated: bool,
    /// The tracks that are other targets.
    pub distinct_ids: SmallVec<[TrackId; 2]>,
    /// The radars that have just lost one of those. Their new sources are its restart.
    pub reserved_radars: SmallVec<[NodeId; 2]>,
}

impl Constraint {
    /// Returns whether sources of `radars`, from the track with `track_id`, must stay out of its group.
    pub fn excludes_sources(&self, track_id: Option<TrackId>, radars: &[NodeId]) -> bool {
        match track_id {
            Some(id) => {
                track_id != self.track_id && (self.is_isolated || self.distinct_ids.contains(&id))
            }
            None => radars.iter().any(|radar| self.reserved_radars.contains(radar)),
        }
    }
}
