//! The moves of sources and transmitters by which a correction takes effect, or is undone.

use smallvec::SmallVec;
use trackmesh_types::{
    CorrectionPart, CorrectionRequest, Source, SourceState, TrackCorrection, TrackId, TrackOrigin,
};

use crate::registry::{
    decisions::move_sources, hints::Hint, restore::restore_row_data, store::Store, survey::Survey,
    track::Handle, transponders::Transponders,
};

type Sources = SmallVec<[Source; 8]>;

pub struct Editor<'a> {
    pub store: &'a mut Store,
    pub survey: &'a mut Survey,
    pub transponders: &'a mut Transponders,
}

impl Editor<'_> {
    /// Returns the IDs that the parts of `correction` then have, or `None` if its tracks have changed
    /// too much since the picture that the leader has checked it against.
    pub fn apply_correction(&mut self, correction: &TrackCorrection) -> Option<[TrackId; 2]> {
        let (parts, [first, second]) = self.resolve_parts(correction)?;
        let handles = match correction.request {
            CorrectionRequest::Split { .. } => {
                let sources = self.list_own_sources(correction, parts[1], first);
                self.split_track(first, &sources)?
            }
            CorrectionRequest::Rebind { .. } => {
                let key = self.store.tracks[second].pin?.transmitter;
                let source = *self.store.tracks[first].get_live_sources().first()?;
                [self.transponders.attach_transmitter(self.store, self.survey, key, source)?; 2]
            }
            _ => [self.merge_tracks([first, second])?; 2],
        };
        Some(handles.map(|handle| self.publish_track(handle)))
    }

    /// Reverses as much of `correction` as its tracks still allow.
    pub fn undo_correction(&mut self, correction: &TrackCorrection) -> Option<()> {
        let (parts, handles) = self.resolve_parts(correction)?;
        match correction.request {
            // Sources that have since merged into a third track leave it only by the associator.
            CorrectionRequest::Split { .. } if parts[1].track != parts[1].first_track => None,
            CorrectionRequest::Split { .. } => self.merge_tracks(handles).map(drop),
            CorrectionRequest::Reject { .. } => Some(()),
            CorrectionRequest::Rebind { .. } => self.undo_rebinding(correction, parts, handles[0]),
            _ => self.undo_merge(correction, parts, handles[0]),
        }
    }

    /// Links the tracks of an undone answer to a hint again, until the associator has scored them.
    pub fn restore_hint(&mut self, answer: &TrackCorrection) -> Option<()> {
        matches!(
            answer.request,
            CorrectionRequest::Accept { .. } | CorrectionRequest::Reject { .. }
        )
        .then_some(())?;
        let find_track = |part: &CorrectionPart| {
            let holder = part.sources.iter().find_map(|&source| self.store.find_binding(source));
            let handle =
                holder.map(|it| it.track).or(self.store.tracks.resolve_label(part.track))?;
            Some((self.store.tracks[handle].id?, handle))
        };
        let [first, second] = answer.parts.as_array::<2>()?.each_ref().map(find_track);
        let mut tracks = [first?, second?];
        tracks.sort_by_key(|(id, _)| id.get_issue_order());
        let [(older_id, older), (_, newer)] = tracks;
        (older != newer).then_some(())?;
        let hint = Hint::new(older_id, 0.0, self.store.open_cycle);
        self.store.tracks[newer].hints.replace_hints([hint], |_| false);
        self.survey.hinted_tracks.push(newer);
        // Two current tracks are scored only through tentative sources.
        (!self.store.tracks[older].is_predecessor(self.store.open_cycle)).then_some(())?;
        for source in Sources::from_slice(self.store.tracks[newer].get_live_sources()) {
            self.store.reopen_confirmed(source);
        }
        Some(())
    }

    fn resolve_parts<'a>(
        &self,
        correction: &'a TrackCorrection,
    ) -> Option<([&'a CorrectionPart; 2], [Handle; 2])> {
        let parts = correction.parts.as_array::<2>()?.each_ref();
        let [first, second] = parts.map(|part| self.store.tracks.resolve_label(part.track));
        Some((parts, [first?, second?]))
    }

    /// Returns the live sources of `handle` that `part` has listed.
    fn list_own_sources(
        &self,
        correction: &TrackCorrection,
        part: &CorrectionPart,
        handle: Handle,
    ) -> Sources {
        let sources = self.store.tracks[handle].get_live_sources().iter().copied();
        sources.filter(|&source| self.store.is_source_of(correction, part, source)).collect()
    }

    /// Call it for each track that has changed.
    fn publish_track(&mut self, handle: Handle) -> TrackId {
        self.transponders.record_correction(self.store, handle);
        self.survey.index_track(self.store, handle);
        let track = &self.store.tracks[handle];
        track.id.filter(|_| track.is_published).unwrap_or_else(|| {
            let id = self.store.tracks.publish_track(handle);
            self.store.label_sources(handle, id);
            id
        })
    }

    fn merge_tracks(&mut self, [first, second]: [Handle; 2]) -> Option<Handle> {
        if first == second {
            return Some(first);
        }
        let has_two_pins = [first, second].iter().all(|&h| self.store.tracks[h].pin.is_some());
        (!has_two_pins && self.store.have_disjoint_radars(first, second)).then_some(())?;
        let survivor = self.store.merge_pinned_track([first, second]);
        self.publish_track(survivor);
        Some(survivor)
    }

    /// Returns the track of what remains of `handle`, and that of `sources`.
    fn split_track(&mut self, handle: Handle, sources: &[Source]) -> Option<[Handle; 2]> {
        let parent = &self.store.tracks[handle];
        sources.first()?;
        if sources.len() == parent.sources.len() {
            return self.transponders.detach_transmitter(self.store, self.survey, handle, None);
        }
        let (origin, cycles) =
            (parent.id.map(TrackOrigin::SplitFrom), (parent.known_since, parent.fresh_since));
        let child = self.store.tracks.create_track(self.store.open_cycle, origin);
        self.publish_track(child);
        move_sources(self.store, handle, sources, child);
        // The associator merges young tracks readily, and this one is as old as its parent.
        (self.store.tracks[child].known_since, self.store.tracks[child].fresh_since) = cycles;
        Some([handle, child])
    }

    /// The part that had the newer ID gets a new one.
    fn undo_merge(
        &mut self,
        merge: &TrackCorrection,
        [older, newer]: [&CorrectionPart; 2],
        handle: Handle,
    ) -> Option<()> {
        let track = &self.store.tracks[handle];
        // What has joined the track since its merge belongs to a part that had current radar data.
        let was_observed = older.stale_row.is_none() && !older.sources.is_empty();
        let mut sources = Sources::from_slice(track.get_live_sources());
        sources.retain(|&mut source| match was_observed {
            true => self.store.is_source_of(merge, newer, source),
            false => !self.store.is_source_of(merge, older, source),
        });
        let is_pin_moved = older.address.is_none() && (newer.address.is_some() || !was_observed);
        let (key, has_all_sources) =
            (track.pin.map(|pin| pin.transmitter), sources.len() == track.sources.len());
        let moved_key = key.filter(|_| is_pin_moved);
        let keeps_only_pin = has_all_sources && key != moved_key;
        if sources.is_empty() || keeps_only_pin {
            (keeps_only_pin || moved_key.is_some()).then_some(())?;
            let (store, survey, keeps_id) = (&mut *self.store, &mut *self.survey, !is_pin_moved);
            let handles =
                self.transponders.detach_transmitter(store, survey, handle, Some(keeps_id))?;
            handles.into_iter().for_each(|handle| _ = self.publish_track(handle));
            return Some(());
        }
        let child = if has_all_sources {
            older.stale_row?;
            let child = self.store.split_radar_sources(handle);
            let track = &mut self.store.tracks[handle];
            (track.sources, track.has_ended) = (older.sources[..].into(), true);
            track.end_cycle = self.store.open_cycle;
            child
        } else {
            self.split_track(handle, &sources)?[1]
        };
        if let Some(key) = moved_key {
            self.store.tracks.unpin_track(key);
            self.store.tracks.pin_track(child, key);
        }
        for (part, handle) in [(older, handle), (newer, child)] {
            self.restore_stale_data(merge, part, handle);
            self.publish_track(handle);
        }
        Some(())
    }

    /// Returns the track of `handle` to the state of `part`, unless one of its sources reports again.
    fn restore_stale_data(
        &mut self,
        merge: &TrackCorrection,
        part: &CorrectionPart,
        handle: Handle,
    ) {
        let is_reporting = |source: &Source| {
            let radar = &self.store.radars[&source.radar];
            let live = radar.log.find_source(source.number);
            radar.is_active(self.store.open_cycle)
                && live.is_some_and(|live| live.state == SourceState::Current)
        };
        let has_data = self.store.tracks[handle].get_live_sources().iter().any(is_reporting);
        if let Some(row) = part.build_stale_track().filter(|_| !has_data) {
            let data = restore_row_data(self.store, merge.cycle, &row);
            let track = &mut self.store.tracks[handle];
            (track.data, track.known_since) = (Some(data), track.known_since.min(data.cycle));
            (track.inputs, track.geodetic) = Default::default();
            self.store.tracks.set_awaited(handle, false);
        }
    }

    /// Gives each of the transmitters of `parts` the radar sources that it had.
    fn undo_rebinding(
        &mut self,
        rebinding: &TrackCorrection,
        parts: [&CorrectionPart; 2],
        handle: Handle,
    ) -> Option<()> {
        let (store, survey) = (&mut *self.store, &mut *self.survey);
        let key = store.tracks[handle].pin?.transmitter;
        let keeps_id = store.tracks[handle].id != Some(parts[0].first_track);
        self.transponders.detach_transmitter(store, survey, handle, Some(keeps_id))?;
        let holder_key = parts[0].address.and_then(|a| self.transponders.find_transmitter(a));
        for (part, key) in parts.into_iter().zip([holder_key, Some(key)]) {
            let source = part.sources.iter().find(|&&s| store.is_source_of(rebinding, part, s));
            if let Some((key, &source)) = key.zip(source) {
                self.transponders.attach_transmitter(store, survey, key, source);
            }
        }
        let own_track = store.tracks.find_pinned_track(key)?;
        self.publish_track(own_track);
        Some(())
    }
}

impl Store {
    /// Returns whether `source` is bound, and is one that `part` lists and not a later one of its number.
    pub(super) fn is_source_of(
        &self,
        correction: &TrackCorrection,
        part: &CorrectionPart,
        source: Source,
    ) -> bool {
        part.sources.contains(&source) && self.is_held_since(source, correction.cycle)
    }
}
