//! Corrects a radar whose heading or position is too far off for the bias solver.
//!
//! The transform comes from the jumps of its sources, or else from registering its single-sensor
//! tracks against the tracks that it lacks. Without two independent references that agree on it, it
//! only widens the errors and raises an alarm. `journal/misalignment.md` has the reasons.

use std::collections::BTreeMap;

use rayon::prelude::*;
use trackmesh_types::{Alignment, Cycle, Ecef, NodeId, Picture, Source};

use super::{
    alignment_search::{may_correct, search_transforms},
    alignment_state::{
        Agreement, AlignmentState, MAX_PREDICTION_CYCLES, MERGE_CYCLES, MIN_TRACK_COUNT,
        is_gross_correction,
    },
    common_bias::update_common_biases,
    corrections::{command_correction, get_gross_bias, to_alignment, undoes_correction},
    current_sources::CurrentSources,
    frame_errors::{compute_displacement_m, restore_frame_errors},
    pair_errors::update_pair_errors,
    radar::{MIN_RADAR_COUNT, RadarState},
    range_bias::clear_range_biases,
    repairs::{find_fault_from_own_tracks, is_refuted_by_witnesses},
    store::Store,
    survey::Survey,
    track::Handle,
    witnesses::{
        MAX_PLATFORM_LENGTH_M, MIN_COMMON_TRACK_COUNT, are_on_one_platform, count_witness_tracks,
        to_point,
    },
};
use crate::{
    BiasSolver,
    bias::rigid::{INLIER_GATE, RigidTransform},
    estimate::subtract,
};

/// A radar is remote beyond this distance from the central one, and this multiple of the median distance.
const MIN_REMOTE_DISTANCE_M: f64 = 1000e3;
const REMOTE_DISTANCE_FACTOR: f64 = 4.0;
/// Beyond this distance it is remote in a network of any size.
const MAX_REMOTE_DISTANCE_M: f64 = 2000e3;
/// A search that has failed in the first cycles of a contradiction is repeated with this period. So
/// is the test of a correction.
const RETRY_CYCLES: u32 = 4;
/// Without a contradiction, the period doubles up to this value.
const MAX_RETRY_CYCLES: u32 = 32;

/// Marks the active radars that are far from the others and from the root, and agree with no other.
/// A healthy radar can be one, so this only raises an alarm.
pub fn mark_remote_radars(store: &mut Store, root_position: Option<Ecef>) {
    let Some(median) = store.find_central_position() else { return };
    let is_near_root =
        |p: Ecef| root_position.is_some_and(|root| root.distance_m(p) < MIN_REMOTE_DISTANCE_M);
    // A majority of the radars can have one wrong position, such as 0° N 0° E.
    let centre = (root_position.filter(|root| root.distance_m(median) > MAX_REMOTE_DISTANCE_M))
        .filter(|_| store.list_active_positions().any(is_near_root))
        .unwrap_or(median);
    let mut distances_m: Vec<_> =
        store.list_active_positions().map(|p| p.distance_m(centre)).collect();
    distances_m.sort_unstable_by(f64::total_cmp);
    let max_distance_m = (REMOTE_DISTANCE_FACTOR * distances_m[(distances_m.len() - 1) / 2])
        .clamp(MIN_REMOTE_DISTANCE_M, MAX_REMOTE_DISTANCE_M);
    let has_centre = centre != median || distances_m[distances_m.len() / 2] <= max_distance_m;
    for radar in store.radars.values_mut() {
        let position = radar.get_position().filter(|_| radar.is_active(store.open_cycle));
        radar.alignment.is_remote = radar.alignment.agreement.shared_count < MIN_COMMON_TRACK_COUNT
            && position.is_some_and(|position| {
                !is_near_root(position)
                    && (!has_centre || position.distance_m(centre) > max_distance_m)
            });
    }
}

