//! Turns a transform of a radar's tracks into the correction that the radar applies.

use trackmesh_types::{Alignment, Bias, GeoPoint, NodeId};

use super::{
    alignment_state::{AlignmentState, add_alignment, is_gross_correction},
    store::Store,
};
use crate::{BiasSolver, bias::rigid::RigidTransform, estimate::subtract};

/// Returns whether the radar `id` is right by its own data after `transform`. That data is one
/// reference, and the origin of `transform` is the second.
pub fn undoes_correction(
    store: &Store,
    id: NodeId,
    transform: &RigidTransform,
    bias: Bias,
) -> bool {
    let state = &store.radars[&id].alignment;
    (state.applied.is_some() || (bias != Bias::default() && state.declared.is_none()))
        && compose_correction(store, id, transform, bias)
            .is_some_and(|correction| !is_gross_correction(correction, 1.0))
}

pub fn get_gross_bias(state: &AlignmentState) -> Option<Bias> {
    let Alignment { heading_deg, offset_m } = state.gross_bias?;
    Some(Bias { heading_deg, position_m: offset_m, ..Bias::default() })
}

/// The correction takes over the bias estimate of the radar, which starts afresh.
pub fn command_correction(
    store: &mut Store,
    solver: &mut BiasSolver,
    id: NodeId,
    transform: &RigidTransform,
) {
    // The radar goes on applying an estimate that the solver has dropped for a lack of shared targets.
    let bias = get_gross_bias(&store.radars[&id].alignment).unwrap_or(solver.remove_radar(id));
    let correction = compose_correction(store, id, transform, bias);
    if let Some((radar, correction)) = store.radars.get_mut(&id).zip(correction) {
        radar.alignment.command_correction(correction);
    }
}

/// Returns the sum of `transform`, `bias` and the correction that the radar applies.
fn compose_correction(
    store: &Store,
    id: NodeId,
    transform: &RigidTransform,
    bias: Bias,
) -> Option<Alignment> {
    let bias = Alignment { heading_deg: bias.heading_deg, offset_m: bias.position_m };
    let applied = add_alignment(store.radars.get(&id)?.alignment.applied, bias);
    let sum = add_alignment(Some(applied), to_alignment(store, id, transform)?);
    Some(Alignment { heading_deg: libm::remainderf(sum.heading_deg, 360.0), ..sum })
}

/// Returns `transform` as a correction of the radar `id`.
pub fn to_alignment(store: &Store, id: NodeId, transform: &RigidTransform) -> Option<Alignment> {
    let radar = store.radars.get(&id)?;
    let plane = store.projection.get_plane(radar.position_m?)?.local;
    let axis_map = plane.map_axes_at(GeoPoint::from(radar.sensor?.position).to_ecef()).invert();
    let shift_m = axis_map.apply(subtract(radar.position_m?, transform.apply(radar.position_m?)));
    let heading_deg = transform.get_rotation_deg() as f32;
    Some(Alignment { heading_deg, offset_m: shift_m.map(|value| value as f32) })
}
