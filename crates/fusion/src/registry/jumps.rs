//! Keeps a sudden misalignment out of the picture.
//!
//! An input that is far from its track waits for the close of the cycle. It is dropped if one rigid
//! transform explains many such inputs of its radar and no manoeuvre does. Otherwise it is used as
//! any other.

use trackmesh_types::Cycle;

use super::{
    alignment::update_corroboration,
    alignment_state::{Jump, MAX_PREDICTION_CYCLES, MIN_TRACK_COUNT, is_gross},
    radar::{Binding, RadarState},
    store::Store,
    track::{Handle, Input, TrackState},
    tracks::TrackManager,
};
use crate::{
    bias::{
        registration::MAX_OFFSET_M,
        rigid::{Point, RigidTransform, find_common_transform},
    },
    estimate::Measurement,
};

/// A scan of 10 s shows a fault in about this share of the tracks in its first cycle.
const MIN_JUMP_SHARE: f64 = 0.08;
/// One jump that no manoeuvre explains may be an error of the tracker.
const MIN_IMPOSSIBLE_JUMP_COUNT: usize = 2;
/// A fault moves all tracks. A transform is refuted if over one track, and one for each so many jumps,
/// has stayed in position.
const JUMPS_PER_UNMOVED_TRACK: usize = 8;

/// Returns whether `input` is a jump, which `resolve_jumps` will add to `handle` or drop.
pub fn defer_jump(store: &mut Store, handle: Handle, cycle: Cycle, input: &Input) -> bool {
    let is_merged = input.source.is_some_and(|source| store.is_locked(source));
    let radar = input.source.and_then(|source| store.radars.get_mut(&source.radar));
    let Some((radar, source)) = radar.zip(input.source) else { return false };
    let is_jump = is_jump(radar, &store.tracks[handle], cycle, input);
    if is_jump {
        let jump = Jump { track: handle, cycle, input: *input, is_merged };
        radar.alignment.jumps.insert(source.number, jump);
        store.tracks.set_awaited(handle, false);
    }
    is_jump
}

/// `input` is of a source of `radar`.
pub fn is_jump(radar: &RadarState, track: &TrackState, cycle: Cycle, input: &Input) -> bool {
    track.data.as_ref().is_some_and(|data| {
        data.cycle <= cycle
            && (data.cycle + MAX_PREDICTION_CYCLES >= cycle
                || radar.alignment.jumping_since.is_some())
            && Point::new(&input.measurement).is_far_from(&Point::new(&data.predict_to(cycle)))
    })
}

/// Call it at the close of `cycle`, before any track is read.
pub fn resolve_jumps(store: &mut Store, cycle: Cycle) {
    update_corroboration(store, |state| !state.jumps.is_empty());
    let mut accepted = Vec::new();
    for radar in store.radars.values_mut() {
        if radar.alignment.jumps.is_empty() && radar.alignment.jumping_since.is_none() {
            continue;
        }
        let (merged, jumps): (Vec<_>, Vec<_>) =
            take_valid_jumps(radar).into_iter().partition(|jump| jump.is_merged);
        if radar.alignment.is_removing() {
            continue;
        }
        if radar.alignment.expects_jumps(cycle) || !judge_jumps(radar, &store.tracks, &jumps, cycle)
        {
            (radar.alignment.jumping_since, radar.alignment.jump_count) = (None, 0);
            accepted.extend(jumps.into_iter().chain(merged));
        }
    }
    add_jumps(store, accepted);
}

/// Uses the jumps that have arrived since the close, unless their radar may be misaligned. A wrong
/// binding is a jump in every cycle, and would otherwise never be tested if its head reports late.
pub fn accept_isolated_jumps(store: &mut Store) {
    let mut accepted = Vec::new();
    for radar in store.radars.values_mut() {
        let state = &radar.alignment;
        let is_aligned = state.jumping_since.is_none() && state.commanded.is_none();
        let jump_count = state.jumps.values().filter(|jump| !jump.is_merged).count();
        if is_aligned && jump_count < compute_min_jump_count(radar) {
            accepted.extend(take_valid_jumps(radar));
        }
    }
    add_jumps(store, accepted);
}

fn take_valid_jumps(radar: &mut RadarState) -> Vec<Jump> {
    let jumps = std::mem::take(&mut radar.alignment.jumps).into_iter();
    let is_valid = |(number, jump): &(_, Jump)| {
        let age_cycles = jump.input.measurement.estimate.observation_age_s.ceil() as u64;
        jump.cycle - age_cycles >= radar.alignment.fault_cycle
            && radar.bindings.get(number).is_some_and(|binding| binding.track == jump.track)
    };
    jumps.filter(is_valid).map(|(_, jump)| jump).collect()
}

