//! Closes a cycle: publishes new tracks, ends old ones, and converts the rest to a picture.

use std::sync::Arc;

use rustc_hash::{FxHashMap, FxHashSet};
use trackmesh_types::{Cycle, EndReason, NodeId, Picture, Source, Track, TrackId};

use super::{
    decisions::MAX_DOUBT_CYCLES,
    store::Store,
    track::{GeodeticState, Handle, TrackState},
};
use crate::{
    estimate::CovarianceExt,
    model::{
        motion::{compute_manoeuvre_error, compute_manoeuvre_probability},
        slant::SlantPlot,
    },
};

/// A track whose sources have all ended is lost after this many stale cycles at the earliest.
const MIN_STALE_CYCLES: u64 = 5;
/// It is lost this many cycles after the last end, which leaves time to associate a restart.
const RESUMPTION_CYCLES: u64 = 7;
/// A track with an ID of another scope is published only with data that is at most this old. Its
/// sources may have ended since without the knowledge of this scope.
const MAX_INHERITED_AGE_CYCLES: u64 = 4;

/// Returns the picture of the open cycle, without `previous_cycle`. Tracks expire once their data is
/// from before `expiry_cycle`.
pub fn build_picture(store: &mut Store, expiry_cycle: Cycle) -> Picture {
    let cycle = store.open_cycle;
    let mut picture = Picture::create_empty(cycle, store.scope);
    let unpublished_counts = publish_new_tracks(store, expiry_cycle);
    // The survivor of a merge stays for one picture, so that clients can follow the merge.
    let survivors: FxHashSet<Handle> =
        store.tracks.ended.iter().filter_map(|end| store.tracks.resolve_label(end.id)).collect();
    let mut published = std::mem::take(&mut store.tracks.published);
    published.sort_by_key(|&(id, _)| id);
    picture.tracks.reserve(published.len());
    published.retain(|&(id, handle)| {
        let Some(track) = store.tracks.states.get(handle) else { return false };
        let reason = find_end_reason(track, cycle, expiry_cycle);
        if let Some(reason) = reason.filter(|_| !survivors.contains(&handle)) {
            end_track(store, handle, reason);
            return false;
        }
        picture.ending.extend(track.has_ended.then_some((id, track.end_cycle)));
        picture.tracks.extend(convert_track(store, id, track));
        let is_fresh = track.data.is_some_and(|data| data.cycle == cycle);
        let is_awaited = (is_fresh || track.awaited_cycle > cycle) && !track.has_ended;
        store.tracks.set_awaited(handle, is_awaited);
        store.tracks[handle].origin = None;
        true
    });
    store.tracks.published = published;
    picture.ended = store.tracks.take_ended_tracks();
    picture.next_track_id = store.tracks.next_id;
    picture.radars.extend(store.radars.iter().filter_map(|(&id, radar)| {
        radar.to_coverage(id, cycle, unpublished_counts.get(&id).copied().unwrap_or(0))
    }));
    picture.radars.sort_unstable_by_key(|radar| radar.id);
    picture
}

/// Returns how many sources of each radar stay unpublished.
fn publish_new_tracks(store: &mut Store, expiry_cycle: Cycle) -> FxHashMap<NodeId, usize> {
    let (cycle, mut unpublished_counts) = (store.open_cycle, FxHashMap::default());
    for handle in std::mem::take(&mut store.tracks.unpublished) {
        let Some(track) = store.tracks.states.get(handle) else { continue };
        let data_cycle = track.data.map_or(track.end_cycle, |data| data.cycle);
        let is_abandoned = track.get_live_sources().is_empty()
            && (track.has_ended && track.id.is_none() || data_cycle + RESUMPTION_CYCLES < cycle);
        if is_abandoned || data_cycle < expiry_cycle {
            end_track(store, handle, EndReason::Lost);
        } else if is_publishable(store, track) {
            let id = store.tracks.publish_track(handle);
            store.label_sources(handle, id);
        } else {
            for source in track.get_live_sources() {
                *unpublished_counts.entry(source.radar).or_default() += 1;
            }
            let is_awaited = track.awaited_cycle > cycle;
            store.tracks.set_awaited(handle, is_awaited);
            store.tracks.unpublished.push(handle);
        }
    }
    unpublished_counts
}

