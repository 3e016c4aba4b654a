//! The operations that change which track a source belongs to.
//!
//! They keep one invariant: a source is a live source of a track exactly if its radar holds a
//! binding to that track, and no track has two live sources of one radar.

use std::{cmp::Reverse, collections::BTreeMap};

use trackmesh_types::{Cycle, EndReason, Source, TrackId, TrackOrigin};

use super::{Registry, claims::PendingClaim};

#[derive(Clone, Copy, Debug)]
pub struct Binding {
    pub id: TrackId,
    /// The first cycle in which the source is known to have existed.
    pub first_cycle: Cycle,
    /// The earliest picture that shows this binding.
    pub changed: Cycle,
}

/// Of equally frequent IDs, returns the oldest.
pub fn find_most_frequent(ids: &[TrackId]) -> Option<TrackId> {
    let count_votes = |id: TrackId| ids.iter().filter(|&&other| other == id).count();
    ids.iter().copied().min_by_key(|&id| (Reverse(count_votes(id)), id))
}

impl Registry {
    pub(super) fn find_binding(&self, source: Source) -> Option<&Binding> {
        self.radars
            .get(&source.radar)
            .filter(|radar| radar.boot == source.boot)?
            .bindings
            .get(&source.number)
    }

    pub(super) fn find_binding_mut(&mut self, source: Source) -> Option<&mut Binding> {
        self.radars.get_mut(&source.radar)?.bindings.get_mut(&source.number)
    }

    /// Binds sources, each with its first cycle, to the track `id`, which lacks their radars.
    pub(super) fn bind_sources(&mut self, id: TrackId, sources: &[(Source, Cycle)]) {
        let Some(track) = self.tracks.get_mut(&id).filter(|_| !sources.is_empty()) else { return };
        for &(source, first_cycle) in sources {
            debug_assert!(track.find_live_source(source.radar).is_none());
            let binding = Binding { id, first_cycle, changed: self.open_cycle };
            self.radars.entry(source.radar).and_modify(|radar| {
                debug_assert_eq!(radar.boot, source.boot);
                radar.bindings.insert(source.number, binding);
            });
        }
        track.add_sources(sources.iter().map(|&(source, _)| source));
        self.review.record_binding(id, self.open_cycle);
    }

    /// Unbinds a source that goes on, which may leave its track without sources.
    pub(super) fn unbind_source(&mut self, source: Source) -> Option<Binding> {
        let binding = self.radars.get_mut(&source.radar)?.bindings.remove(&source.number)?;
        if let Some(track) = self.tracks.get_mut(&binding.id) {
            track.remove_source(source);
        }
        Some(binding)
    }

    /// Unbinds a source that the list of `cycle` lacked. A track keeps listing its last source.
    pub(super) fn end_source(&mut self, source: Source, cycle: Cycle) {
        let Some(binding) = self.unbind_source(source) else { return };
        self.record_break(source, binding, cycle);
        if let Some(track) =
            self.tracks.get_mut(&binding.id).filter(|track| track.sources.is_empty())
        {
            track.sources = [source].into();
            track.sources_ended = Some(cycle);
        }
    }

    /// Moves each source to its track at once, so that sources can swap tracks.
    ///
    /// No target may be left with two sources of one radar. A track that loses all its sources
    /// merges with the track that took the most of them.
    pub(super) fn move_sources(&mut self, claims: &[PendingClaim]) {
        let mut moves: Vec<_> = (claims.iter())
            .map(|claim| {
                let binding = claim.from.and_then(|_| self.unbind_source(claim.source));
                (claim.to, (claim.source, binding.map_or(claim.cycle, |b| b.first_cycle)))
            })
            .collect();
        moves.sort_by_key(|&(id, _)| id);
        for moves in moves.chunk_by(|a, b| a.0 == b.0) {
            let sources: Vec<_> = moves.iter().map(|&(_, source)| source).collect();
            self.bind_sources(moves[0].0, &sources);
        }
        let mut takers = BTreeMap::<TrackId, Vec<TrackId>>::new();
        for claim in claims {
            if let Some(emptied) = claim.from.filter(|id| self.tracks[id].sources.is_empty()) {
                takers.entry(emptied).or_default().push(claim.to);
            }
        }
        for (emptied, ids) in takers {
            if let Some(id) = find_most_frequent(&ids).and_then(|id| self.resolve_label(id)) {
                self.merge_tracks(emptied, id);
            }
        }
    }

    /// Merges two tracks that have no live sources of a common radar. The older ID survives.
    pub(super) fn merge_tracks(&mut self, first: TrackId, second: TrackId) {
        let rank = |id: TrackId| (id.is_partial(), !self.tracks[&id].is_published, id);
        let (id, merged_id) =
            if rank(first) < rank(second) { (first, second) } else { (second, first) };
        let Some(merged) = self.remove_track(merged_id, EndReason::Merged { into: id }) else {
            return;
        };
        if let Some(track) = self.tracks.get_mut(&id).filter(|track| track.may_be_ended_clutter())
            && merged.sources.iter().any(|source| source.radar != track.sources[0].radar)
        {
            // The successor may be clutter as well, or the restart of another coasting track.
            track.created = track.created.max(merged.created);
        }
        let get_first_cycle =
            |source| self.find_binding(source).map_or(self.open_cycle, |b| b.first_cycle);
        let sources: Vec<_> =
            merged.live_sources().iter().map(|&source| (source, get_first_cycle(source))).collect();
        self.bind_sources(id, &sources);
        let Some(track) = self.tracks.get_mut(&id) else { return };
        if track.sources.is_empty() {
            (track.sources, track.sources_ended) = (merged.sources, merged.sources_ended);
        }
        if let Some(data) = merged.data {
            track.add_data(data);
        }
        if track.data.is_some_and(|data| data.cycle >= self.open_cycle) {
            track.stop_waiting(&mut self.progress);
        }
        if track.origin == Some(TrackOrigin::SplitFrom(merged_id)) {
            track.origin = None;
        }
    }
}
