//! Keeps a part of a correction when its radar gives its target a new source.
//!
//! The associator compares a new source with the whole track, which can be far from that part.

use std::sync::Arc;

use smallvec::SmallVec;
use trackmesh_types::{Source, TrackCorrection};

use super::{actions::Editor, merged_tracks::MAX_STEP_M, parts::Observation};
use crate::{
    association::group::MAX_BREAK_CYCLES,
    registry::{
        decisions::move_sources,
        track::{Handle, MAX_LATE_CYCLES, TrackData},
    },
};

impl Editor<'_> {
    /// Merges into the track of `handle` the restarts of the sources of part `index` of `correction`.
    pub fn join_restarts(&mut self, correction: &TrackCorrection, index: usize, handle: Handle) {
        for &source in &correction.parts[index].sources {
            if let Some(restart) = self.find_restart(correction, index, source, handle) {
                self.merge_with_inputs([handle, restart]);
            }
        }
    }

    /// Unlike `merge_tracks`, keeps the inputs of both, which tell the part of each source.
    fn merge_with_inputs(&mut self, handles: [Handle; 2]) {
        let tracks = handles.map(|handle| &self.store.tracks[handle]);
        let inputs = tracks.map(|track| track.data.map(|data| (data.cycle, track.inputs.clone())));
        let Some(survivor) = self.merge_tracks(handles) else { return };
        self.store.tracks[survivor].inputs.clear();
        for (cycle, inputs) in inputs.into_iter().flatten() {
            inputs.into_iter().for_each(|input| self.store.add_input(survivor, cycle, input));
        }
    }

    /// Returns the only new track that continues the last data of a part, if `ended` has ended.
    fn find_restart(
        &self,
        correction: &TrackCorrection,
        index: usize,
        ended: Source,
        handle: Handle,
    ) -> Option<Handle> {
        let (store, part) = (&*self.store, &correction.parts[index]);
        let own = store.tracks.states.get(handle)?;
        (own.find_live_source(ended.radar).is_none()
            && !store.is_source_of(correction, part, ended))
        .then_some(())?;
        let (last, radar) =
            (self.parts.find_observation(correction, index)?, store.radars.get(&ended.radar)?);
        let last_cycle = last.get_data_cycle();
        (store.open_cycle <= last_cycle.max(radar.synced_since) + 2 * MAX_BREAK_CYCLES)
            .then_some(())?;
        let is_new =
            |&source: &Source| !store.is_held_since(source, last_cycle - MAX_LATE_CYCLES - 1);
        let continues_part = |&candidate: &Handle| {
            let track = &store.tracks[candidate];
            let new = track.data.and_then(|data| Observation::from_data(store, data));
            let Some(new) = new.filter(|new| last.measure_distance_m(new) <= MAX_STEP_M) else {
                return false;
            };
            let row = new.build_track(part);
            track.pin.is_none()
                && track.sources.iter().all(is_new)
                && row.has_similar_velocity(last.get_velocity_mps())
                && !row.contradicts_target(last.row.domain, None)
                && !store.are_distinct([handle, candidate])
        };
        let recent =
            radar.bindings.values().filter(|it| it.bound_cycle > last_cycle - MAX_BREAK_CYCLES);
        let candidates: SmallVec<[Handle; 2]> =
            recent.map(|it| it.track).filter(continues_part).collect();
        candidates.as_array().map(|&[candidate]| candidate)
    }

    /// Gives each part of `separation` its restart, if a head has put those of both into one new track.
    pub fn separate_restarts(&mut self, separation: &TrackCorrection) -> Option<()> {
        let (store, [first, second]) = (&*self.store, separation.parts.as_array()?);
        let [own, other] = [first, second].map(|part| store.tracks.resolve_label(part.track));
        let (own, other, ids) = (own?, other?, [first.track, second.track]);
        let list_restarts = |handle: Handle, ids| -> SmallVec<[Source; 2]> {
            let track = &store.tracks[handle];
            let is_restart = |it: &Source| store.is_restart(track, it.radar, ids) == Some(true);
            track.get_live_sources().iter().copied().filter(is_restart).collect()
        };
        let is_lost = |source: &&Source| store.tracks[own].find_live_source(source.radar).is_none();
        let radar = store.radars.get(&first.sources.iter().find(is_lost)?.radar)?;
        let holds_both = |&handle: &Handle| {
            store.tracks[handle].id.is_none()
                && [ids, [ids[1], ids[0]]].iter().all(|&ids| !list_restarts(handle, ids).is_empty())
        };
        let new = radar.bindings.values().filter(|binding| binding.label.is_none());
        let tracks: SmallVec<[Handle; 2]> = new.map(|it| it.track).filter(holds_both).collect();
        let &[handle] = tracks.as_array()?;
        let sources = list_restarts(handle, [ids[1], ids[0]]);
        move_sources(self.store, handle, &sources, other);
        self.store.fuse_changed_tracks();
        self.survey.index_track(self.store, other);
        self.merge_tracks([own, handle]).map(drop)
    }

    /// Lists in each part of `merge` the sources that have replaced its ended ones in the track of `handle`.
    pub fn list_restarts(&mut self, merge: &mut Arc<TrackCorrection>, handle: Handle) {
        let (store, track) = (&*self.store, &self.store.tracks[handle]);
        let Some(data) = track.data else { return };
        for index in 0..merge.parts.len().min(2) {
            for source_index in 0..merge.parts[index].sources.len() {
                let listed @ Source { radar, .. } = merge.parts[index].sources[source_index];
                if store.is_source_of(merge, &merge.parts[index], listed) {
                    // A successor dates a birth too late by the lists that the radar has skipped since.
                    let held_cycles = &mut self.parts.get_state_mut(merge, index).held_cycles;
                    let held_cycle = held_cycles.entry(radar).or_default();
                    *held_cycle = store.radars[&radar].sync_cycle.max(*held_cycle);
                    continue;
                }
                let is_unlisted = |&new: &Source| {
                    merge.parts.iter().all(|it| !store.is_source_of(merge, it, new))
                };
                let Some(new) = track.find_live_source(radar).filter(is_unlisted) else { continue };
                let observe = |fused| Observation::from_data(store, TrackData { fused, ..data });
                let last = self.parts.find_observation(merge, index);
                let measure =
                    |it: &Observation| last.map_or(0, |last| last.measure_distance_m(it) as u64);
                let inputs =
                    track.inputs.iter().filter(|it| it.source.is_none_or(|source| source == new));
                let observations = inputs.filter_map(|input| observe(input.measurement));
                let Some(observed) = observations.min_by_key(measure) else { continue };
                // The radar may have found the target of the other part.
                let [own_m, other_m] = [index, 1 - index].map(|index| {
                    Some(self.parts.find_observation(merge, index)?.measure_distance_m(&observed))
                });
                if own_m.zip(other_m).is_none_or(|(own_m, other_m)| own_m <= other_m + MAX_STEP_M) {
                    self.parts
                        .get_state_mut(merge, index)
                        .held_cycles
                        .insert(radar, store.open_cycle);
                    Arc::make_mut(merge).parts[index].sources[source_index] = new;
                }
            }
        }
    }
}
