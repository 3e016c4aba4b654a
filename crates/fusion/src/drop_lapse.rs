//! Decides when a dropped track may be a target, and is shown again. It needs only the picture, so each
//! node of a partition can decide it.

use trackmesh_types::{EndReason, GeoPoint, LocalPlane, Picture, Source, Track, TrackCorrection};

/// The noise of an echo at rest stays below these, or below three times its accuracy.
const MIN_DEPARTURE_M: f64 = 100.0;
const MAX_RESTING_SPEED_MPS: f64 = 2.0;

/// Returns `false` if `drop` is another correction, or `picture` lacks its track. `is_new_source` tells
/// whether a source has begun since `drop`.
pub fn has_drop_lapsed(
    drop: &TrackCorrection,
    picture: &Picture,
    is_new_source: impl Fn(Source) -> bool,
) -> bool {
    let Some(id) = drop.find_dropped_track() else { return false };
    let Some(track) = picture.find_track(id) else { return false };
    let identity = track.identity.as_deref();
    let transponder = identity.and_then(|identity| identity.transponder);
    // A target that was visible, that begins to transmit or that is in distress is never hidden.
    transponder.is_some_and(|transponder| Some(transponder.id) != drop.parts[0].address)
        || identity.is_some_and(|identity| identity.find_distress_signal().is_some())
        || picture.ended.iter().any(|ended| ended.reason == EndReason::Merged { into: id })
        || may_be_other_target(drop, picture, track, is_new_source)
}

/// A boat that starts at a buoy takes its track along, and a tracker can move a source from a false echo
/// to a vessel.
fn may_be_other_target(
    drop: &TrackCorrection,
    picture: &Picture,
    track: &Track,
    is_new_source: impl Fn(Source) -> bool,
) -> bool {
    let Some(dropped) = drop.parts[0].build_stale_track().filter(|_| !track.is_stale()) else {
        return false;
    };
    let max_distance_m = MIN_DEPARTURE_M.max(3.0 * f64::from(dropped.accuracy_m));
    let is_off_prediction = |elapsed_s: f64| {
        let offset_m = dropped.velocity_mps().map(|component| component * elapsed_s);
        let predicted = LocalPlane::new(dropped.position.into()).unproject(offset_m);
        predicted.distance_m(GeoPoint::from(track.position).to_ecef()) > max_distance_m
    };
    let was_at_rest = dropped.speed_mps() <= MAX_RESTING_SPEED_MPS;
    let has_manoeuvred = !track.has_similar_velocity(dropped.velocity_mps())
        && is_off_prediction(picture.cycle.cycles_since(drop.cycle) as f64);
    has_manoeuvred
        || is_off_prediction(0.0)
            && (was_at_rest || track.sources.iter().copied().any(is_new_source))
}
