//! The moves of sources and transmitters by which a correction takes effect, or is undone.

use smallvec::SmallVec;
use trackmesh_types::{
    CorrectionPart, CorrectionRequest, Source, TrackCorrection, TrackId, TrackOrigin,
};

use super::parts::{Observation, PartStates};
use crate::{
    estimate::add_scaled,
    registry::{
        decisions::move_sources,
        hints::Hint,
        pin::TransmitterKey,
        restart_window::MAX_RESUMPTION_CYCLES,
        restore::restore_row_data,
        store::Store,
        survey::Survey,
        track::{Handle, MAX_LATE_CYCLES, TrackData},
        transponders::Transponders,
    },
};

type Sources = SmallVec<[Source; 8]>;
/// The track of each part of a correction after its undo, if that part still has one.
pub type PartTracks = [Option<Handle>; 2];

pub struct Editor<'a> {
    pub store: &'a mut Store,
    pub survey: &'a mut Survey,
    pub transponders: &'a mut Transponders,
    pub parts: &'a mut PartStates,
}

impl Editor<'_> {
    /// Returns the IDs that the parts of `correction` then have, or `None` if its tracks have changed
    /// too much since the picture that the leader has checked it against.
    pub fn apply_correction(&mut self, correction: &TrackCorrection) -> Option<[TrackId; 2]> {
        let (parts, [first, second]) = self.resolve_parts(correction)?;
        for (index, handle) in [first, second].into_iter().enumerate() {
            let data = self.store.tracks[handle].data;
            if !correction.request.is_separation() && parts[index].stale_row.is_none() {
                self.parts.get_state_mut(correction, index).observation =
                    data.and_then(|data| Observation::from_data(self.store, data));
            }
        }
        let handles = match correction.request {
            CorrectionRequest::Split { .. } => {
                let sources = self.list_own_sources(correction, parts[1], first);
                self.split_track(first, &sources)?
            }
            CorrectionRequest::Rebind { .. } => {
                let key = self.store.tracks[second].pin?.transmitter;
                let source = *self.store.tracks[first].get_live_sources().first()?;
                [self.attach_transmitter(key, source)?; 2]
            }
            _ => [self.merge_tracks([first, second])?; 2],
        };
        Some(handles.map(|handle| self.publish_track(handle)))
    }

    /// Reverses as much of `correction` as its tracks still allow. Returns the tracks that it separates.
    pub fn undo_correction(&mut self, correction: &TrackCorrection) -> Option<PartTracks> {
        let (parts, handles) = self.resolve_parts(correction)?;
        match correction.request {
            // Sources that have since merged into a third track leave it only by the associator.
            CorrectionRequest::Split { .. } if parts[1].track != parts[1].first_track => None,
            CorrectionRequest::Split { .. } => self.merge_tracks(handles).and(None),
            CorrectionRequest::Reject { .. } => None,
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

    pub fn merge_tracks(&mut self, [first, second]: [Handle; 2]) -> Option<Handle> {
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
        let is_current = [handle, child].map(|handle| self.has_current_source(handle));
        if is_current[0] != is_current[1] {
            self.backdate_data(if is_current[0] { child } else { handle });
        }
        Some([handle, child])
    }

    fn has_current_source(&self, handle: Handle) -> bool {
        let mut sources = self.store.tracks[handle].get_live_sources().iter();
        sources.any(|&source| self.store.find_current_radar(source).is_some())
    }

    /// Gives the data of `handle`, which other radars have supplied, the age of its own sources.
    fn backdate_data(&mut self, handle: Handle) {
        let track = &self.store.tracks[handle];
        let radars = track.sources.iter().filter_map(|source| self.store.radars.get(&source.radar));
        let (Some(mut data), Some(heard_cycle)) =
            (track.data, radars.map(|it| it.heard_cycle).max())
        else {
            return;
        };
        let cycle = heard_cycle.min(self.store.open_cycle - MAX_LATE_CYCLES - 1).min(data.cycle);
        let (age_s, estimate) = (data.cycle.cycles_since(cycle) as f64, &mut data.fused.estimate);
        estimate.position_m = add_scaled(estimate.position_m, -age_s, estimate.velocity_mps);
        self.replace_data(handle, TrackData { cycle, ..data });
        // A radar that is still heard does not state since when its source has coasted.
        self.store.tracks[handle].undated_cycle = (cycle < heard_cycle).then_some(cycle);
    }

    fn replace_data(&mut self, handle: Handle, data: TrackData) {
        let track = &mut self.store.tracks[handle];
        (track.data, track.known_since) = (Some(data), track.known_since.min(data.cycle));
        (track.inputs, track.geodetic) = Default::default();
        let is_awaited = track.is_awaited_after(data.cycle, self.store.open_cycle);
        self.store.tracks.set_awaited(handle, is_awaited);
    }

    /// Also publishes the former sources of the transmitter of `key`, whose radars may not be heard.
    fn attach_transmitter(&mut self, key: TransmitterKey, source: Source) -> Option<Handle> {
        let own_track = self.store.tracks.find_pinned_track(key).map(|it| &self.store.tracks[it]);
        let former = own_track.and_then(|track| track.get_live_sources().first().copied());
        let handle = self.transponders.attach_transmitter(self.store, self.survey, key, source)?;
        let former = former.and_then(|source| Some(self.store.find_binding(source)?.track));
        if let Some(former) = former.filter(|&it| self.store.tracks[it].data.is_some()) {
            self.publish_track(former);
        }
        Some(handle)
    }

    /// The part that had the newer ID gets a new one.
    fn undo_merge(
        &mut self,
        merge: &TrackCorrection,
        [older, newer]: [&CorrectionPart; 2],
        handle: Handle,
    ) -> Option<PartTracks> {
        self.observe_parts(merge, handle);
        let track = &self.store.tracks[handle];
        // What has joined the track since its merge belongs to a part that had current radar data.
        let was_observed = older.stale_row.is_none() && !older.sources.is_empty();
        let mut sources = Sources::from_slice(track.get_live_sources());
        sources.retain(|&mut source| match was_observed {
            true => self.store.is_source_of(merge, newer, source),
            false => !self.store.is_source_of(merge, older, source),
        });
        let is_pin_moved = older.address.is_none() && (newer.address.is_some() || !was_observed);
        let key = track.pin.map(|pin| pin.transmitter);
        let moved_key = key.filter(|_| is_pin_moved);
        let has_all_sources = sources.len() == track.get_live_sources().len();
        let (store, survey) = (&mut *self.store, &mut *self.survey);
        let child = match (sources.is_empty(), moved_key) {
            (true, Some(key)) if has_all_sources => {
                self.transponders.release_transmitter(store, key)
            }
            (true, Some(_)) => {
                self.transponders.detach_transmitter(store, survey, handle, Some(false))?[0]
            }
            (true, None) => match self.create_ended_part(merge, handle) {
                Some(child) => child,
                None => return Some([Some(handle), None]),
            },
            (false, None) if has_all_sources && key.is_some() => {
                self.transponders.detach_transmitter(store, survey, handle, Some(true))?[1]
            }
            (false, _) => {
                let child = if has_all_sources {
                    self.parts.find_observation(merge, 0)?;
                    let child = self.store.split_radar_sources(handle);
                    self.list_ended_sources(handle, older);
                    child
                } else {
                    self.split_track(handle, &sources)?[1]
                };
                if let Some(key) = moved_key {
                    self.store.tracks.unpin_track(key);
                    self.store.tracks.pin_track(child, key);
                }
                child
            }
        };
        let handles = [handle, child].map(|it| self.store.tracks.states.get(it).map(|_| it));
        for (index, handle) in (0..).zip(handles).filter_map(|(index, it)| Some((index, it?))) {
            // A successor would take the spread of the parts for the error of each, and merge them again.
            self.store.tracks[handle].mixing_error = Default::default();
            self.restore_part_data(merge, index, handle);
            self.publish_track(handle);
        }
        Some(handles)
    }

    /// Returns a track for the newer part of `merge`, whose sources have ended, if they can still restart.
    fn create_ended_part(&mut self, merge: &TrackCorrection, parent: Handle) -> Option<Handle> {
        let (last, cycle) = (self.parts.find_observation(merge, 1)?, self.store.open_cycle);
        let is_recent = last.get_data_cycle() + MAX_RESUMPTION_CYCLES >= cycle;
        merge.parts[1].sources.first().filter(|_| is_recent)?;
        if self.store.tracks[parent].has_ended && !merge.parts[0].sources.is_empty() {
            self.list_ended_sources(parent, &merge.parts[0]);
        }
        let origin = self.store.tracks[parent].id.map(TrackOrigin::SplitFrom);
        let child = self.store.tracks.create_track(cycle, origin);
        self.list_ended_sources(child, &merge.parts[1]);
        Some(child)
    }

    fn list_ended_sources(&mut self, handle: Handle, part: &CorrectionPart) {
        let track = &mut self.store.tracks[handle];
        (track.sources, track.has_ended) = (part.sources[..].into(), true);
        track.end_cycle = self.store.open_cycle;
    }

    /// Gives the track of `handle` the last data of part `index`, unless its sources have newer data.
    fn restore_part_data(&mut self, merge: &TrackCorrection, index: usize, handle: Handle) {
        let (track, part) = (&self.store.tracks[handle], &merge.parts[index]);
        let has_unlisted_data = track.get_live_sources().iter().any(|&source| {
            !self.store.is_source_of(merge, part, source)
                && self.store.find_current_radar(source).is_some()
        });
        let has_own_input = track.inputs.iter().any(|input| {
            input.source.is_some_and(|source| track.get_live_sources().contains(&source))
        });
        let is_needed = !track.sources.is_empty() && !has_unlisted_data && !has_own_input;
        if let Some(last) = self.parts.find_observation(merge, index).filter(|_| is_needed) {
            let data = restore_row_data(self.store, last.cycle, &last.build_track(part));
            self.replace_data(handle, data);
        }
    }

    /// Gives each of the transmitters of `parts` the radar sources that it had.
    fn undo_rebinding(
        &mut self,
        rebinding: &TrackCorrection,
        parts: [&CorrectionPart; 2],
        handle: Handle,
    ) -> Option<PartTracks> {
        let key = self.store.tracks[handle].pin?.transmitter;
        let keeps_id = self.store.tracks[handle].id != Some(parts[0].first_track);
        let source = self.store.tracks[handle].get_live_sources().first().copied();
        let (store, survey) = (&mut *self.store, &mut *self.survey);
        let echo = match source {
            Some(_) => {
                self.transponders.detach_transmitter(store, survey, handle, Some(keeps_id))?[1]
            }
            None => self.transponders.release_ended_sources(store, handle, keeps_id)?,
        };
        let holder_key = parts[0].address.and_then(|a| self.transponders.find_transmitter(a));
        let is_held = |source: &Source| self.store.is_source_of(rebinding, parts[1], *source);
        let former_source = parts[1].sources.iter().copied().find(is_held);
        for (key, source) in [(holder_key, source), (Some(key), former_source)] {
            // If its sources have restarted, the transmitter finds them by its next fixes.
            key.into_iter().for_each(|key| self.transponders.forget_coexistence(key));
            if let Some((key, source)) = key.zip(source) {
                self.attach_transmitter(key, source);
            }
        }
        let echo = source.and_then(|it| Some(self.store.find_binding(it)?.track)).unwrap_or(echo);
        let handles = [Some(echo), self.store.tracks.find_pinned_track(key)].map(|handle| {
            let track = self.store.tracks.states.get(handle?)?;
            handle.filter(|_| track.data.is_some() || track.pin.is_some())
        });
        handles.into_iter().flatten().for_each(|handle| _ = self.publish_track(handle));
        Some(handles)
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
