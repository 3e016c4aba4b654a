//! Finds the targets that the sensors cannot tell from a given one.

use trackmesh_scenario::{TargetId, TargetState};

use crate::{
    history::Step,
    truth::{GRACE_CYCLES, TargetTruth},
    view::Scene,
};

const AMBIGUITY_SIGMAS: f64 = 5.0;

/// Returns the other targets that were within 5 sigma of `id` in the last 3 cycles, or since its
/// track was updated in `update_step`. A target is returned once for each such cycle.
pub fn list_confusable<'a>(
    scene: &'a Scene,
    id: TargetId,
    update_step: Step,
) -> impl Iterator<Item = TargetId> + 'a {
    let first_step = update_step.min(scene.step.saturating_sub(GRACE_CYCLES));
    let frames = scene.truth.list_frames_since(first_step);
    frames.filter_map(move |frame| Some((frame, frame.find(id)?))).flat_map(
        move |(frame, target)| {
            let stale_s = f64::from(frame.step.saturating_sub(update_step));
            let unobserved_s = stale_s + f64::from(target.limits.min_scan_lag_s);
            let radius_m = AMBIGUITY_SIGMAS * target.compute_sigma_m(unobserved_s);
            (frame.list_near(&target.state, radius_m))
                .filter(move |other| other.id != id && is_confusable(target, other, unobserved_s))
                .map(|other| other.id)
        },
    )
}

/// Returns a confusable target that no established radar holds together with `target_index`.
pub fn find_unresolved(scene: &Scene, target_index: usize, update_step: Step) -> Option<TargetId> {
    let is_held_with = |other: TargetId| {
        let Some(other_index) = scene.truth.get_frame().find_index(other) else { return false };
        let other_holdings = scene.truth.get_holdings(other_index);
        scene.list_established_holdings(target_index).any(|holding| {
            other_holdings.binary_search_by_key(&holding.radar, |other| other.radar).is_ok()
        })
    };
    list_confusable(scene, scene.get_target_id(target_index), update_step)
        .find(|&other| !is_held_with(other))
}

/// Tests the Mahalanobis distance over position, velocity and altitude.
fn is_confusable(target: &TargetTruth, other: &TargetState, unobserved_s: f64) -> bool {
    let state = &target.state;
    let [east_mps, north_mps] =
        [0, 1].map(|axis| state.velocity_mps[axis] - other.velocity_mps[axis]);
    let altitude_m = state.altitude_m.unwrap_or(0.0) - other.altitude_m.unwrap_or(0.0);
    let velocity_sigma_mps = target.compute_velocity_sigma_mps(unobserved_s);
    let terms = [
        (state.position.distance_m(other.position), target.compute_sigma_m(unobserved_s)),
        (east_mps, velocity_sigma_mps),
        (north_mps, velocity_sigma_mps),
        // An altitude that no radar measures separates nothing.
        (altitude_m, target.limits.altitude_sigma_m.map_or(f64::INFINITY, f64::from)),
    ];
    let normalize = |(difference, sigma): (f64, f64)| (difference / sigma.max(1e-9)).powi(2);
    state.domain == other.domain
        && terms.into_iter().map(normalize).sum::<f64>() <= AMBIGUITY_SIGMAS.powi(2)
}
