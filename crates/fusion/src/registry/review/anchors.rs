//! Ties the ID of a track that starts in a crowd to one local track, until its sources are decided.
//!
//! The first association in a crowd mixes targets, and a track of mixed sources follows no target
//! in particular: each repair could hand its ID to a neighbour. One radar does tell the targets
//! apart. So the ID follows one source, its anchor, and reviews move the other sources to it.

use std::{collections::BTreeMap, mem, sync::Arc};

use trackmesh_types::{Cycle, NodeId, Source, Track, TrackId};

use super::{Registry, Review};
use crate::estimate::ASSOCIATION_GATE;

/// An anchor lasts for this many cycles, and then for as long as its track is watched.
const MIN_ANCHOR_CYCLES: u64 = 8;
/// A track gets its anchor within this many cycles, or never.
const NEW_TRACK_CYCLES: u64 = 2;
/// An anchor that has ended stays for this many pictures, in which its radar may restart it.
const RESTART_CYCLES: u64 = 5;

#[derive(Debug)]
pub struct Anchor {
    source: Source,
    /// The first picture of the track.
    created: Cycle,
    /// The last picture in which `source` had not ended.
    last_live: Cycle,
}

impl Review {
    pub(super) fn is_anchor(&self, id: TrackId, source: Source) -> bool {
        self.anchors.get(&id).is_some_and(|anchor| anchor.source == source)
    }

    pub(super) fn remove_obsolete_anchors(&mut self, cycle: Cycle) {
        self.anchors.retain(|id, anchor| {
            anchor.created + MIN_ANCHOR_CYCLES >= cycle || self.watches.contains_key(id)
        });
    }
}

impl Registry {
    /// Returns a key that is lower for a track that has followed one target for longer.
    pub(super) fn get_seniority(&self, id: TrackId) -> (Cycle, TrackId) {
        let anchor_cycle = self.review.anchors.get(&id).map(|anchor| anchor.created);
        (anchor_cycle.unwrap_or_else(|| self.tracks[&id].created + NEW_TRACK_CYCLES), id)
    }

    /// Anchors the new ones of `tracks`, which are those of the picture of `cycle`, and shows there
    /// which source each ID follows.
    pub(in crate::registry) fn publish_anchors(&mut self, tracks: &mut Vec<Track>, cycle: Cycle) {
        self.update_anchors(tracks, cycle);
        let first_id = mem::replace(&mut self.review.first_unpublished_id, self.next_track_id);
        let [start, end] =
            [first_id, self.next_track_id].map(|id| tracks.partition_point(|track| track.id < id));
        let deferred_indexes: Vec<usize> = (mem::take(&mut self.review.deferred_ids).into_iter())
            .filter_map(|id| tracks.binary_search_by_key(&id, |track| track.id).ok())
            .collect();
        for index in deferred_indexes.into_iter().chain(start..end) {
            let track = &mut tracks[index];
            let radar = self.choose_anchor_radar(track, first_id, cycle);
            let Some((radar, state)) = radar.zip(self.tracks.get_mut(&track.id)) else { continue };
            if let Some(source) = state.find_live_source(radar) {
                let anchor = Anchor { source, created: cycle, last_live: cycle };
                self.review.anchors.insert(track.id, anchor);
                // The other sources are a guess until the first review, which precedes the next picture.
                track.sources = Arc::from([source]);
                state.published_sources = Some(track.sources.clone());
            } else {
                // That radar has accounted for the targets here, so the track is probably surplus.
                state.is_published = false;
                self.review.deferred_ids.push(track.id);
            }
        }
        if !self.review.deferred_ids.is_empty() {
            tracks.retain(|track| self.review.deferred_ids.binary_search(&track.id).is_err());
        }
    }

    /// Follows the anchors through merges and restarts. An earlier track keeps its own, or none.
    fn update_anchors(&mut self, tracks: &mut [Track], cycle: Cycle) {
        let mut anchors = BTreeMap::<TrackId, Anchor>::new();
        for (id, mut anchor) in mem::take(&mut self.review.anchors) {
            let Some(id) = self.resolve_label(id) else { continue };
            let latest_cycle = self.tracks[&id].created + NEW_TRACK_CYCLES;
            if anchors
                .get(&id)
                .map_or(anchor.created <= latest_cycle, |other| anchor.created < other.created)
                && let Ok(index) = tracks.binary_search_by_key(&id, |track| track.id)
                && self.update_anchor(&mut anchor, &mut tracks[index], cycle)
            {
                anchors.insert(id, anchor);
            }
        }
        self.review.anchors = anchors;
    }

    /// Passes an ended `anchor` on to its successor, and lists it in `track` until there is one.
    /// Returns whether the track keeps the anchor.
    fn update_anchor(&self, anchor: &mut Anchor, track: &mut Track, cycle: Cycle) -> bool {
        if let Some(binding) = self.find_binding(anchor.source) {
            anchor.last_live = cycle;
            return binding.id == track.id;
        }
        if anchor.last_live + RESTART_CYCLES < cycle {
            return false;
        }
        match track.sources.binary_search_by_key(&anchor.source.radar, |source| source.radar) {
            Ok(index) => anchor.source = track.sources[index],
            Err(_) if self.tracks[&track.id].sources_ended.is_some() => return false,
            Err(index) => {
                let mut sources = track.sources.to_vec();
                sources.insert(index, anchor.source);
                track.sources = sources.into();
            }
        }
        true
    }

    /// Returns `None` unless `track` is new and in a crowd. The tracks from `first_id` on start in
    /// this picture, and choose among all of their radars.
    ///
    /// Anchors of one radar are of different targets, so the radar of the nearest neighbour's anchor
    /// comes first. The nearest radar comes next, because it keeps the target in range the longest.
    fn choose_anchor_radar(
        &self,
        track: &Track,
        first_id: TrackId,
        cycle: Cycle,
    ) -> Option<NodeId> {
        let state =
            self.tracks.get(&track.id).filter(|state| state.created + NEW_TRACK_CYCLES >= cycle)?;
        let mut neighbours = self.find_neighbours(track.id, ASSOCIATION_GATE);
        if neighbours.is_empty() || track.origin.is_some() {
            return None;
        }
        neighbours.sort_unstable_by(|a, b| a.1.total_cmp(&b.1));
        let peers = neighbours.iter().filter(|(id, _)| track.id.min(*id) >= first_id);
        let sources = peers.flat_map(|(id, _)| self.tracks[id].live_sources());
        let mut radars: Vec<NodeId> =
            sources.chain(state.live_sources()).map(|s| s.radar).collect();
        radars.sort_unstable();
        radars.dedup();
        let position_m = state.data?.estimate.position_m;
        let get_margin_m = |radar: NodeId| self.compute_range_margin_m(radar, position_m);
        let margins = radars.iter().map(|&radar| (radar, get_margin_m(radar)));
        let (nearest, max_margin_m) = margins.max_by(|a, b| a.1.total_cmp(&b.1))?;
        let anchors = neighbours.iter().filter_map(|(id, _)| self.review.anchors.get(id));
        let shared = (anchors.map(|anchor| anchor.source.radar))
            .find(|radar| radars.contains(radar) && get_margin_m(*radar) >= max_margin_m / 2.0);
        Some(shared.unwrap_or(nearest))
    }
}