/// Marks the radars that others agree with or have corrected, among those that `is_selected` accepts.
///
/// A radar that was corrected to fit one other radar is no evidence for that one, and nor is one
/// that shares its navigation.
pub fn update_corroboration(store: &mut Store, is_selected: fn(&AlignmentState) -> bool) {
    let is_corroborated = |&(&id, radar): &(&NodeId, &RadarState)| {
        let is_independent = |(_, other): (_, &RadarState)| {
            other.alignment.applied.is_none() && !are_on_one_platform(radar, other)
        };
        let tracks = radar.bindings.values().map(|binding| &store.tracks[binding.track]);
        let count = tracks.filter(|it| store.list_other_radars(it, id).any(is_independent)).count();
        let min_count = match radar.alignment.agreement {
            // After a failover, only the bindings are known.
            Agreement { shared_count: 0, .. } => radar.bindings.len() / 4,
            Agreement { disputed_count, missed_count, .. } => disputed_count.min(missed_count),
        };
        let AlignmentState { applied, applied_since, gross_bias, .. } = radar.alignment;
        (count >= min_count.max(MIN_TRACK_COUNT) || applied.or(gross_bias).is_some())
            && applied_since + MERGE_CYCLES < store.open_cycle
    };
    let radars = store.radars.iter().filter(|(_, RadarState { alignment, .. })| {
        !alignment.is_corroborated && !alignment.is_suspended() && is_selected(alignment)
    });
    let radars = Vec::from_iter(radars).into_par_iter().with_min_len(MIN_RADAR_COUNT);
    for id in radars.filter(is_corroborated).map(|(&id, _)| id).collect::<Vec<_>>() {
        store.radars.entry(id).and_modify(|radar| radar.alignment.is_corroborated = true);
    }
}

/// Restores the corrections of the radars that `saved` no longer lists. Records the positions of the
/// others, so that a jump during the failover is noticed.
pub fn restore_alignments(store: &mut Store, saved: &Picture) {
    const SAMPLE_COUNT: usize = 64;
    for correction in saved.control_state.corrections.iter() {
        store.radars.entry(correction.radar).or_default().alignment =
            AlignmentState::restore(correction);
    }
    restore_frame_errors(store, saved);
    let positions: BTreeMap<_, _> =
        store.radars.iter().filter_map(|(&id, radar)| Some((id, radar.get_position()?))).collect();
    let current_sources = CurrentSources::from_picture(saved);
    for radar in store.radars.values_mut() {
        let is_working = radar.sensor.is_some_and(|sensor| sensor.health.feed_ok)
            && !radar.alignment.is_suspended();
        let Some(position) = radar.get_position().filter(|_| is_working) else { continue };
        let sample = radar.bindings.values().take(SAMPLE_COUNT);
        let min_count = MIN_TRACK_COUNT.max(sample.len() / 4);
        let is_independent = |source: &Source| {
            let correction = saved.control_state.corrections.find_record(source.radar.0.into());
            current_sources.contains(*source)
                && positions
                    .get(&source.radar)
                    .is_none_or(|p| p.distance_m(position) >= MAX_PLATFORM_LENGTH_M)
                && correction.is_none_or(|correction| correction.codes.is_none())
        };
        let shared = sample.filter(|b| store.tracks[b.track].sources.iter().any(is_independent));
        let is_corroborated = shared.take(min_count).count() >= min_count
            && radar.alignment.applied_since + MERGE_CYCLES < saved.cycle;
        radar.alignment.restore_position(radar.boot, position, radar.sync_cycle, is_corroborated);
    }
}

