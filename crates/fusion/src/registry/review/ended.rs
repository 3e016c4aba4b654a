//! Keeps a broken source listed until its restart, if its track has an indistinguishable neighbour.
//!
//! The sources of such tracks stay mixed, also after the anchors are gone. Any one of them can be the
//! last link between an ID and the target that it has stood for, and its restart renews that link.

use trackmesh_types::{Cycle, Source, Track, TrackId};

use super::Registry;
use crate::registry::breaks::MAX_RESTART_CYCLES;

/// Within this distance, a radar's sources of two tracks are swapped over 1% of the time.
const MIXING_GATE: f64 = 6.0;

#[derive(Debug)]
pub struct EndedSource {
    id: TrackId,
    end_cycle: Cycle,
}

impl Registry {
    /// Records that `source` of the track `id` ended in `end_cycle`, if the track may be mixed.
    pub(in crate::registry) fn record_mixed_end(
        &mut self,
        id: TrackId,
        source: Source,
        end_cycle: Cycle,
    ) {
        let is_shared = |id: &TrackId| self.tracks.get(id).is_some_and(|t| t.sources.len() > 1);
        if is_shared(&id)
            && self.find_neighbours(id, MIXING_GATE).iter().any(|(other, _)| is_shared(other))
        {
            self.review.ended_sources.insert(source, EndedSource { id, end_cycle });
        } else {
            // The radar may have reused the number of a recorded source.
            self.review.ended_sources.remove(&source);
        }
    }

    /// Adds the recorded sources to `tracks`, which are those of the picture of `cycle`.
    pub(super) fn publish_ended_sources(&mut self, tracks: &mut [Track], cycle: Cycle) {
        self.review
            .ended_sources
            .retain(|_, ended| cycle <= ended.end_cycle + MAX_RESTART_CYCLES + 1);
        // An ended anchor is listed already, possibly in another track.
        if !self.review.ended_sources.is_empty() {
            for anchor in self.review.anchors.values().filter(|anchor| anchor.last_live < cycle) {
                self.review.ended_sources.remove(&anchor.source);
            }
        }
        for (&source, &EndedSource { id, .. }) in &self.review.ended_sources {
            if self.find_binding(source).is_none()
                && let Ok(index) = tracks.binary_search_by_key(&id, |track| track.id)
                && self.tracks[&id].sources_ended.is_none()
            {
                insert_source(&mut tracks[index], source);
            }
        }
    }
}

/// Lists `source` in `track`, unless that lists another source of its radar.
pub fn insert_source(track: &mut Track, source: Source) {
    if let Err(index) = track.sources.binary_search_by_key(&source.radar, |other| other.radar) {
        let mut sources = track.sources.to_vec();
        sources.insert(index, source);
        track.sources = sources.into();
    }
}