fn is_publishable(store: &Store, track: &TrackState) -> bool {
    let Some(data) = track.data.filter(|_| !track.sources.is_empty()) else { return false };
    if track.id.is_some() {
        return data.cycle + MAX_INHERITED_AGE_CYCLES >= store.open_cycle;
    }
    let mut bindings = track.sources.iter().filter_map(|&source| store.find_binding(source));
    !track.is_doubtful
        || bindings
            .any(|b| b.label.is_some() || b.first_cycle + MAX_DOUBT_CYCLES <= store.open_cycle)
}

fn find_end_reason(track: &TrackState, cycle: Cycle, expiry_cycle: Cycle) -> Option<EndReason> {
    let data_cycle = track.data?.cycle;
    let is_lost = track.has_ended
        && track.end_cycle + RESUMPTION_CYCLES <= cycle
        && data_cycle + MIN_STALE_CYCLES < cycle;
    is_lost.then_some(EndReason::Lost).or((data_cycle < expiry_cycle).then_some(EndReason::Expired))
}

fn end_track(store: &mut Store, handle: Handle, reason: EndReason) {
    for source in store.tracks[handle].get_live_sources().to_vec() {
        store.remove_binding(source);
    }
    store.tracks.end_track(handle, reason, store.open_cycle);
}

fn convert_track(store: &Store, id: TrackId, track: &TrackState) -> Option<Track> {
    let (data, plane, cycle) = (track.data.as_ref()?, store.plane.as_ref()?, store.open_cycle);
    let measurement = data.predict_to(cycle);
    let (estimate, age_cycles) = (&measurement.estimate, cycle.cycles_since(data.cycle));
    let converted = track.geodetic.filter(|_| data.cycle == cycle);
    let GeodeticState { position, velocity_dm_s } =
        converted.unwrap_or_else(|| GeodeticState::compute(plane, estimate));
    let mut variance = estimate.position_covariance.trace()
        + SlantPlot::find(&measurement).map_or(0.0, SlantPlot::compute_displacement_variance);
    if age_cycles > 0 {
        let seconds = estimate.observation_age_s;
        variance += compute_manoeuvre_probability(seconds)
            * compute_manoeuvre_error(estimate.velocity_mps, seconds).position_covariance.trace();
    }
    let altitude_m = estimate.altitude_m.filter(|_| !estimate.is_altitude_inferred);
    Some(Track {
        id,
        domain: estimate.domain,
        position,
        velocity_dm_s,
        altitude_m: altitude_m.map(|altitude_m| altitude_m.round() as i32),
        accuracy_m: (variance.sqrt().round() as u32).max(1),
        age_cycles: age_cycles as u32,
        observation_age_s: (estimate.observation_age_s.round() as u32)
            .max(age_cycles as u32)
            .max(bound_observation_age_s(store, track).unwrap_or(0)),
        sources: list_sources(store, track),
        origin: track.origin,
    })
}

/// If the data of `track` may be that of a source that has left it, returns the largest age that
/// the newest observation of the other sources can have.
fn bound_observation_age_s(store: &Store, track: &TrackState) -> Option<u32> {
    track.data.filter(|data| data.cycle < track.end_cycle)?;
    let radars = track.sources.iter().filter_map(|source| store.radars.get(&source.radar));
    let ages_s = radars.map(|radar| {
        let list_age_s = store.open_cycle.cycles_since(radar.sync_cycle) as u32;
        list_age_s.saturating_add(radar.sensor.map_or(0, |sensor| sensor.max_observation_age_s))
    });
    if track.has_ended {
        track.observed_cycle.map(|c| store.open_cycle.cycles_since(c) as u32)
    } else {
        ages_s.min()
    }
}

/// Leaves out an ended source whose radar has given its number to another.
fn list_sources(store: &Store, track: &TrackState) -> Arc<[Source]> {
    if !track.has_ended {
        return track.sources.clone();
    }
    track.sources.iter().filter(|&&source| store.find_binding(source).is_none()).copied().collect()
}