/// Call it once after each picture, when `survey` has examined the tracks of `cycle`.
pub fn correct_radars(store: &mut Store, survey: &Survey, solver: &mut BiasSolver, cycle: Cycle) {
    update_corroboration(store, |_| true);
    clear_refuted_suspicions(store, cycle);
    clear_range_biases(store, solver);
    let (mut corrections, mut suspects, mut retests) = (Vec::new(), Vec::new(), Vec::new());
    for (&id, radar) in &mut store.radars {
        expire_corroboration(radar, cycle);
        let has_withheld_sources = radar.has_withheld_sources();
        let state = &mut radar.alignment;
        if let Some(mean) =
            get_gross_bias(state).filter(|_| solver.get_initial_estimate(id).is_none())
        {
            solver.restore_estimate(id, mean);
        }
        state.unsolved_heading_sigma_deg = solver.get_unsolved_heading_sigma_deg(id);
        state.gross_bias = (solver.get_estimate(id).map(|estimate| estimate.mean))
            .map(|mean| Alignment { heading_deg: mean.heading_deg, offset_m: mean.position_m })
            .or(state.gross_bias)
            .filter(|&bias| is_gross_correction(bias, 1.0));
        // The position of the radar must be from after the jump too.
        let transform =
            state.jump_transform.take().filter(|_| state.jumping_since <= Some(radar.sync_cycle));
        corrections.extend(transform.map(|transform| (id, transform)));
        if state.is_suspended() {
            solver.discard_statistics(id);
        } else if state.applied_since + MERGE_CYCLES > cycle {
            // Its tracks have collected evidence against the very tracks that they duplicate.
            for binding in radar.bindings.values() {
                store.tracks[binding.track].history = Default::default();
            }
            radar.tentative.values_mut().for_each(|source| source.history = Default::default());
            radar.detection = Default::default();
        } else {
            let has_turn = (cycle.0 + u64::from(id.0)).is_multiple_of(RETRY_CYCLES.into());
            let is_due = count_doubt(state);
            retests.extend((state.applied.is_some() && (has_turn || is_due)).then_some(id));
            // In a paced start, a healthy radar lacks many tracks and has some alone.
            let is_suspect = state.agreement.is_contradiction() || !has_withheld_sources;
            suspects.extend((is_due && is_suspect).then_some(id));
            continue;
        }
        (state.contradiction_cycles, state.doubt_cycles, state.searched_doubt_cycles) = (0, 0, 0);
    }
    for (id, (transform, handles)) in corrections {
        handle_jump(store, solver, id, &transform, &handles, cycle);
    }
    retests.retain(|&id| is_refuted_by_witnesses(store, survey, id, cycle));
    for id in retests {
        suspects.retain(|&suspect| suspect != id);
        store.radars.entry(id).and_modify(|radar| radar.alignment.remove_correction());
    }
    let find_fault = |(&id, radar)| Some((id, find_fault_from_own_tracks(store, radar, cycle)?));
    for (id, transform) in store.radars.iter().filter_map(find_fault).collect::<Vec<_>>() {
        handle_jump(store, solver, id, &transform, &[], cycle);
    }
    for (&id, radar) in store.radars.iter_mut().filter(|(_, radar)| radar.alignment.is_removing()) {
        solver.remove_radar(id);
        radar.alignment.gross_bias = None;
    }
    search_transforms((store, survey), solver, suspects, cycle);
    update_common_biases(store, solver, cycle);
    update_pair_errors(store, solver);
}

/// Clears each suspected error that would move tracks away from a radar of another platform.
fn clear_refuted_suspicions(store: &mut Store, cycle: Cycle) {
    let is_refuted = |&(&id, radar): &(&NodeId, &RadarState)| {
        let state = &radar.alignment;
        let Some((error, position_m)) = state.suspected_error.zip(radar.position_m) else {
            return false;
        };
        let is_independent = |(_, other): (_, &RadarState)| !are_on_one_platform(radar, other);
        let current = radar.bindings.iter().filter(|&(&number, _)| {
            store.find_current_radar(Source { radar: id, boot: radar.boot, number }).is_some()
        });
        let tracks = current.map(|(_, binding)| &store.tracks[binding.track]);
        let refuting = (tracks.filter(|it| store.list_other_radars(it, id).any(is_independent)))
            .filter_map(|track| to_point(track, cycle))
            .filter(|point| {
                let offset_m = subtract(point.estimate.position_m, position_m);
                compute_displacement_m(error, offset_m).powi(2) > INLIER_GATE * point.variance_m2
            });
        let Agreement { disputed_count, missed_count, .. } = state.agreement;
        let is_found_again = state.agreement.is_doubtful()
            && cycle < state.finding_cycle + u64::from(2 * MAX_RETRY_CYCLES);
        // The sources of a jump stay bound to their tracks for some cycles.
        !state.is_suspended()
            && !state.has_recent_jump(cycle)
            && !is_found_again
            && refuting.count() >= MIN_TRACK_COUNT.max(2 * disputed_count.min(missed_count))
    };
    for id in store.radars.iter().filter(is_refuted).map(|(&id, _)| id).collect::<Vec<_>>() {
        store.radars.entry(id).and_modify(|radar| radar.alignment.suspected_error = None);
    }
}

