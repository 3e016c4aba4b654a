//! Adds the transponders to a picture of the radar tracks.
//!
//! A target keeps one ID whichever sensors hold it. An emitter inherits the ID of a radar track that
//! ends, and of an emitter's own track and the radar track that it joins, the older ID survives.

use std::{borrow::Cow, sync::Arc};

use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;
use trackmesh_types::{
    Cycle, Description, Domain, EndReason, EndedTrack, Identity, Picture, Scope, Track, TrackId,
    TrackOrigin, Transponder, TransponderStatus,
};

use super::{
    Transponders, association,
    emitter::{Emitter, EmitterKey},
    saved_state::{ShownEmitter, save_identities},
};
use crate::{
    association::history::History,
    estimate::split_vector,
    registry::{store::Store, survey::Survey, track::MAX_LATE_CYCLES},
};

/// Up to this speed, a surface track that appears at a helicopter can be a vessel below it.
const MAX_ESCORT_SPEED_MPS: f64 = 15.0;

/// A position that another transmitter of its address cannot have reached may be a wild one. It
/// gets a track of its own after this many fixes.
const MIN_DUPLICATE_FIX_COUNT: u32 = 3;

/// The emitters of aircraft that are bound to each radar track.
type AircraftKeys = FxHashMap<TrackId, SmallVec<[EmitterKey; 2]>>;

impl Transponders {
    /// `first_new_id` is `next_id` from before the registry built `picture`.
    pub fn complete_picture(
        &mut self,
        (store, survey): (&mut Store, &Survey),
        picture: &mut Picture,
        first_new_id: TrackId,
    ) {
        self.expiry_clock.record_picture(picture.cycle);
        let expiry_cycle = self.expiry_clock.get_expiry_cycle();
        self.listening_cycle =
            expiry_cycle.map_or(Cycle(0), |cycle| cycle + self.stale_limit_cycles);
        for emitter in self.emitters.values_mut() {
            let receiver = emitter.receiver.and_then(|id| self.receivers.get(&id));
            let backlog_cycles = receiver.map_or(0, |receiver| receiver.backlog_cycles);
            emitter.listening_cycle =
                emitter.listening_cycle.max(self.listening_cycle - backlog_cycles);
        }
        if self.emitters.is_empty() {
            self.statements.describe_tracks(store, &self.receivers, self.listening_cycle, picture);
            return save_identities(picture, Vec::new(), &self.statements);
        }
        let ids = picture.tracks.iter().rev().map(|track| track.id);
        let new_ids = first_new_id..picture.next_track_id;
        let ids = ids.take_while(|&id| id >= first_new_id).filter(|id| new_ids.contains(id));
        association::bind_new_tracks(&mut self.emitters, (store, survey), ids, picture.cycle);
        self.reconcile_ids(store, picture, |id| new_ids.contains(&id));
        self.statements.describe_tracks(store, &self.receivers, self.listening_cycle, picture);
        self.adopt_foreign_ids(store, picture);
        let keys: Vec<_> = self.emitters.keys().collect();
        let mut aircraft_keys = AircraftKeys::default();
        for (key, emitter) in self.emitters.iter().filter(|(_, e)| e.fix.domain == Domain::Air) {
            if let Some(label) = emitter.label {
                aircraft_keys.entry(label).or_default().push(key);
            }
        }
        let (mut own_tracks, mut shown_emitters) = (Vec::new(), Vec::new());
        for key in keys {
            if let Some(label) = self.emitters[key].label {
                shown_emitters.extend(self.describe_radar_track(
                    key,
                    label,
                    &aircraft_keys,
                    store,
                    picture,
                ));
            } else if let Some((track, shown)) = self.update_own_track(key, store, picture) {
                shown_emitters.push(shown);
                own_tracks.push(track);
            }
        }
        own_tracks.sort_unstable_by_key(|track| track.id);
        picture.tracks.append(&mut own_tracks);
        picture.tracks.sort_by_key(|track| track.id);
        picture.ended.sort_unstable_by_key(|ended| ended.id);
        picture.next_track_id = store.tracks.next_id;
        save_identities(picture, shown_emitters, &self.statements);
    }

