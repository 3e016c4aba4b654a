//! A range bias between the sensors of one platform, which share their position and heading.
//!
//! Nothing tells which of them is wrong, so each gets half of the difference as a range error. Their
//! tracks then associate, and a sensor without that error outweighs them.

use trackmesh_types::{Cycle, NodeId};

use super::{store::Store, survey::Survey, uncorrected_bias::RangeBias, witnesses::Comparison};
use crate::BiasSolver;

/// A smaller difference is within the gates of the associator.
const MIN_RANGE_OFFSET_M: f64 = 150.0;
/// The bias has gone once the residual of the radar is below this share of its range error.
const MAX_RESIDUAL_SHARE: f32 = 0.75;
/// The tracks have this long to merge, and to give the solver a new residual.
const SETTLING_CYCLES: u64 = 20;

/// Returns whether a range bias explains the disputed tracks of the radar `id`, and records it.
pub fn detect_range_bias(store: &mut Store, survey: &Survey, id: NodeId, cycle: Cycle) -> bool {
    let found = (store.radars[&id].position_m)
        .and_then(|position_m| Comparison::new((store, survey), id, position_m, cycle))
        .and_then(|comparison| comparison.find_range_offset());
    let Some((offset_m, others)) = found.filter(|found| found.0.abs() >= MIN_RANGE_OFFSET_M) else {
        return false;
    };
    for id in others.into_iter().chain([id]) {
        let Some(radar) = store.radars.get_mut(&id) else { continue };
        let bias = &mut radar.alignment.range_bias;
        if bias.since + SETTLING_CYCLES < cycle {
            *bias = RangeBias { sigma_m: (offset_m.abs() / 2.0) as u16, since: cycle };
            // Its tracks have collected evidence against the very tracks that they duplicate.
            radar.alignment.applied_since = cycle;
        }
    }
    true
}

pub fn clear_range_biases(store: &mut Store, solver: &BiasSolver) {
    for (&id, radar) in &mut store.radars {
        let bias = &mut radar.alignment.range_bias;
        if bias.sigma_m > 0
            && solver.has_changed_since(id, bias.since + SETTLING_CYCLES)
            && solver.get_residual_m(id) < MAX_RESIDUAL_SHARE * f32::from(bias.sigma_m)
        {
            bias.sigma_m = 0;
        }
    }
}