/// Ends the corroboration of a radar in which a fault could begin unnoticed, or has not been resolved.
fn expire_corroboration(radar: &mut RadarState, cycle: Cycle) {
    let state = &mut radar.alignment;
    if state.displaced_from.is_some_and(|(_, since)| since + MAX_PREDICTION_CYCLES < cycle)
        && !state.is_suspended()
    {
        state.is_corroborated =
            state.agreement.shared_count >= MIN_TRACK_COUNT && !state.agreement.is_doubtful();
        state.displaced_from.take_if(|_| state.is_corroborated);
    }
    state.is_corroborated &=
        radar.bindings.len() + state.list_recent_tracks(cycle).count() >= MIN_TRACK_COUNT;
}

/// Counts a cycle of `state.agreement`. Returns whether a search is due.
fn count_doubt(state: &mut AlignmentState) -> bool {
    let advance = |count: u32, holds: bool| if holds { count + 1 } else { 0 };
    let is_contradiction = state.agreement.is_contradiction();
    state.contradiction_cycles = advance(state.contradiction_cycles, is_contradiction);
    state.doubt_cycles = advance(state.doubt_cycles, state.agreement.is_doubtful());
    if !is_contradiction {
        state.disagreement_m = 0.0;
    }
    if state.doubt_cycles == 0 {
        state.searched_doubt_cycles = 0;
    }
    let period = match state.contradiction_cycles {
        0 => state.searched_doubt_cycles.clamp(1, MAX_RETRY_CYCLES),
        1..RETRY_CYCLES => 1,
        _ => RETRY_CYCLES,
    };
    state.doubt_cycles >= state.searched_doubt_cycles + period
}

/// Corrects a jump of the radar `id` if two independent radars hold its tracks `handles` in position.
/// Otherwise it may as well be the repair of an error that has grown unnoticed.
fn handle_jump(
    store: &mut Store,
    solver: &mut BiasSolver,
    id: NodeId,
    transform: &RigidTransform,
    handles: &[Handle],
    cycle: Cycle,
) {
    let tracks = handles.iter().filter_map(|&handle| store.tracks.states.get(handle));
    let fresh_tracks = tracks.filter(|track| !track.is_coasting(cycle));
    let mut counts = count_witness_tracks(store, id, fresh_tracks.map(|t| t.get_live_sources()));
    counts.retain(|_, count| *count >= MIN_COMMON_TRACK_COUNT);
    let radar = &store.radars[&id];
    let has_references = radar.alignment.is_corroborated
        && may_correct(store, id, &Vec::from_iter(counts.into_keys()));
    let bias = get_gross_bias(&radar.alignment).unwrap_or_default();
    if has_references || undoes_correction(store, id, transform, bias) {
        // The jumps were dropped, so the tracks still have their states from before the fault. They
        // show a repair that follows at once.
        let states: Vec<_> =
            radar.bindings.values().filter_map(|b| store.tracks[b.track].data).collect();
        command_correction(store, solver, id, transform);
        store.radars.entry(id).and_modify(|radar| {
            states.into_iter().for_each(|data| radar.alignment.add_earlier_track(data));
        });
    } else if let Some(error) = to_alignment(store, id, transform) {
        store.radars.entry(id).and_modify(|radar| radar.alignment.suspect_jump(error, cycle));
    }
}
