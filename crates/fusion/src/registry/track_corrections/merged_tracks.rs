//! The position of a track whose sources an officer has merged, although they may not fit each other.

use trackmesh_types::TrackCorrection;

use crate::{
    estimate::{split_vector, subtract},
    model::fuse::{Measurements, fuse_measurements},
    registry::{hints::MixingError, store::Store, track::GeodeticState},
};

/// Parts that have moved this much farther apart since their merge are two targets, of which the
/// merge would hide one.
const MAX_DIVERGENCE_M: f64 = 500.0;

/// Fuses all inputs of the track of `merge`, and adds their spread to its error. Returns `false` if
/// its parts have diverged.
pub fn fuse_merged_track(store: &mut Store, merge: &TrackCorrection) -> bool {
    let handle = merge.parts.first().and_then(|part| store.tracks.resolve_label(part.track));
    let Some(handle) = handle else { return true };
    let track = &store.tracks[handle];
    // Of a merge with an ended track or a transponder, only one part has radar data.
    let has_two_parts = merge.parts.iter().all(|part| {
        let mut sources = track.get_live_sources().iter();
        sources.any(|&source| store.is_source_of(merge, part, source))
    });
    let measurements: Measurements = track.inputs.iter().map(|input| input.measurement).collect();
    if !has_two_parts || measurements.len() < 2 {
        return true;
    }
    let positions_m = measurements.iter().map(|measurement| measurement.estimate.position_m);
    let spread_m = (positions_m.clone())
        .flat_map(|a| positions_m.clone().map(move |b| split_vector(subtract(a, b)).0))
        .fold(0.0, f64::max);
    let (cycle, track) = (store.open_cycle, &mut store.tracks[handle]);
    if spread_m > f64::from(merge.distance_m) + MAX_DIVERGENCE_M {
        return false;
    }
    if let Some(data) = &mut track.data {
        let domain = data.fused.estimate.domain;
        data.fused = fuse_measurements(&measurements).fused;
        data.fused.estimate.domain = domain;
        track.geodetic = GeodeticState::compute(&store.projection, &data.fused.estimate);
        track.mixing_error = MixingError { cycle, variance_m2: (spread_m / 2.0).powi(2) as f32 };
    }
    true
}
