//! Keeps a sudden misalignment out of the picture.
//!
//! An input that is far from its track waits for the close of the cycle. It is dropped if one rigid
//! transform explains many such inputs of its radar, and is otherwise used as any other.

use trackmesh_types::Cycle;

use super::{
    alignment::{is_gross, update_corroboration},
    alignment_state::{Jump, MIN_TRACK_COUNT},
    radar::RadarState,
    store::Store,
    track::{Handle, Input},
    tracks::TrackManager,
};
use crate::bias::registration::{Correspondence, Point, RigidTransform, find_transform};

/// A scan of 10 s shows a fault in about this share of the tracks in its first cycle.
const MIN_JUMP_SHARE: f64 = 0.08;
/// An older track is no reference for a jump. This outlasts a failover.
const MAX_PREDICTION_CYCLES: u64 = 8;

/// Returns whether `input` is a jump, which `resolve_jumps` will add to `handle` or drop.
pub fn defer_jump(store: &mut Store, handle: Handle, cycle: Cycle, input: &Input) -> bool {
    let track = &store.tracks[handle];
    let Some((source, data)) = input.source.zip(track.data) else { return false };
    let Some(radar) = store.radars.get_mut(&source.radar) else { return false };
    let state = &mut radar.alignment;
    let is_jump = data.cycle <= cycle
        && (data.cycle + MAX_PREDICTION_CYCLES >= cycle || state.jumping_since.is_some())
        && Point::new(&input.measurement).is_far_from(&Point::new(&data.predict_to(cycle)));
    if is_jump {
        state.jumps.insert(source.number, Jump { track: handle, cycle, input: *input });
        store.tracks.set_awaited(handle, false);
    }
    is_jump
}

/// Call it at the close of `cycle`, before any track is read.
pub fn resolve_jumps(store: &mut Store, cycle: Cycle) {
    update_corroboration(store, |state| !state.jumps.is_empty());
    let mut accepted = Vec::new();
    for radar in store.radars.values_mut() {
        if radar.alignment.jumps.is_empty() && radar.alignment.jumping_since.is_none() {
            continue;
        }
        let jumps = take_valid_jumps(radar);
        if !radar.alignment.is_corroborated || !judge_jumps(radar, &store.tracks, &jumps, cycle) {
            (radar.alignment.jumping_since, radar.alignment.jump_count) = (None, 0);
            accepted.extend(jumps);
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
        if is_aligned && state.jumps.len() < compute_min_jump_count(radar) {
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
    jumps.into_iter().for_each(|jump| store.add_input(jump.track, jump.cycle, jump.input));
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
    state.jump_transform = is_majority.then_some(transform);
    state.jumping_since.get_or_insert(cycle);
    state.is_corroborated = is_majority || is_growing;
    state.is_corroborated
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
    let to_correspondence = |jump: &Jump| {
        let candidates = vec![Point::new(&tracks[jump.track].data?.predict_to(jump.cycle))];
        Some(Correspondence { point: Point::new(&jump.input.measurement), candidates })
    };
    let (transform, inlier_count) =
        find_transform(jumps.iter().filter_map(to_correspondence).collect())?;
    (inlier_count >= min_count.max(jumps.len() / 2) && is_gross(&transform, radar.position_m?))
        .then_some((transform, inlier_count))
}
