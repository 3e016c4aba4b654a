//! Ties the ID of a track that starts in a crowd to one local track, until its sources are decided.
//!
//! The first association in a crowd mixes targets, and a track of mixed sources follows no target
//! in particular: each repair could hand its ID to a neighbour. One radar does tell the targets
//! apart. So the ID follows one source, its anchor, and reviews move the other sources to it.

use std::{collections::BTreeMap, mem, sync::Arc};

use trackmesh_types::{Cycle, NodeId, Source, Track, TrackId};

use super::{
    Registry, Review,
    watch::{Neighbours, SURPLUS_VACANCY_SHARE},
};
use crate::{
    CovarianceExt,
    estimate::{ASSOCIATION_GATE, dot, subtract},
    labels::MAX_UNBOUND_CYCLES,
};

/// An anchor lasts for this many cycles, and then for as long as its track is watched.
const MIN_ANCHOR_CYCLES: u64 = 8;
/// A track gets its anchor within this many cycles, or never.
const NEW_TRACK_CYCLES: u64 = 2;
/// An anchor is distant beyond this many sigmas of the least accurate source of its track.
const MAX_ANCHOR_SIGMA_COUNT: f64 = 6.0;
/// More new tracks than this in one picture are a burst, as at a cold start.
const MIN_BURST_TRACK_COUNT: usize = 1000;
/// A probable double from a burst stays out of this many pictures.
const HOLD_CYCLES: u64 = 3;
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
    /// Returns whether the tracks of a burst may still be in pieces in `cycle`.
    pub fn is_after_burst(&self, cycle: Cycle) -> bool {
        cycle < self.last_burst + HOLD_CYCLES
    }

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
        let track = &self.tracks[&id];
        let is_decided = || {
            let decided_count = track.sources.iter().filter(|&&s| self.is_decided(id, s)).count();
            2 * decided_count > track.sources.len()
        };
        match self.review.anchors.get(&id) {
            Some(anchor) if self.find_binding(anchor.source).is_some() => (anchor.created, id),
            Some(_) if !is_decided() => (self.open_cycle, id),
            _ if is_decided() => (track.created - 1, id),
            _ => (track.created + NEW_TRACK_CYCLES, id),
        }
    }

    /// Releases the anchor of the track `id` if the track has been shown too far from it for any of
    /// its radars to confuse the two. Clients then know the ID as that of another target.
    pub(super) fn release_distant_anchor(&mut self, id: TrackId) {
        let (track, review) = (&self.tracks[&id], &self.review);
        let sample = review.anchors.get(&id).and_then(|anchor| review.find_sample(anchor.source));
        let Some((sample, data)) = sample.zip(track.data) else { return };
        let samples = track.sources.iter().filter_map(|&source| review.find_sample(source));
        let max_variance =
            samples.map(|other| other.estimate.position_covariance.trace()).fold(0.0, f64::max);
        let offset_m = subtract(sample.predict_to(data.cycle).position_m, data.estimate.position_m);
        if dot(offset_m, offset_m) > MAX_ANCHOR_SIGMA_COUNT.powi(2) * max_variance {
            self.review.anchors.remove(&id);
        }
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
        if end - start > MIN_BURST_TRACK_COUNT {
            self.review.last_burst = cycle;
        }
        let is_new = |&index: &usize| {
            let track = &tracks[index];
            track.origin.is_none() && self.tracks[&track.id].created + NEW_TRACK_CYCLES >= cycle
        };
        let indexes: Vec<usize> =
            deferred_indexes.into_iter().chain((start..end).filter(is_new)).collect();
        for index in indexes {
            self.publish_new_track(&mut tracks[index], first_id, cycle);
        }
        if !self.review.deferred_ids.is_empty() {
            tracks.retain(|track| self.review.deferred_ids.binary_search(&track.id).is_err());
        }
    }

    /// Anchors or defers `track` if it is in a crowd.
    fn publish_new_track(&mut self, track: &mut Track, first_id: TrackId, cycle: Cycle) {
        let mut neighbours = self.find_neighbours(track.id, ASSOCIATION_GATE);
        neighbours.sort_unstable_by(|a, b| a.1.total_cmp(&b.1));
        let Some(radar) = self.choose_anchor_radar(track.id, &neighbours, first_id) else { return };
        let is_held = self.is_held(track.id, radar, &neighbours, cycle);
        let is_due = |source: &Source| {
            self.find_binding(*source).is_some_and(|b| b.first_cycle + MAX_UNBOUND_CYCLES < cycle)
        };
        let due_sources: Vec<Source> = track.sources.iter().copied().filter(is_due).collect();
        let Some(state) = self.tracks.get_mut(&track.id) else { return };
        if let Some(source) = state.find_live_source(radar).filter(|_| !is_held) {
            let anchor = Anchor { source, created: cycle, last_live: cycle };
            self.review.anchors.insert(track.id, anchor);
            // The other sources are a guess until the first review, which precedes the next picture.
            track.sources = Arc::from([source]);
            due_sources.into_iter().for_each(|source| insert_source(track, source));
            state.published_sources = Some(track.sources.clone());
        } else {
            // Another radar has accounted for the targets here, so the track is probably surplus.
            state.is_published = false;
            self.review.deferred_ids.push(track.id);
        }
    }

    /// Returns whether the track `id` is a probable double from a burst of new tracks, which takes
    /// several reviews to repair. It lacks many radars, and no neighbour is anchored by `radar`.
    fn is_held(&self, id: TrackId, radar: NodeId, neighbours: &Neighbours, cycle: Cycle) -> bool {
        let anchors = || neighbours.iter().filter_map(|(id, _)| self.review.anchors.get(id));
        cycle < self.tracks[&id].created.min(self.review.last_burst) + HOLD_CYCLES
            && anchors().next().is_some()
            && anchors().all(|anchor| anchor.source.radar != radar)
            && self.compute_vacancy_share(id, neighbours) >= SURPLUS_VACANCY_SHARE
    }

    /// Follows the anchors through merges and restarts. An earlier track keeps its own, or none.
    fn update_anchors(&mut self, tracks: &mut [Track], cycle: Cycle) {
        let mut anchors = BTreeMap::<TrackId, Anchor>::new();
        for (old_id, mut anchor) in mem::take(&mut self.review.anchors) {
            let Some(id) = self.resolve_label(old_id) else { continue };
            let is_peer =
                id == old_id || anchor.created <= self.tracks[&id].created + NEW_TRACK_CYCLES;
            if anchors.get(&id).map_or(is_peer, |other| anchor.created < other.created)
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
            Err(_) => insert_source(track, anchor.source),
        }
        true
    }

    /// Returns `None` for a track without `neighbours`. The tracks from `first_id` on start in
    /// this picture, and choose among all of their radars.
    ///
    /// Anchors of one radar are of different targets, so the radar of the nearest neighbour's anchor
    /// comes first. The nearest radar comes next, because it keeps the target in range the longest.
    fn choose_anchor_radar(
        &self,
        id: TrackId,
        neighbours: &Neighbours,
        first_id: TrackId,
    ) -> Option<NodeId> {
        let state = self.tracks.get(&id).filter(|_| !neighbours.is_empty())?;
        let peers = neighbours.iter().filter(|(other, _)| id.min(*other) >= first_id);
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

/// Lists `source` in `track`, unless that lists another source of its radar.
fn insert_source(track: &mut Track, source: Source) {
    if let Err(index) = track.sources.binary_search_by_key(&source.radar, |other| other.radar) {
        let mut sources = track.sources.to_vec();
        sources.insert(index, source);
        track.sources = sources.into();
    }
}