    /// As for radar tracks, a partition keeps the oldest ID, and the global scope replaces a partial one.
    fn adopt_foreign_ids(&mut self, store: &mut Store, picture: &mut Picture) {
        if self.emitters.values().all(|emitter| emitter.foreign_id.is_none()) {
            return;
        }
        let mut own_ids: FxHashSet<_> = self.emitters.values().filter_map(|e| e.own_id).collect();
        for emitter in self.emitters.values_mut() {
            let Some(id) = emitter.foreign_id.take() else { continue };
            if emitter.label.is_some() || emitter.is_silent() || store.tracks.is_id_used(id) {
                continue;
            }
            let listed_id = emitter.get_listed_id();
            let is_newer_than_base = emitter.is_inherited && !id.is_partial();
            if store.scope == Scope::Global {
                if id.is_partial()
                    && listed_id.is_none()
                    && store.tracks.resolve_label(id).is_none()
                {
                    emitter.origin = Some(TrackOrigin::Replaces(id));
                }
            } else if (is_newer_than_base || emitter.own_id.is_none_or(|own| id.is_older_than(own)))
                && own_ids.insert(id)
            {
                (emitter.own_id, emitter.is_inherited) = (Some(id), listed_id.is_none());
                if let Some(listed_id) = listed_id {
                    end_own_id(store, picture, listed_id, EndReason::Merged { into: id });
                }
            }
        }
    }

    /// Leaves no emitter with both a `label` and an `own_id`.
    fn reconcile_ids(
        &mut self,
        store: &mut Store,
        picture: &mut Picture,
        is_new: impl Fn(TrackId) -> bool,
    ) {
        let mut inherited = FxHashSet::default();
        let mut survivors = FxHashMap::<TrackId, TrackId>::default();
        let mut renamed = FxHashMap::<TrackId, TrackId>::default();
        for emitter in self.emitters.values_mut() {
            follow_label(emitter, store, picture, &mut inherited);
        }
        for emitter in self.emitters.values_mut() {
            let Some((own_id, label)) = emitter.own_id.zip(emitter.label) else { continue };
            let handle = store.tracks.resolve_label(label);
            let Some(handle) = handle.filter(|&handle| store.tracks[handle].is_published) else {
                emitter.label = None;
                continue;
            };
            let id = store.tracks[handle].id.unwrap_or(label);
            if own_id.is_older_than(id) && !renamed.contains_key(&label) {
                release_inherited_id(store, own_id, picture.cycle);
                if !store.tracks.rename_track(handle, own_id, picture.cycle) {
                    emitter.label = None;
                    continue;
                }
                store.label_sources(handle, own_id);
                renamed.insert(id, own_id);
                survivors.extend((!is_new(id)).then_some((id, own_id)));
                emitter.history = History::create_confirmed(own_id);
                let speed_mps = emitter.fix.get_velocity_mps().map(|v| split_vector(v).0);
                let is_aircraft =
                    emitter.fix.domain == Domain::Air && speed_mps > Some(MAX_ESCORT_SPEED_MPS);
                emitter.aircraft_label = is_aircraft.then_some(own_id);
            } else if own_id != id && !emitter.is_inherited {
                survivors.insert(own_id, id);
            }
            (emitter.own_id, emitter.is_inherited) = (None, false);
        }
        picture.ended.retain(|ended| !inherited.contains(&ended.id));
        for (id, into) in survivors {
            end_own_id(store, picture, id, EndReason::Merged { into });
        }
        if !renamed.is_empty() {
            rename_tracks(picture, &renamed);
            for label in self.emitters.values_mut().filter_map(|emitter| emitter.label.as_mut()) {
                *label = renamed.get(label).copied().unwrap_or(*label);
            }
        }
    }

