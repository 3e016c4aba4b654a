//! Corrects a radar whose heading or position is too far off for the bias solver.
//!
//! The transform comes from the jumps of its sources, or else from registering its single-sensor
//! tracks against the tracks that it lacks. `journal/misalignment.md` has the reasons.

use trackmesh_types::{Alignment, Bias, Cycle, GeoPoint, NodeId, Source};

use super::{
    alignment_state::{Agreement, AlignmentState, MIN_TRACK_COUNT},
    radar::RadarState,
    store::Store,
    survey::Survey,
    track::TrackState,
};
use crate::{
    BiasSolver,
    bias::registration::{Correspondence, Point, RigidTransform, find_transform},
    estimate::{split_vector, subtract},
};

/// Smaller errors are left to the bias solver. A correction below half of both is removed.
const MIN_GROSS_HEADING_DEG: f64 = 2.5;
const MIN_GROSS_OFFSET_M: f64 = 200.0;
/// The search covers tracks up to this far beyond the range of the radar.
const MAX_OFFSET_M: f64 = 30e3;
const MAX_POINT_COUNT: usize = 256;
const TRACKS_PER_CHANCE_INLIER: usize = 25;
const MAX_SEARCHES_PER_CYCLE: usize = 6;
/// A search that has failed in the first cycles of a contradiction is repeated with this period.
const RETRY_CYCLES: u32 = 4;
/// The associator has this long to merge the duplicate tracks that a correction has resolved.
const MERGE_CYCLES: u64 = 4;

pub fn is_gross(transform: &RigidTransform, radar_position_m: [f64; 2]) -> bool {
    transform.get_rotation_deg().abs() > MIN_GROSS_HEADING_DEG
        || split_vector(subtract(radar_position_m, transform.apply(radar_position_m))).0
            > MIN_GROSS_OFFSET_M
}

/// Marks the radars that others agree with or have corrected, among those that `is_selected` accepts.
///
/// A radar that was corrected to fit one other radar is no evidence for that one.
pub fn update_corroboration(store: &mut Store, is_selected: fn(&AlignmentState) -> bool) {
    let is_corroborated = |&(&id, radar): &(&NodeId, &RadarState)| {
        let is_independent = |source: &Source| {
            let other = store.radars.get(&source.radar).filter(|_| source.radar != id);
            other.is_some_and(|other| other.alignment.applied.is_none())
        };
        let tracks = radar.bindings.values().map(|binding| &store.tracks[binding.track]);
        let count = tracks.filter(|track| track.sources.iter().any(is_independent)).count();
        let min_count = match radar.alignment.agreement {
            // After a failover, only the bindings are known.
            Agreement { shared_count: 0, .. } => radar.bindings.len() / 4,
            Agreement { disputed_count, missed_count, .. } => disputed_count.min(missed_count),
        };
        let AlignmentState { applied, applied_since, .. } = radar.alignment;
        count >= min_count.max(MIN_TRACK_COUNT)
            || (applied.is_some() && applied_since + MERGE_CYCLES < store.open_cycle)
    };
    let radars = store.radars.iter().filter(|(_, RadarState { alignment, .. })| {
        !alignment.is_corroborated && !alignment.is_suspended() && is_selected(alignment)
    });
    for id in radars.filter(is_corroborated).map(|(&id, _)| id).collect::<Vec<_>>() {
        store.radars.entry(id).and_modify(|radar| radar.alignment.is_corroborated = true);
    }
}

/// Call it once after each picture, when `survey` has examined the tracks of `cycle`.
pub fn correct_radars(store: &mut Store, survey: &Survey, solver: &mut BiasSolver, cycle: Cycle) {
    update_corroboration(store, |_| true);
    let (mut corrections, mut suspects) = (Vec::new(), Vec::new());
    for (&id, radar) in &mut store.radars {
        let state = &mut radar.alignment;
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
        } else if state.agreement.is_contradiction() {
            state.contradiction_cycles += 1;
            let count = state.contradiction_cycles;
            suspects.extend((count < RETRY_CYCLES || count % RETRY_CYCLES == 0).then_some(id));
            continue;
        }
        state.contradiction_cycles = 0;
    }
    for (id, transform) in corrections {
        command_correction(store, solver, id, &transform);
    }
    // Two radars that contradict each other are both suspects, and only one may be corrected.
    suspects.sort_by_key(|id| (store.radars[id].alignment.agreement.shared_count, *id));
    suspects.truncate(MAX_SEARCHES_PER_CYCLE);
    while let Some((id, transform)) = select_correction(store, survey, &mut suspects, cycle) {
        store.radars.entry(id).and_modify(|radar| radar.alignment.is_corroborated = false);
        command_correction(store, solver, id, &transform);
    }
}

