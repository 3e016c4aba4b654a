//! Matches the tracks of two scopes by their states, if different radars support them.
//!
//! The first picture after a healing can still lack the sources of the radars that were cut off.

use std::collections::BTreeMap;

use trackmesh_types::{Domain, GeoPoint, LocalPlane, Picture, Track, TrackId};

/// In units of the RMS distance between two tracks of one target, which exceed it in 0.2% of cases.
const GATE_RMS_FACTOR: f64 = 2.5;
/// Bounds the gate of inaccurate tracks.
const MAX_DISTANCE_M: f64 = 300.0;
const MIN_METRES_PER_DEGREE: f64 = 110_000.0;
/// Half of the standard vertical separation.
const ALTITUDE_TOLERANCE_M: u32 = 150;
/// Velocities may differ by `VELOCITY_TOLERANCE_MPS` plus `RELATIVE_VELOCITY_TOLERANCE` of the speed.
const VELOCITY_TOLERANCE_MPS: f64 = 3.0;
const RELATIVE_VELOCITY_TOLERANCE: f64 = 0.1;

/// Returns the numbers of `ended_tracks`, which are `elapsed_s` old, by the IDs of their successors
/// in `picture`. A match counts only if it is the only one of both tracks.
pub(super) fn match_successors<'a>(
    ended_tracks: impl Iterator<Item = (&'a Track, u16)>,
    elapsed_s: f64,
    picture: &Picture,
) -> BTreeMap<TrackId, u16> {
    let get_latitude_deg = |track: &Track| GeoPoint::from(track.position).lat_deg;
    let mut tracks: Vec<_> = picture.tracks.iter().filter(|track| !track.is_stale()).collect();
    tracks.sort_unstable_by_key(|track| track.position.lat_e5);
    let mut numbers: BTreeMap<TrackId, Option<u16>> = BTreeMap::new();
    for (ended, number) in ended_tracks {
        let offset_m = ended.velocity_mps().map(|speed_mps| speed_mps * elapsed_s);
        let predicted = LocalPlane::new(ended.position.into()).unproject(offset_m);
        let latitude_deg = predicted.to_geo_point().lat_deg;
        let [start_index, end_index] = [-MAX_DISTANCE_M, MAX_DISTANCE_M].map(|north_m| {
            let limit_deg = latitude_deg + north_m / MIN_METRES_PER_DEGREE;
            tracks.partition_point(|track| get_latitude_deg(track) < limit_deg)
        });
        let is_match = |track: &&&Track| {
            let rms_m = f64::from(ended.accuracy_m).hypot(track.accuracy_m.into());
            let distance_m = GeoPoint::from(track.position).to_ecef().distance_m(predicted);
            distance_m <= MAX_DISTANCE_M.min(GATE_RMS_FACTOR * rms_m) && is_compatible(ended, track)
        };
        let matches: Vec<_> = tracks[start_index..end_index].iter().filter(is_match).collect();
        for track in &matches {
            let is_unique = matches.len() == 1 && !numbers.contains_key(&track.id);
            numbers.insert(track.id, is_unique.then_some(number));
        }
    }
    numbers.into_iter().filter_map(|(id, number)| Some((id, number?))).collect()
}

/// Returns whether two tracks at one position, with no source in common, can be one target.
fn is_compatible(ended: &Track, track: &Track) -> bool {
    let get_transponder_id =
        |track: &Track| Some(track.identity.as_ref()?.transponder.as_ref()?.id);
    let transponder_ids = get_transponder_id(ended).zip(get_transponder_id(track));
    let altitudes_m = ended.altitude_m.zip(track.altitude_m);
    let shares_radar =
        ended.sources.iter().any(|a| track.sources.iter().any(|b| a.radar == b.radar));
    let [[east, north], [new_east, new_north]] = [ended, track].map(Track::velocity_mps);
    let tolerance_mps = VELOCITY_TOLERANCE_MPS + RELATIVE_VELOCITY_TOLERANCE * east.hypot(north);
    (ended.domain == track.domain || [ended.domain, track.domain].contains(&Domain::Unknown))
        && !shares_radar
        && transponder_ids.is_none_or(|(a, b)| a == b)
        && altitudes_m.is_none_or(|(a, b)| a.abs_diff(b) <= ALTITUDE_TOLERANCE_M)
        && (new_east - east).hypot(new_north - north) <= tolerance_mps
}