    fn describe_radar_track(
        &mut self,
        key: EmitterKey,
        label: TrackId,
        aircraft_keys: &AircraftKeys,
        store: &Store,
        picture: &mut Picture,
    ) -> Option<ShownEmitter> {
        let index = picture.tracks.binary_search_by_key(&label, |track| track.id).ok()?;
        let radar_age_s = picture.find_observation_age_s(&picture.tracks[index]);
        let (cycle, track) = (picture.cycle, &mut picture.tracks[index]);
        let is_duplicate = self.has_duplicate(key);
        let others = aircraft_keys.get(&label).into_iter().flatten().filter(|&&other| other != key);
        let others: Vec<_> =
            others.map(|&other| self.emitters[other].description.clone()).collect();
        let emitter = &mut self.emitters[key];
        let is_unheard =
            emitter.is_silent() && (emitter.is_position_shown || !emitter.has_contact());
        // An aircraft can have two emitters, and so can a track that has merged.
        let rival = track.identity.as_ref().and_then(|identity| identity.transponder);
        if rival.is_some_and(|rival| rival.status != TransponderStatus::Silent || is_unheard) {
            (emitter.is_position_shown, emitter.newer_track) = (false, None);
            return None;
        }
        emitter.origin = None;
        apply_air_domain(track, emitter);
        carry_track(track, radar_age_s, emitter, store, cycle);
        if emitter.is_position_shown {
            picture.control_state.last_observations.remove_record(label.0);
        }
        let departure_m = association::measure_departure_m(emitter, track, store, cycle);
        emitter.offset_m = departure_m.unwrap_or(emitter.offset_m);
        let status = match () {
            () if is_unheard => TransponderStatus::Silent,
            () if emitter.is_position_shown => emitter.get_self_reported_status(),
            () if emitter.disagrees() || departure_m.is_some() => TransponderStatus::Disagrees,
            () => TransponderStatus::Confirmed,
        };
        // These fields must end with the statement. A receiver repeats those that were the emitter's.
        if let Some(stated) = self.statements.find_description(label)
            && std::mem::take(&mut emitter.is_description_restored)
        {
            emitter.description = emitter.description.find_differing_fields(stated);
            emitter.known_digests.clear();
        }
        let mut transmitted = Cow::Borrowed(&emitter.description);
        others.iter().for_each(|other| transmitted.to_mut().merge_from(other));
        let combined = self.statements.combine_descriptions(
            track,
            emitter,
            &transmitted,
            self.listening_cycle,
        );
        let shown = combined.as_ref().unwrap_or(&transmitted);
        let periods = transmitted.list_shown_periods(&shown.fields);
        let has_radar_squawk = status == TransponderStatus::Silent
            && self.statements.find_description(label).is_some_and(|d| d.fields.squawk.is_some());
        let has_hidden_field = periods != transmitted.list_shown_periods(&transmitted.fields);
        emitter.identity =
            Some(build_identity(emitter, &shown.fields, status, is_duplicate, has_radar_squawk));
        track.identity = emitter.identity.clone();
        let record = emitter.build_record(label, cycle);
        for &key in aircraft_keys.get(&label).into_iter().flatten().chain([&key]) {
            self.emitters[key].has_hidden_field = has_hidden_field;
        }
        Some((record, periods))
    }

