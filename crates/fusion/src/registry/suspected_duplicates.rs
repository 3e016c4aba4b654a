//! Links the tracks that would be one, if the suspected error of a radar were corrected.

use trackmesh_types::{Alignment, FixedPoint, GeoPoint, LocalPlane, NodeId, Picture, Track};

use super::current_sources::CurrentSources;
use crate::estimate::{split_vector, subtract};

/// In units of the combined accuracy of two tracks.
const GATE_FACTOR: f64 = 3.0;
/// The error of the suspected correction, at the radar and for each metre from it.
const CORRECTION_ERROR_M: f64 = 100.0;
const CORRECTION_ERROR_SHARE: f64 = 0.005;
/// It bounds the band of latitudes that is searched.
const MAX_GATE_M: f64 = 1000.0;
const METRES_PER_E5: f64 = 1.1;

/// Returns where `correction` moves a track at `offset_m` from its radar.
pub fn move_position_m(correction: Alignment, [x, y]: [f64; 2]) -> [f64; 2] {
    let (sin, cos) = libm::sincos(f64::from(correction.heading_deg).to_radians());
    subtract([x * cos - y * sin, x * sin + y * cos], correction.offset_m.map(f64::from))
}

/// Gives the newer track of each pair a hint. `plane` is that of `radar`, and the accuracies of
/// `picture` do not include `error` yet.
pub fn link_suspected_duplicates(
    picture: &mut Picture,
    current_sources: &CurrentSources,
    radar: NodeId,
    plane: &LocalPlane,
    error: Alignment,
) {
    let project = |track: &Track| plane.project(GeoPoint::from(track.position).to_ecef());
    let is_own = |track: &Track| track.sources.iter().any(|source| source.radar == radar);
    let mut corrected = Vec::new();
    for (index, track) in picture.tracks.iter().enumerate() {
        let mut others = track.sources.iter().filter(|source| source.radar != radar);
        if is_own(track) && !track.is_stale() && !others.any(|&it| current_sources.contains(it)) {
            let position_m = move_position_m(error, project(track));
            let lat_e5 = FixedPoint::from(plane.unproject(position_m).to_geo_point()).lat_e5;
            corrected.push((lat_e5, index, position_m));
        }
    }
    corrected.sort_unstable_by_key(|&(lat_e5, index, _)| (lat_e5, index));
    let mut nearest = vec![None; corrected.len()];
    let band_e5 = (MAX_GATE_M / METRES_PER_E5) as i32;
    for (other_index, other) in picture.tracks.iter().enumerate() {
        let [start, end] = [-band_e5, band_e5].map(|offset| {
            corrected.partition_point(|entry| entry.0 < other.position.lat_e5 + offset)
        });
        if start == end || is_own(other) || other.is_stale() {
            continue;
        }
        let other_m = project(other);
        for (&(_, index, position_m), best) in
            corrected[start..end].iter().zip(&mut nearest[start..end])
        {
            let track = &picture.tracks[index];
            let gate_m = GATE_FACTOR
                * libm::hypot(track.accuracy_m.into(), other.accuracy_m.into())
                + CORRECTION_ERROR_M
                + CORRECTION_ERROR_SHARE * split_vector(position_m).0;
            let distance_m = split_vector(subtract(position_m, other_m)).0;
            let limit_m = best.map_or(gate_m.min(MAX_GATE_M), |(best_m, _)| best_m);
            if distance_m < limit_m && track.domain == other.domain {
                *best = Some((distance_m, other_index));
            }
        }
    }
    for (&(_, index, _), (_, other_index)) in
        corrected.iter().zip(nearest).filter_map(|(a, b)| Some((a, b?)))
    {
        let mut indexes = [index, other_index];
        indexes.sort_by_key(|&index| picture.tracks[index].id.get_issue_order());
        let (older_id, possibly) =
            (picture.tracks[indexes[0]].id, &mut picture.tracks[indexes[1]].possibly);
        if !possibly.contains(&older_id) && possibly.len() < Track::MAX_POSSIBLY_COUNT {
            *possibly = possibly.iter().copied().chain([older_id]).collect();
        }
    }
}