fn add_jumps(store: &mut Store, jumps: Vec<Jump>) {
    for Jump { track, cycle, input, is_merged } in jumps {
        let source = input.source.filter(|_| !is_merged);
        if let Some(radar) = source.and_then(|source| store.radars.get_mut(&source.radar)) {
            radar.alignment.keep_earlier_track(store.tracks[track].data);
        }
        store.add_input(track, cycle, input);
    }
    store.fuse_changed_tracks();
}

fn compute_min_jump_count(radar: &RadarState) -> usize {
    MIN_TRACK_COUNT.max((MIN_JUMP_SHARE * radar.bindings.len() as f64) as usize)
}

/// Returns whether `jumps` are the result of a misalignment.
fn judge_jumps(
    radar: &mut RadarState,
    tracks: &TrackManager,
    jumps: &[Jump],
    cycle: Cycle,
) -> bool {
    if radar.alignment.commanded.is_some() {
        return true;
    }
    let Some((transform, inlier_count)) = explain_jumps(radar, tracks, jumps) else { return false };
    let state = &mut radar.alignment;
    // A correction displaces the observations from before the fault, so those must be the minority.
    let is_majority = 2 * inlier_count > radar.bindings.len();
    // A minority that is not growing, or that follows a correction, comes from wrong tracks.
    let is_growing = inlier_count > std::mem::replace(&mut state.jump_count, inlier_count)
        && cycle > state.applied_since + 1;
    state.jump_transform =
        is_majority.then(|| (transform, jumps.iter().map(|jump| jump.track).collect()));
    state.jumping_since.get_or_insert(cycle);
    state.is_corroborated &= is_majority || is_growing;
    is_majority || is_growing
}

fn explain_jumps(
    radar: &RadarState,
    tracks: &TrackManager,
    jumps: &[Jump],
) -> Option<(RigidTransform, usize)> {
    let min_count = compute_min_jump_count(radar);
    if jumps.len() < min_count {
        return None;
    }
    let to_pair = |jump: &Jump| {
        let predicted = tracks[jump.track].data?.predict_to(jump.cycle);
        Some([&jump.input.measurement, &predicted].map(Point::new))
    };
    let pairs: Vec<_> = jumps.iter().filter_map(to_pair).collect();
    let ((transform, inliers), position_m) = (find_common_transform(&pairs)?, radar.position_m?);
    // The turn of a formation is a rigid transform too.
    let impossible =
        inliers.iter().filter(|[point, predicted]| point.is_beyond_manoeuvre(predicted));
    let is_fault = inliers.len() >= min_count.max(jumps.len() / 2)
        && impossible.count() >= MIN_IMPOSSIBLE_JUMP_COUNT
        && is_gross(&transform, position_m)
        && transform.measure_shift_m(position_m) < MAX_OFFSET_M
        && count_unmoved_tracks(radar, tracks, jumps, &transform)
            <= (inliers.len() / JUMPS_PER_UNMOVED_TRACK).max(1);
    is_fault.then_some((transform, inliers.len()))
}

/// Returns how many single-sensor tracks `radar` has observed after the first of `jumps` without a
/// jump, although `transform` implies one.
fn count_unmoved_tracks(
    radar: &RadarState,
    tracks: &TrackManager,
    jumps: &[Jump],
    transform: &RigidTransform,
) -> usize {
    let get_time_s = |cycle: Cycle, measurement: &Measurement| {
        cycle.0 as f64 - measurement.estimate.observation_age_s
    };
    let jump_times_s = jumps.iter().map(|jump| get_time_s(jump.cycle, &jump.input.measurement));
    let first_time_s = jump_times_s.fold(f64::INFINITY, f64::min);
    let is_unmoved = |binding: &&Binding| {
        let track = &tracks[binding.track];
        let Some(data) = track.data.filter(|_| track.sources.len() == 1) else { return false };
        // The factor of the variance leaves out a track that may have moved by just under a jump.
        let mut point = Point::new(&data.fused);
        point.variance_m2 *= 4.0;
        (binding.first_cycle.0 as f64) < first_time_s - MAX_PREDICTION_CYCLES as f64
            && get_time_s(data.cycle, &data.fused) >= first_time_s
            && transform.transform_point(&point).is_far_from(&point)
    };
    radar.bindings.values().filter(is_unmoved).count()
}
