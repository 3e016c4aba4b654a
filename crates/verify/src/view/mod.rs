//! One sequence of pictures, global or of one partition, set against the truth cycle by cycle.

mod known_ends;
mod listings;
pub(crate) mod scene;
mod unrecognizable;

use std::sync::Arc;

use known_ends::KnownEnds;
pub use known_ends::find_conclusive_step;
pub use listings::ListingCounts;
pub use scene::{Candidates, Scene, is_watching};
use trackmesh_types::{Picture, RadarCoverage, Scope, Track, TrackId};
use unrecognizable::UnrecognizableTracks;

use crate::{
    history::{Delivery, Step},
    matching::{Matching, PairHistory},
};

/// One receipt of a picture, with the receipt before it at the same client.
#[derive(Clone, Copy)]
pub struct DeliveryPair<'a> {
    pub client: u32,
    pub previous: Option<&'a Delivery>,
    pub current: &'a Delivery,
}

/// A picture with its receipts, sorted by time.
pub type DeliveredPicture<'a> = (Arc<Picture>, &'a [DeliveryPair<'a>]);

/// A picture with its matching, which is what the checks of one cycle read.
pub struct MatchedPicture<'a> {
    pub scene: &'a Scene<'a>,
    pub picture: Arc<Picture>,
    /// The last picture of this view, if it has the same scope.
    pub previous: Option<Arc<Picture>>,
    pub matching: Matching,
    pub listings: ListingCounts,
    pub known_ends: &'a KnownEnds,
    pub unrecognizable: &'a UnrecognizableTracks,
    /// Sorted by time, and never empty.
    pub deliveries: &'a [DeliveryPair<'a>],
}

impl MatchedPicture<'_> {
    pub fn find_matched_track(&self, target_index: usize) -> Option<&Track> {
        Some(&self.picture.tracks[self.matching.pairs.track_of_target[target_index]?])
    }

    /// Returns whether a track of the target at `target_index` names another of its tracks, or `old_id`.
    pub fn has_hint(&self, target_index: usize, old_id: Option<TrackId>) -> bool {
        let tracks = self.matching.list_tracks(target_index).map(|i| &self.picture.tracks[i]);
        let mut ids = tracks.clone().map(|track| track.id).chain(old_id);
        ids.any(|id| tracks.clone().any(|track| track.possibly.contains(&id)))
    }

    /// Returns the step of the newest data in `track`.
    pub fn get_update_step(&self, track: &Track) -> Step {
        self.scene.step.saturating_sub(track.age_cycles)
    }
}

/// Carries the pairs, and what follows from them, from one picture to the next.
#[derive(Default)]
pub struct Matcher {
    pairs: PairHistory,
    known_ends: KnownEnds,
    unrecognizable: UnrecognizableTracks,
    previous: Option<Arc<Picture>>,
    /// Of the last picture, also if that was before a change of the partition.
    scope: Option<Scope>,
}

impl Matcher {
    /// Returns the matcher for the same node after a change of its partition.
    pub fn restart(&self) -> Self {
        Self { scope: self.scope, known_ends: self.known_ends.restart(), ..Self::default() }
    }

    /// Returns `radars` of `picture`, or of the last picture if this cycle has none.
    pub fn get_radars<'a>(&'a self, picture: Option<&'a DeliveredPicture>) -> &'a [RadarCoverage] {
        let newest = picture.map(|(picture, _)| picture).or(self.previous.as_ref());
        newest.map_or(&[], |picture| &picture.radars)
    }

    /// Must be called in every cycle, also in one without a picture.
    pub fn match_picture<'a>(
        &'a mut self,
        scene: &'a Scene<'a>,
        picture: Option<DeliveredPicture<'a>>,
    ) -> Option<MatchedPicture<'a>> {
        self.known_ends.add_scene(scene);
        let (picture, deliveries) = picture?;
        let previous = self.previous.replace(picture.clone());
        if self.scope.replace(picture.scope) != Some(picture.scope) {
            self.known_ends.change_scope(scene);
        }
        let is_established = |radar| scene.is_established(radar);
        let matching = Matching::compute(
            &picture,
            previous.as_deref(),
            scene.truth,
            is_established,
            &mut self.pairs,
        );
        self.known_ends.add_picture(scene.step, &picture, &matching);
        self.unrecognizable.add_picture(scene, &picture, &matching);
        let sources =
            (picture.tracks.iter().zip(&matching.tracks)).flat_map(|(track, resolved)| {
                track.sources.iter().copied().zip(resolved.sources.iter().copied())
            });
        let listings = ListingCounts::compute(scene.history, scene.truth, sources);
        let previous = previous.filter(|previous| previous.scope == picture.scope);
        let Self { known_ends, unrecognizable, .. } = self;
        Some(MatchedPicture {
            scene,
            picture,
            previous,
            matching,
            listings,
            known_ends,
            unrecognizable,
            deliveries,
        })
    }
}
