//! The mean bias of a group of overlapping radars, which their shared targets cannot show.
//!
//! Its size follows from the scatter of their estimates, and falls with their number.

use std::collections::BTreeSet;

use rayon::prelude::*;
use rustc_hash::FxHashMap;
use trackmesh_types::{Bias, Cycle, NodeId};

use super::{
    radar::{MIN_RADAR_COUNT, RadarState},
    store::Store,
    uncorrected_bias::CommonBias,
    witnesses::are_on_one_platform,
};
use crate::{BiasSolver, bias::rigid::measure_squared_m2, estimate::add_scaled};

const UPDATE_PERIOD_CYCLES: u64 = 4;
/// The mean bias of a larger group is within the constant error of every track.
const MAX_GROUP_SIZE: usize = 32;
/// The tracks of a radar that are searched for its neighbours.
const SAMPLE_COUNT: usize = 16;
/// The sigmas of the biases before any scatter is known. They count as one sample.
const USUAL_HEADING_SIGMA_DEG: f64 = 0.1;
const USUAL_POSITION_SIGMA_M: f64 = 10.0;

/// A radar that shares no target keeps its last value, as it keeps its bias estimate.
pub fn update_common_biases(store: &mut Store, solver: &BiasSolver, cycle: Cycle) {
    if !cycle.0.is_multiple_of(UPDATE_PERIOD_CYCLES) {
        return;
    }
    for group in list_groups(store) {
        let bias = match group.len() {
            ..=MAX_GROUP_SIZE => compute_common_bias(store, solver, &group),
            _ => Some(CommonBias::default()),
        };
        let Some(bias) = bias else { continue };
        for id in group {
            store.radars.entry(id).and_modify(|radar| radar.alignment.common_bias = bias);
        }
    }
}

/// Returns the connected components of the radars that supply data to the same tracks.
pub fn list_groups(store: &Store) -> Vec<BTreeSet<NodeId>> {
    let mut neighbours = FxHashMap::<_, Vec<_>>::default();
    let list_neighbours = |(&id, radar): (&NodeId, &RadarState)| {
        let sample = radar.bindings.values().step_by(radar.bindings.len() / SAMPLE_COUNT + 1);
        let others = sample.flat_map(|it| store.list_other_radars(&store.tracks[it.track], id));
        (id, BTreeSet::from_iter(others.map(|(other, _)| other)))
    };
    let radars = store.radars.iter().filter(|(_, radar)| radar.is_working(store.open_cycle));
    let radars = Vec::from_iter(radars).into_par_iter().with_min_len(MIN_RADAR_COUNT);
    for (id, others) in radars.map(list_neighbours).collect::<Vec<_>>() {
        for other in others {
            neighbours.entry(id).or_default().push(other);
            neighbours.entry(other).or_default().push(id);
        }
    }
    let collect_group = |&first: &NodeId| {
        let (mut group, mut pending) = (BTreeSet::new(), neighbours.remove(&first)?);
        group.insert(first);
        while let Some(id) = pending.pop() {
            group.insert(id);
            pending.extend(neighbours.remove(&id).into_iter().flatten());
        }
        Some(group)
    };
    store.radars.keys().filter_map(collect_group).collect()
}

/// Returns `None` until the solver has estimates of two radars of `group`.
fn compute_common_bias(
    store: &Store,
    solver: &BiasSolver,
    group: &BTreeSet<NodeId>,
) -> Option<CommonBias> {
    let get_member = |id: &NodeId| {
        let radar = store.radars.get(id)?;
        Some((radar, radar.position_m?, solver.get_estimate(*id)?.mean))
    };
    let mut members: Vec<_> = group.iter().filter_map(get_member).collect();
    // A fault that two other radars agree on is no sample of the usual biases.
    if members.iter().filter(|member| member.0.alignment.gross_bias.is_none()).count() >= 2 {
        members.retain(|member| member.0.alignment.gross_bias.is_none());
    }
    let count = Some(members.len() as f64).filter(|&count| count >= 2.0)?;
    let sum_squares = |get_square: fn(Bias) -> f32| {
        members.iter().map(|member| f64::from(get_square(member.2))).sum::<f64>()
    };
    let heading_sum = sum_squares(|bias| bias.heading_deg.powi(2));
    let position_sum = sum_squares(|bias| bias.position_m.iter().map(|value| value * value).sum());
    let heading_variance_deg2 = (USUAL_HEADING_SIGMA_DEG.powi(2) + heading_sum) / count;
    let position_variance_m2 =
        (USUAL_POSITION_SIGMA_M.powi(2) + position_sum) / (2.0 * count - 1.0);

    // The radars of one platform share a compass and a receiver.
    let is_first_of_platform = |&index: &usize| {
        members[..index].iter().all(|other| !are_on_one_platform(other.0, members[index].0))
    };
    let positions_m: Vec<_> =
        (0..members.len()).filter(is_first_of_platform).map(|index| members[index].1).collect();
    let count = positions_m.len() as f64;
    let centre_m = positions_m.iter().fold([0.0; 2], |sum, &p| add_scaled(sum, 1.0 / count, p));
    let moment_m2: f64 = positions_m.iter().map(|&p| measure_squared_m2(p, centre_m)).sum();
    // A rotation of the whole group also moves each radar, which its position contradicts.
    // Two platforms can also turn against each other, which moves the targets between them together.
    let position_information = if count > 2.0 { moment_m2 / position_variance_m2 } else { 0.0 };
    let rotation_variance =
        1.0 / (count / heading_variance_deg2.sqrt().to_radians().powi(2) + position_information);
    let offset_m2 = (2.0 * position_variance_m2 + rotation_variance * moment_m2) / count;
    Some(CommonBias {
        heading_cdeg: (100.0 * rotation_variance.sqrt().to_degrees()).round() as i32,
        offset_m: offset_m2.sqrt().round() as i32,
    })
}