/// Returns the likeliest fault. Removes its radar from `suspects`, and those without a transform.
fn select_correction(
    store: &Store,
    survey: &Survey,
    suspects: &mut Vec<NodeId>,
    cycle: Cycle,
) -> Option<(NodeId, RigidTransform)> {
    let register = |&id: &NodeId| Some((id, register_radar(store, survey, id, cycle)?));
    let results: Vec<_> = suspects.iter().filter_map(register).collect();
    let to_choice = |&(id, (transform, inlier_count)): &(NodeId, (RigidTransform, usize))| {
        let correction = compose_correction(store, id, &transform, Bias::default())?;
        // A wrong heading of one radar is also a wrong heading and position of the other.
        let offset_m = split_vector(correction.offset_m.map(f64::from)).0;
        let cost = (offset_m + MIN_GROSS_OFFSET_M) / inlier_count as f64;
        let state = &store.radars[&id].alignment;
        let is_removal = state.applied.is_some() && !is_gross_correction(correction, 1.0);
        // A wrong position may be that of a neighbour which is no suspect yet.
        let is_ready =
            offset_m < MIN_GROSS_OFFSET_M || state.contradiction_cycles >= RETRY_CYCLES - 1;
        Some(((!is_removal, state.is_corroborated, cost.to_bits()), is_ready, id, transform))
    };
    let choice = results.iter().filter_map(to_choice).min_by_key(|choice| choice.0);
    let (_, _, best, transform) = choice.filter(|choice| choice.1)?;
    *suspects = results.iter().map(|&(id, _)| id).filter(|&id| id != best).collect();
    Some((best, transform))
}

/// Returns the gross transform that makes the single-sensor tracks of `id` duplicates of other
/// tracks, and for how many it does so.
fn register_radar(
    store: &Store,
    survey: &Survey,
    id: NodeId,
    cycle: Cycle,
) -> Option<(RigidTransform, usize)> {
    let radar = &store.radars[&id];
    let (position_m, range_m) = (radar.position_m?, f64::from(radar.sensor?.range_m));
    let to_point = |track: &TrackState| {
        Some(Point::new(&track.data.filter(|_| !track.is_coasting(cycle))?.predict_to(cycle)))
    };
    let own_tracks = radar.bindings.values().map(|binding| &store.tracks[binding.track]);
    let points: Vec<_> = own_tracks.filter(|t| t.sources.len() == 1).filter_map(to_point).collect();
    let is_witness = |other: NodeId| {
        other != id && store.radars.get(&other).is_some_and(|r| !r.alignment.is_suspended())
    };
    let references: Vec<_> = (store.tracks.states.values())
        .filter(|track| track.sources.iter().any(|source| is_witness(source.radar)))
        .filter_map(to_point)
        .filter(|p| {
            split_vector(subtract(p.estimate.position_m, position_m)).0 < range_m + MAX_OFFSET_M
        })
        .collect();
    let stride = points.len().div_ceil(MAX_POINT_COUNT).max(1);
    let points = points.iter().step_by(stride);
    let to_correspondence = |&point: &Point| {
        let candidates = references.iter().filter(|other| point.has_same_invariants(other));
        Correspondence { point, candidates: candidates.copied().collect() }
    };
    let (transform, inlier_count) =
        find_transform(points.clone().map(to_correspondence).collect())?;
    let is_covered = |point: &&Point| {
        let position_m = transform.apply(point.estimate.position_m);
        survey.coverage.list_radars(position_m, point.estimate.domain).any(|c| is_witness(c.radar))
    };
    let min_count = MIN_TRACK_COUNT.max(points.clone().filter(is_covered).count().div_ceil(2));
    // Among many candidates a few inliers are chance, and the correction would undo the shared tracks.
    let min_count = (min_count.max(radar.alignment.agreement.shared_count / stride + 1))
        .max(points.len() / TRACKS_PER_CHANCE_INLIER);
    (inlier_count >= min_count && is_gross(&transform, position_m))
        .then_some((transform, inlier_count))
}

/// The correction takes over the bias estimate of the radar, which starts afresh.
fn command_correction(
    store: &mut Store,
    solver: &mut BiasSolver,
    id: NodeId,
    transform: &RigidTransform,
) {
    let correction = compose_correction(store, id, transform, solver.remove_radar(id));
    let commanded =
        correction.map(|c| if is_gross_correction(c, 0.5) { c } else { Alignment::default() });
    store.radars.entry(id).and_modify(|radar| radar.alignment.commanded = commanded);
}

/// Returns whether `correction` exceeds `share` of a limit of the bias solver.
fn is_gross_correction(correction: Alignment, share: f64) -> bool {
    f64::from(correction.heading_deg).abs() > share * MIN_GROSS_HEADING_DEG
        || split_vector(correction.offset_m.map(f64::from)).0 > share * MIN_GROSS_OFFSET_M
}

/// Returns the sum of `transform`, `bias` and the correction that the radar applies.
fn compose_correction(
    store: &Store,
    id: NodeId,
    transform: &RigidTransform,
    bias: Bias,
) -> Option<Alignment> {
    let radar = store.radars.get(&id)?;
    let plane = store.atlas.get_chart(radar.position_m?)?.plane;
    let axis_map = plane.map_axes_at(GeoPoint::from(radar.sensor?.position).to_ecef()).invert();
    let shift_m = axis_map.apply(subtract(radar.position_m?, transform.apply(radar.position_m?)));
    let applied = radar.alignment.applied.unwrap_or_default();
    let heading_deg = transform.get_rotation_deg() as f32 + applied.heading_deg + bias.heading_deg;
    Some(Alignment {
        heading_deg: libm::remainderf(heading_deg, 360.0),
        offset_m: [0, 1].map(|i| shift_m[i] as f32 + applied.offset_m[i] + bias.position_m[i]),
    })
}
