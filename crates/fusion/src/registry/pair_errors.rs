//! The gross difference between two platforms, which only the prior of the bias solver divides.

use std::collections::BTreeSet;

use trackmesh_types::{Alignment, NodeId};

use super::{
    common_bias::list_groups,
    radar::RadarState,
    store::Store,
    witnesses::{are_on_one_platform, has_independent_pair},
};
use crate::{
    BiasSolver,
    estimate::{add_scaled, subtract, turn_clockwise},
};

/// More radars than this are on several platforms. It bounds the time for a large group.
const MAX_PLATFORM_RADAR_COUNT: usize = 8;

/// Sets `pair_error` in each group of two platforms with a gross bias. A radar that shares no target
/// keeps its value.
pub fn update_pair_errors(store: &mut Store, solver: &BiasSolver) {
    let has_gross_bias = |radar: &RadarState| radar.alignment.gross_bias.is_some();
    if !store.radars.values().any(has_gross_bias) {
        return store.radars.values_mut().for_each(|radar| radar.alignment.pair_error = None);
    }
    for group in list_groups(store) {
        let is_gross = group.iter().filter_map(|id| store.radars.get(id)).any(has_gross_bias);
        for &id in &group {
            let error = is_gross.then(|| compute_pair_error(store, solver, id, &group)).flatten();
            store.radars.entry(id).and_modify(|radar| radar.alignment.pair_error = error);
        }
    }
}

/// Returns the error of the radar `id` if the other platform of `group` is right. Returns `None` if
/// there are several others.
fn compute_pair_error(
    store: &Store,
    solver: &BiasSolver,
    id: NodeId,
    group: &BTreeSet<NodeId>,
) -> Option<Alignment> {
    let radar = store.radars.get(&id)?;
    let is_other = |other: &NodeId| {
        store.radars.get(other).is_some_and(|it| *other != id && !are_on_one_platform(radar, it))
    };
    let others =
        Vec::from_iter(group.iter().copied().filter(is_other).take(MAX_PLATFORM_RADAR_COUNT + 1));
    let other_id = *others.first().filter(|_| !has_independent_pair(store, &others))?;
    let (own, other) = (solver.get_estimate(id)?.mean, solver.get_estimate(other_id)?.mean);
    let baseline_m = subtract(radar.position_m?, store.radars[&other_id].position_m?);
    let turn_rad = f64::from(other.heading_deg).to_radians();
    let other_m = add_scaled(other.position_m.map(f64::from), turn_rad, turn_clockwise(baseline_m));
    Some(Alignment {
        heading_deg: own.heading_deg - other.heading_deg,
        offset_m: subtract(own.position_m.map(f64::from), other_m).map(|value| value as f32),
    })
}
