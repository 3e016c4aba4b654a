//! Tests each applied correction again, and removes it once the tracks fit better without it. A
//! radar's own earlier tracks show such a repair, and also give the suspicion of a sudden fault.

use trackmesh_types::{Cycle, EndReason, NodeId};

use super::{
    alignment_state::{MIN_TRACK_COUNT, is_gross},
    radar::RadarState,
    store::Store,
    survey::Survey,
    witnesses::{Comparison, MIN_COMMON_TRACK_COUNT, sample_points, to_point},
};
use crate::{
    bias::{
        references::References,
        registration::{
            MIN_EVIDENCE, RESIDUAL_VARIANCE_M2, RESIDUAL_VARIANCE_RAD2, Registration,
            is_rotation_about,
        },
        rigid::{Point, RigidTransform},
    },
    estimate::add_scaled,
};

/// A radar that holds tracks has found its earlier targets again after this many cycles.
const REACQUISITION_CYCLES: u64 = 30;
/// A fault can change unnoticed during a restart. Only the tracks from before then show its repair.
const EARLIER_BOOT_CYCLES: u64 = 600;
const MAX_POINT_COUNT: usize = 256;
/// That the target of a track is among the earlier tracks, and has kept its velocity.
const MATCH_PROBABILITY: f64 = 0.3;
/// The same within a few cycles.
const RECENT_MATCH_PROBABILITY: f64 = 0.7;

/// Returns the transform that undoes the correction which `radar` applies.
fn invert_correction(store: &Store, radar: &RadarState) -> Option<RigidTransform> {
    let (applied, position_m) = (radar.alignment.get_total_correction()?, radar.position_m?);
    let axis_map = store.projection.get_plane(position_m)?.local.map_axes_at(radar.get_position()?);
    let reported_m = add_scaled(position_m, 1.0, axis_map.apply(applied.offset_m.map(f64::from)));
    let mut transform =
        RigidTransform::new([position_m, reported_m], -f64::from(applied.heading_deg));
    (transform.variance_m2, transform.variance_rad2) =
        (RESIDUAL_VARIANCE_M2, RESIDUAL_VARIANCE_RAD2);
    Some(transform)
}

/// Returns whether the tracks of other radars favour no correction of the radar `id`.
pub fn is_refuted_by_witnesses(store: &Store, survey: &Survey, id: NodeId, cycle: Cycle) -> bool {
    let radar = &store.radars[&id];
    let test_removal = || {
        let removal = invert_correction(store, radar)?;
        let centre_m = removal.apply(radar.position_m?);
        Some(Comparison::new((store, survey), id, centre_m, cycle)?.confirms_transform(removal))
    };
    radar.unconfirmed_count > radar.alignment.agreement.shared_count && test_removal() == Some(true)
}

/// Removes the correction of each radar whose uncorrected tracks continue its earlier, corrected
/// ones. Call it at the close of `cycle`, before `resolve_jumps`.
pub fn detect_repairs(store: &mut Store, cycle: Cycle) {
    for radar in store.radars.values_mut() {
        let is_tracking = radar.is_active(cycle) && radar.bindings.len() >= MIN_COMMON_TRACK_COUNT;
        radar.alignment.earlier_tracks.retain_mut(|track| {
            track.tested_cycles += u64::from(is_tracking);
            track.tested_cycles
                <= if track.is_of_earlier_boot { EARLIER_BOOT_CYCLES } else { REACQUISITION_CYCLES }
        });
    }
    let repaired = store.radars.iter().filter(|(_, r)| is_refuted_by_own_tracks(store, r, cycle));
    for id in repaired.map(|(&id, _)| id).collect::<Vec<_>>() {
        let Some(radar) = store.radars.get_mut(&id) else { continue };
        radar.alignment.remove_correction();
        // The radar reports these sources again without the correction, and they resume their tracks.
        // Those wait as long as for a radar that has just been heard again.
        radar.synced_since = cycle + 1;
        for handle in radar.bindings.values().map(|binding| binding.track).collect::<Vec<_>>() {
            if let (None, &[source]) = (store.tracks[handle].id, &store.tracks[handle].sources[..])
            {
                store.remove_binding(source);
                store.tracks.end_track(handle, EndReason::Lost, cycle);
            }
        }
    }
}

fn is_refuted_by_own_tracks(store: &Store, radar: &RadarState, cycle: Cycle) -> bool {
    let state = &radar.alignment;
    if state.earlier_tracks.len() < MIN_COMMON_TRACK_COUNT
        || state.commanded.or(state.declared).is_some()
    {
        return false;
    }
    let Some((removal, radar_position_m)) = invert_correction(store, radar).zip(radar.position_m)
    else {
        return false;
    };
    let points = radar.bindings.iter().filter_map(|(number, binding)| {
        let jump = state.jumps.get(number).map(|jump| Point::new(&jump.input.measurement));
        jump.or_else(|| to_point(&store.tracks[binding.track], cycle))
    });
    let points: Vec<_> = sample_points(points.collect(), MAX_POINT_COUNT).collect();
    let references = state.earlier_tracks.iter().map(|t| Point::new(&t.data.predict_to(cycle)));
    let registration = Registration {
        points: &points,
        references: &References::new(references.collect()),
        radar_position_m,
        get_match_probability: &|_| MATCH_PROBABILITY,
    };
    let [uncorrected, corrected] = [removal, RigidTransform::new([radar_position_m; 2], 0.0)]
        .map(|transform| registration.test_transform(transform));
    // A repair moves all tracks, so those that have lasted must be among the matches.
    let lasting = radar.bindings.values().filter(|b| b.first_cycle + REACQUISITION_CYCLES < cycle);
    let lasting_count = lasting.count() * points.len() / radar.bindings.len().max(1);
    uncorrected.evidence - corrected.evidence.max(0.0) >= MIN_EVIDENCE
        && uncorrected.matches.len() >= MIN_COMMON_TRACK_COUNT.max(lasting_count / 2 + 1)
}

/// Returns the transform of a sudden fault that has made the feed of `radar` restart its sources.
pub fn find_fault_from_own_tracks(
    store: &Store,
    radar: &RadarState,
    cycle: Cycle,
) -> Option<RigidTransform> {
    let (state, radar_position_m) = (&radar.alignment, radar.position_m?);
    let min_count = MIN_TRACK_COUNT.max(radar.bindings.len() / 2 + 1);
    if !(state.is_corroborated || state.suspected_error.is_some())
        || state.is_suspended()
        || state.list_recent_tracks(cycle).count() < min_count
        || radar.bindings.values().all(|binding| binding.bound_cycle < cycle)
    {
        return None;
    }
    let points = radar.bindings.values().filter_map(|b| to_point(&store.tracks[b.track], cycle));
    let points: Vec<_> = sample_points(points.collect(), MAX_POINT_COUNT).collect();
    let references = state.list_recent_tracks(cycle).map(|d| Point::new(&d.predict_to(cycle)));
    let registration = Registration {
        points: &points,
        references: &References::new(references.collect()),
        radar_position_m,
        get_match_probability: &|_| RECENT_MATCH_PROBABILITY,
    };
    let hypothesis = registration.find_transform(cycle.0 as usize)?;
    // Targets neither turn about the radar nor move its position.
    let is_fault = state.displaced_from.is_some()
        || is_rotation_about(&hypothesis.transform, radar_position_m);
    (is_fault
        && 2 * hypothesis.matches.len() > points.len()
        && is_gross(&hypothesis.transform, radar_position_m))
    .then_some(hypothesis.transform)
}
