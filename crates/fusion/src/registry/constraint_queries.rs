//! What the association asks of the officers' corrections.

use std::sync::Arc;

use trackmesh_types::{Cycle, NodeId, Source, TrackId};

use super::{
    radar::Binding,
    store::Store,
    track::{Handle, TrackState},
};
use crate::{
    association::{constraint::Constraint, group::MAX_BREAK_CYCLES},
    estimate::{split_vector, subtract},
};

/// A new source within this distance of a separated track that its radar has lost is its restart.
const MAX_RESTART_DISTANCE_M: f64 = 300.0;

impl Store {
    /// Returns whether `source` is bound, and has had its track number since `cycle`.
    pub fn is_held_since(&self, source: Source, cycle: Cycle) -> bool {
        let cycle = self.constraints.held_cycles.get(&source).map_or(cycle, |&it| it.max(cycle));
        self.find_binding(source).is_some_and(|binding| binding.get_earliest_cycle() <= cycle)
    }

    /// Returns whether `source` moves only with the confirmed sources of its track.
    pub fn is_locked(&self, source: Source) -> bool {
        (self.constraints.locked_sources.get(&source))
            .is_some_and(|&c| self.is_held_since(source, c))
    }

    /// Returns whether the transponder of the track of `handle` must keep its radar sources.
    pub fn is_bonded(&self, handle: Handle) -> bool {
        let track = &self.tracks[handle];
        !track.sources.is_empty()
            && iterate_labels(track).any(|id| self.constraints.bonded_ids.contains(&id))
    }

    /// Returns whether `track` is a merged one, or is kept apart from another.
    pub fn is_corrected(&self, track: &TrackState) -> bool {
        self.has_constraint(track.id, &track.sources)
    }

    /// Returns whether `is_corrected` holds for any track.
    pub fn has_constraints(&self) -> bool {
        !self.constraints.distinct_ids.is_empty() || !self.constraints.locked_sources.is_empty()
    }

    /// Like `is_corrected`, for the track with `id` and `sources`.
    pub fn has_constraint(&self, id: Option<TrackId>, sources: &[Source]) -> bool {
        let constraints = &self.constraints;
        id.is_some_and(|id| constraints.distinct_ids.contains_key(&id))
            || (!constraints.locked_sources.is_empty()
                && sources.iter().any(|&source| self.is_locked(source)))
    }

    /// Returns whether the tracks of `handles` must not merge.
    pub fn are_distinct(&self, [first, second]: [Handle; 2]) -> bool {
        let excludes_track = |(own, other): (Handle, Handle)| {
            let own = &self.tracks[own];
            (self.is_dropped(own) && self.tracks[other].id.is_some())
                || self.iterate_distinct_tracks(own, &own.sources).any(|handle| handle == other)
        };
        self.constraints.has_exclusions()
            && [(first, second), (second, first)].into_iter().any(excludes_track)
    }

    /// Returns `None` if no correction limits the association of `sources` of `track` in `cycle`.
    pub fn create_constraint(
        &self,
        track: &TrackState,
        sources: &[Source],
        cycle: Cycle,
    ) -> Option<Arc<Constraint>> {
        self.constraints.has_exclusions().then_some(())?;
        let others =
            self.iterate_distinct_tracks(track, sources).map(|handle| &self.tracks[handle]);
        let is_contested = |radar: &NodeId| iterate_lost_radars(track, cycle).any(|r| r == *radar);
        let lost_radars = others.clone().flat_map(|other| iterate_lost_radars(other, cycle));
        let constraint = Constraint {
            track_id: track.id,
            is_isolated: self.is_dropped(track),
            distinct_ids: others.filter_map(|other| other.id).collect(),
            reserved_radars: lost_radars.filter(|radar| !is_contested(radar)).collect(),
        };
        (constraint.is_isolated || !constraint.distinct_ids.is_empty()).then(|| constraint.into())
    }

    fn is_dropped(&self, track: &TrackState) -> bool {
        iterate_labels(track).any(|id| self.constraints.dropped_ids.contains(&id))
    }

    fn iterate_distinct_tracks(
        &self,
        track: &TrackState,
        sources: &[Source],
    ) -> impl Iterator<Item = Handle> + Clone {
        let ids = iterate_labels(track).filter_map(|id| self.constraints.distinct_ids.get(&id));
        let forbidden_ids = sources.iter().flat_map(move |&source| {
            let entries = self.constraints.forbidden_ids.get(&source).into_iter().flatten();
            entries.filter(move |entry| self.is_held_since(source, entry.1)).map(|entry| &entry.0)
        });
        let opposite_ids = sources.iter().flat_map(move |&source| {
            let pairs = self.constraints.separated_ids.get(&source.radar).into_iter().flatten();
            let is_new =
                |binding: &Binding| binding.bound_cycle + MAX_BREAK_CYCLES > self.open_cycle;
            let count = if self.find_binding(source).is_some_and(is_new) { usize::MAX } else { 0 };
            pairs
                .take(count)
                .filter(move |&&ids| self.is_restart(track, source.radar, ids) == Some(true))
                .map(|ids| &ids[1])
        });
        let ids = ids.flatten().chain(forbidden_ids).chain(opposite_ids);
        ids.filter_map(|&id| self.tracks.resolve_label(id))
    }

    /// Returns whether `track`, with a new source of `radar`, can continue only the first of the separated
    /// `ids`. The restarts of both would otherwise join each other.
    pub fn is_restart(&self, track: &TrackState, radar: NodeId, ids: [TrackId; 2]) -> Option<bool> {
        let [own, other] = ids.map(|id| self.tracks.resolve_label(id).map(|it| &self.tracks[it]));
        let (own, other, cycle) = (own?, other?, self.open_cycle);
        let has_lost = |track| iterate_lost_radars(track, cycle).any(|lost| lost == radar);
        let is_candidate = has_lost(own)
            && !has_lost(other)
            && other.find_live_source(radar).is_none()
            && track.id.is_none_or(|id| !ids.contains(&id));
        let [new, lost] = [track, own].map(|it| it.data.filter(|_| is_candidate));
        let [new, lost] = [new?, lost?].map(|data| data.predict_to(cycle).estimate.position_m);
        Some(split_vector(subtract(new, lost)).0 <= MAX_RESTART_DISTANCE_M)
    }
}

fn iterate_labels(track: &TrackState) -> impl Iterator<Item = TrackId> + Clone {
    track.id.into_iter().chain(track.aliases.iter().map(|&(id, _)| id))
}

/// Returns the radars that have ended their source of `track`, and can still restart it in `cycle`.
fn iterate_lost_radars(track: &TrackState, cycle: Cycle) -> impl Iterator<Item = NodeId> {
    let recent = track.vacancies.iter().filter(move |v| v.end_cycle + MAX_BREAK_CYCLES > cycle);
    let ended = track.sources.iter().filter(|_| track.has_ended).map(|source| source.radar);
    recent
        .map(|vacancy| vacancy.radar)
        .chain(ended)
        .filter(|&radar| track.find_live_source(radar).is_none())
}