    /// Returns the track of an emitter without a binding, or ends it.
    fn update_own_track(
        &mut self,
        key: EmitterKey,
        store: &mut Store,
        picture: &mut Picture,
    ) -> Option<(Track, ShownEmitter)> {
        let (cycle, emitter) = (picture.cycle, &self.emitters[key]);
        let listed_id = emitter.get_listed_id();
        if emitter.is_silent() {
            let reason = self.find_end_reason(emitter, cycle);
            if listed_id.is_none() || reason.is_some() {
                if let Some((id, reason)) = listed_id.zip(reason) {
                    end_own_id(store, picture, id, reason);
                }
                self.last_fix_times.extend(listed_id.map(|_| (emitter.id, emitter.heard_time)));
                self.remove_emitter(key);
                return None;
            }
        }
        let is_better_known = |other: &Emitter| {
            other.label.is_some() || other.own_id.is_some() || other.fix_count > emitter.fix_count
        };
        let mut others = self.keys[&emitter.id].iter().filter(|&&other| other != key);
        let may_be_wild = emitter.fix_count < MIN_DUPLICATE_FIX_COUNT
            && others.any(|&other| is_better_known(&self.emitters[other]));
        let is_separate = match emitter.is_coasting(cycle) {
            true => emitter.id.is_distress_beacon(),
            false => emitter.is_examined && emitter.doubt_cycle.is_none(),
        };
        let is_ready = is_separate && emitter.fix_count > 0 && !may_be_wild;
        if listed_id.is_none() && !is_ready {
            return None;
        }
        let is_duplicate = self.has_duplicate(key);
        let emitter = &mut self.emitters[key];
        emitter.own_id.take_if(|id| listed_id.is_none() && store.tracks.is_id_used(*id));
        let id = *emitter.own_id.get_or_insert_with(|| store.tracks.issue_id());
        emitter.is_inherited = false;
        let mut track = Track { origin: emitter.origin.take(), ..emitter.build_track(id, cycle) };
        let status = match emitter.is_silent() {
            true => TransponderStatus::Silent,
            false => emitter.get_self_reported_status(),
        };
        (emitter.is_position_shown, emitter.has_hidden_field) = (true, false);
        emitter.newer_track = None;
        let shown = &emitter.description;
        emitter.identity =
            Some(build_identity(emitter, &shown.fields, status, is_duplicate, false));
        track.identity = emitter.identity.clone();
        Some((track, (emitter.build_record(id, cycle), shown.list_shown_periods(&shown.fields))))
    }

    /// A silent emitter is lost, unless its receiver is unknown or out of contact, and may still hear it.
    fn find_end_reason(&self, emitter: &Emitter, cycle: Cycle) -> Option<EndReason> {
        let receiver = emitter.receiver.and_then(|id| self.receivers.get(&id));
        if receiver.is_some_and(|receiver| receiver.is_up_to_date(cycle)) {
            return Some(EndReason::Lost);
        }
        let stale_s =
            emitter.compute_age_s(self.listening_cycle) - emitter.fix.compute_coasting_age_s();
        (stale_s > self.stale_limit_cycles as f64).then_some(EndReason::Expired)
    }

    /// Returns whether another transmitter of the same address has a track, and is being heard.
    fn has_duplicate(&self, key: EmitterKey) -> bool {
        let others = self.keys[&self.emitters[key].id].iter().filter(|&&other| other != key);
        others
            .map(|&other| &self.emitters[other])
            .any(|other| (other.label.is_some() || other.own_id.is_some()) && !other.is_silent())
    }
}

/// Ends `id`, so that no node which still holds it as a label brings it back.
fn end_own_id(store: &mut Store, picture: &mut Picture, id: TrackId, reason: EndReason) {
    store.tracks.retire_id(id, picture.cycle);
    picture.ended.push(EndedTrack { id, reason });
}

/// Deletes the unpublished track that holds `id`, if its radars are all outside this partition.
fn release_inherited_id(store: &mut Store, id: TrackId, cycle: Cycle) {
    let Some(handle) = store.tracks.resolve_label(id) else { return };
    let track = &store.tracks[handle];
    let sources = track.get_live_sources().to_vec();
    let mut radars = sources.iter().filter_map(|source| store.radars.get(&source.radar));
    if !track.is_published && track.id == Some(id) && !radars.any(|radar| radar.is_active(cycle)) {
        sources.into_iter().for_each(|source| _ = store.remove_binding(source));
        store.tracks.end_track(handle, EndReason::Lost, cycle);
    }
}

