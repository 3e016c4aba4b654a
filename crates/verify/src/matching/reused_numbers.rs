//! A radar that is not established can reuse a track number without the root learning of it. A
//! track that has listed that source since before the reuse still means the earlier local track.

use rustc_hash::{FxHashMap, FxHashSet};
use trackmesh_types::{NodeId, Picture, Source, Track, TrackId};

use super::ResolvedTrack;
use crate::{
    history::Step,
    truth::{SourceRecord, Truth},
};

/// The earlier local tracks that the sources of the last picture meant.
#[derive(Default)]
pub struct ReusedNumbers {
    records: FxHashMap<(TrackId, Source), SourceRecord>,
    last_step: Step,
}

impl ReusedNumbers {
    /// Returns the local track that `source` of `track` means. `previous` precedes `picture`.
    pub fn find_record(
        &self,
        truth: &Truth,
        (picture, previous): (&Picture, Option<&Picture>),
        (track, source): (&Track, Source),
        is_established: impl Fn(NodeId) -> bool,
    ) -> Option<SourceRecord> {
        let newest = truth.sources.find(source)?;
        let find_earlier = || {
            let is_listed_before_reuse = match previous
                .and_then(|picture| picture.find_track(track.id))
            {
                Some(old) => newest.first_step > self.last_step && old.sources.contains(&source),
                // The first picture of a partition inherits tracks whose data precedes the reuse.
                None => newest.first_step > truth.get_frame().step.saturating_sub(track.age_cycles),
            };
            let replaced = truth.sources.find_replaced(source)?;
            // An inherited track is fresh if another radar still holds the target of the earlier use.
            let holds_same_target = |&other: &Source| {
                is_established(other.radar)
                    && truth.sources.find(other).is_some_and(|it| it.target == replaced.target)
            };
            let is_inherited = previous.is_none() && track.sources.iter().any(holds_same_target);
            (is_listed_before_reuse || is_inherited).then_some(replaced)
        };
        if is_established(source.radar) {
            return Some(newest);
        }
        let earlier = self.records.get(&(track.id, source)).copied().or_else(find_earlier);
        // The number can return to the same target, and a radar that is heard has stated that.
        let is_rebound = |earlier: &SourceRecord| {
            earlier.target == newest.target
                && picture
                    .radars
                    .iter()
                    .any(|radar| radar.id == source.radar && radar.age_cycles == 0)
        };
        earlier.filter(|earlier| !is_rebound(earlier)).or(Some(newest))
    }

    /// Returns the sources of the last picture that meant an earlier local track, by track.
    pub fn add_picture(
        &mut self,
        truth: &Truth,
        picture: &Picture,
        tracks: &[ResolvedTrack],
    ) -> FxHashSet<(TrackId, Source)> {
        self.last_step = truth.get_frame().step;
        let previous = self.records.drain().map(|(key, _)| key).collect();
        for (track, resolved) in picture.tracks.iter().zip(tracks) {
            for (&source, record) in track.sources.iter().zip(&resolved.sources) {
                let replaced = record.filter(|record| {
                    record.last_step < self.last_step && truth.sources.is_replaced(source, record)
                });
                self.records.extend(replaced.map(|record| ((track.id, source), record)));
            }
        }
        previous
    }
}
