//! Rebuilds the tracks and their bindings from a saved picture.

use trackmesh_types::{
    Covariance, Cycle, EndReason, Estimate, GeoPoint, LocalPlane, Picture, Scope, Track,
};

use super::{
    radar::{Binding, RESTORED_START_CYCLES, RadarState},
    store::Store,
    track::{TrackData, TrackState},
};
use crate::estimate::{CovarianceExt, add_scaled};

/// A picture holds no velocity or altitude error, so a restored track assumes these.
const RESTORED_VELOCITY_VARIANCE: f64 = 1.0;
const RESTORED_ALTITUDE_VARIANCE: f64 = 1e4;
/// The `accuracy_m` of a stale track is mostly its prediction, which its data does not have.
const MAX_STALE_SIGMA_M: f64 = 50.0;

/// Fills an empty `store` from `saved`. `earlier` is the picture before it, which tells what is new.
pub fn restore_picture(store: &mut Store, saved: &Picture, earlier: Option<&Picture>) {
    // A picture holds no scan periods, so each radar may have the slowest that its tracks show.
    let fresh_tracks =
        saved.tracks.iter().filter(|track| !track.is_stale() && !track.is_self_reported());
    let max_observation_age_s = fresh_tracks.map(|track| track.observation_age_s).max();
    for coverage in &saved.radars {
        let mut radar =
            RadarState::restore(coverage, saved.cycle, max_observation_age_s.unwrap_or(0) + 1);
        radar.position_m = coverage.position.map(|position| {
            let position = GeoPoint::from(position);
            store.get_or_create_plane(position).project(position.to_ecef())
        });
        radar.is_inherited = store.scope != Scope::Global;
        store.radars.insert(coverage.id, radar);
    }
    let is_live = |track: &&Track| saved.ending.binary_search_by_key(&track.id, |e| e.0).is_err();
    for source in saved.tracks.iter().filter(is_live).flat_map(|track| track.sources.iter()) {
        let radar = store.radars.entry(source.radar).or_default();
        radar.boot = radar.boot.max(source.boot);
    }
    for track in saved.tracks.iter().filter(|track| !track.sources.is_empty()) {
        restore_track(store, saved, track, earlier);
    }
    for ended in &saved.ended {
        if let EndReason::Merged { into } = ended.reason
            && let Some(survivor) = store.tracks.resolve_label(into)
        {
            store.tracks.add_alias(survivor, ended.id, saved.cycle);
        }
    }
}

fn restore_track(store: &mut Store, saved: &Picture, track: &Track, earlier: Option<&Picture>) {
    let ending = saved.ending.binary_search_by_key(&track.id, |&(id, _)| id).ok();
    let data = restore_data(&store.get_or_create_plane(track.position.into()), track, saved.cycle);
    let known = earlier.and_then(|earlier| Some((earlier.cycle, earlier.find_track(track.id)?)));
    let is_new = earlier.is_some() && known.is_none();
    let is_published = store.scope == Scope::Global;
    let handle = store.tracks.insert_track(TrackState {
        id: Some(track.id),
        is_published,
        sources: track.sources.clone(),
        has_ended: ending.is_some(),
        end_cycle: ending.map_or(Cycle(0), |index| saved.ending[index].1),
        data: Some(data),
        has_unlisted_data: track.is_stale(),
        fresh_since: if is_new { saved.cycle } else { Cycle(0) },
        is_awaited: !track.is_stale(),
        ..TrackState::default()
    });
    for &source in track.sources.iter().filter(|_| ending.is_none()) {
        let radar = store.radars.entry(source.radar).or_default();
        // A picture of archive version 1 can list an ended source beside live ones.
        if radar.boot != source.boot || radar.bindings.contains_key(&source.number) {
            match &mut store.tracks[handle] {
                state if state.sources.len() > 1 => state.remove_sources(&[source]),
                state => (state.has_ended, state.end_cycle) = (true, saved.cycle),
            }
            continue;
        }
        // A radar that has not synced since `saved` then needs only the labels that are new in it.
        let known = known.filter(|(_, known)| known.sources.contains(&source));
        let changed = known.map_or(saved.cycle, |(cycle, _)| cycle);
        // The only source of a track was alive in the cycle of its data, also without a request.
        let alive_cycle = match track.sources.len() {
            1 => radar.sync_cycle.max(data.cycle - RESTORED_START_CYCLES),
            _ => radar.sync_cycle,
        };
        let binding = Binding {
            track: handle,
            first_cycle: if is_new { changed } else { changed.min(alive_cycle) },
            bound_cycle: if known.is_some() { changed - 10 } else { changed },
            label: Some(track.id),
            changed,
            is_relabelled: false,
            is_restored: !is_new,
            is_redundant: false,
            assigned_cycle: Cycle(0),
        };
        radar.bindings.insert(source.number, binding);
    }
}

/// Gives a track that has no data the state that its only source had in its last `cycle`.
pub fn restore_last_state(store: &mut Store, cycle: Cycle, track: &Track) {
    let data = restore_data(&store.get_or_create_plane(track.position.into()), track, cycle);
    let handle = store.tracks.adopt_label(track.id, cycle);
    let state = &mut store.tracks[handle];
    if state.data.is_none() && state.get_live_sources().is_empty() && track.sources.len() == 1 {
        (state.data, state.sources) = (Some(data), track.sources.clone());
        (state.has_ended, state.end_cycle) = (true, cycle + 1);
    }
}

/// Returns data that predicts to the position that `track` has in the picture of `cycle`.
fn restore_data(plane: &LocalPlane, track: &Track, cycle: Cycle) -> TrackData {
    let point = GeoPoint::from(track.position).to_ecef();
    let velocity_mps = plane.map_axes_at(point).apply(track.velocity_mps());
    let max_sigma_m = if track.is_stale() { MAX_STALE_SIGMA_M } else { f64::INFINITY };
    let variance = f64::from(track.accuracy_m.max(1)).min(max_sigma_m).powi(2);
    let estimate = Estimate {
        domain: track.domain,
        position_m: add_scaled(plane.project(point), -f64::from(track.age_cycles), velocity_mps),
        velocity_mps,
        altitude_m: track.altitude_m.map(f64::from),
        position_covariance: Covariance::default().add_isotropic(variance / 2.0),
        velocity_variance: RESTORED_VELOCITY_VARIANCE,
        altitude_variance: RESTORED_ALTITUDE_VARIANCE,
        observation_age_s: track.observation_age_s.saturating_sub(track.age_cycles).into(),
        ..Estimate::default()
    };
    TrackData { cycle: cycle - track.age_cycles.into(), fused: estimate.into() }
}