/// Updates the label of `emitter` after merges. If its radar track has ended, the emitter inherits
/// the ID, and adds it to `inherited`.
fn follow_label(
    emitter: &mut Emitter,
    store: &Store,
    picture: &Picture,
    inherited: &mut FxHashSet<TrackId>,
) {
    // The radars of a partition can bring a label that the emitter has as its own ID.
    if emitter.own_id.is_some_and(|id| picture.find_track(id).is_some()) {
        (emitter.label, emitter.own_id) = (emitter.own_id, None);
    }
    let Some(label) = emitter.label else { return };
    if let Some(track) = store.tracks.resolve_label(label).map(|handle| &store.tracks[handle]) {
        let id = track.id.unwrap_or(label);
        if id != label {
            (emitter.label, emitter.history) = (Some(id), History::create_confirmed(id));
        }
        // A partition that hears the emitter need not have its radars.
        if !track.is_published && emitter.fix_count > 0 {
            emitter.label = None;
        }
        return;
    }
    let has_ended = picture.ended.binary_search_by_key(&label, |ended| ended.id).is_ok();
    let is_trusted = emitter.is_trusted();
    if has_ended && is_trusted && emitter.own_id.is_none() && inherited.insert(label) {
        (emitter.own_id, emitter.is_inherited) = (Some(label), false);
        emitter.adopt_newer_track();
    }
    (emitter.label, emitter.misfit_count, emitter.history) = (None, 0, History::default());
}

fn rename_tracks(picture: &mut Picture, renamed: &FxHashMap<TrackId, TrackId>) {
    let rename = |id: &mut TrackId| renamed.get(id).map(|&new_id| *id = new_id).is_some();
    for track in &mut picture.tracks {
        if rename(&mut track.id) {
            track.origin = None;
        }
    }
    picture.tracks.sort_by_key(|track| track.id);
    picture.ending.iter_mut().for_each(|(id, _)| _ = rename(id));
    picture.ending.sort_unstable();
    for ended in &mut picture.ended {
        if let EndReason::Merged { into } = &mut ended.reason {
            rename(into);
        }
    }
}

/// Makes the radar `track` of an aircraft an air track, although a marine radar reports it as a ship.
/// A track that `emitter` has joined at the speed of a ship may be that of a deck below it.
fn apply_air_domain(track: &mut Track, emitter: &mut Emitter) {
    if emitter.fix.domain != Domain::Air || track.domain == Domain::Air {
        return;
    }
    if !emitter.is_silent()
        && split_vector(track.velocity_mps()).0 > association::MAX_SHIP_SPEED_MPS
    {
        emitter.aircraft_label = Some(track.id);
    }
    if emitter.aircraft_label == Some(track.id) {
        track.domain = Domain::Air;
    }
}

/// Shows the fix of `emitter` on its radar `track` while that has no data. A fix from before the
/// radars' last observation is shown only if it is still fresh, and that observation agrees with it.
fn carry_track(
    track: &mut Track,
    radar_age_s: u32,
    emitter: &mut Emitter,
    store: &Store,
    cycle: Cycle,
) {
    let lag_s = emitter.compute_age_s(cycle) - f64::from(radar_age_s);
    let is_outdated = track.is_stale()
        && (emitter.radar_observation.is_some()
            || match emitter.is_position_shown {
                true => lag_s >= emitter.fix.compute_coasting_age_s(),
                false => {
                    lag_s > 0.0
                        && (emitter.is_coasting(cycle)
                            || association::contradicts_fix(emitter, store))
                }
            });
    emitter.newer_track = is_outdated
        .then(|| Box::new((Track { observation_age_s: radar_age_s, ..track.clone() }, cycle)));
    let max_age_cycles = if emitter.is_position_shown { 0 } else { MAX_LATE_CYCLES };
    emitter.is_position_shown =
        emitter.is_trusted() && !is_outdated && u64::from(track.age_cycles) > max_age_cycles;
    if emitter.is_position_shown {
        let (sources, origin) = (track.sources.clone(), track.origin);
        *track = Track { sources, origin, ..emitter.build_track(track.id, cycle) };
    }
}

fn build_identity(
    emitter: &Emitter,
    description: &Description,
    status: TransponderStatus,
    is_duplicate: bool,
    has_radar_squawk: bool,
) -> Arc<Identity> {
    let offset_m = if status == TransponderStatus::Disagrees { emitter.offset_m } else { 0 };
    let transponder = Some(Transponder {
        is_duplicate,
        offset_m,
        has_radar_squawk,
        ..Transponder::new(emitter.id, status)
    });
    let is_current =
        |old: &Arc<Identity>| old.transponder == transponder && old.description == *description;
    (emitter.identity.clone().filter(is_current))
        .unwrap_or_else(|| Identity { transponder, description: description.clone() }.into())
}
