//! Stands in for the tracks that wait, so that the clustering sees the whole load.

use trackmesh_types::{Absence, Ecef, FixedPoint, LocalPlane};

/// Each `Absence::Waiting` stands for this many tracks, and counts in steps of this length.
pub(super) const SAMPLE_WEIGHT: usize = 8;
const SAMPLE_STEP_M: f64 = 64.0;

/// Returns samples of `positions_m`, each with its position.
pub(super) fn sample_positions(
    plane: &LocalPlane,
    mut positions_m: Vec<[f64; 2]>,
) -> Vec<(Absence, Ecef)> {
    positions_m.sort_unstable_by(|a, b| a[0].total_cmp(&b[0]));
    let samples = positions_m.into_iter().skip(SAMPLE_WEIGHT / 2).step_by(SAMPLE_WEIGHT);
    let to_absence = |position_m: [f64; 2]| {
        let point = position_m.map(|metres| (metres / SAMPLE_STEP_M).round() as i16);
        (Absence::Waiting(point), plane.unproject(position_m))
    };
    samples.map(to_absence).collect()
}

/// Takes the samples out of the `absences` of a report, and returns a position for each waiting track.
pub fn take_waiting_positions(absences: &mut Vec<Absence>, origin: FixedPoint) -> Vec<Ecef> {
    let mut positions = Vec::new();
    absences.retain(|absence| {
        let Absence::Waiting(point) = absence else { return true };
        let position_m = point.map(|steps| f64::from(steps) * SAMPLE_STEP_M);
        positions.extend([LocalPlane::new(origin.into()).unproject(position_m); SAMPLE_WEIGHT]);
        false
    });
    positions
}
