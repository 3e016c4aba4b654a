//! Tests whether the distance that has excluded a radar track from an emitter was a radar error.
//!
//! A vessel that meets a helicopter or a beacon covers that distance by its velocity. A radar error
//! ends without such a movement.

use trackmesh_types::{Covariance, Cycle, Ecef, Estimate};

use crate::{
    estimate::{CovarianceExt, add_scaled, dot, split_vector, subtract},
    registry::{atlas::Chart, track::Handle},
};

/// The chi-square for 99% of the offsets between a fix and the track of its target.
const POSITION_GATE: f64 = 9.2;
/// The chi-square by which the fix must fit better than the track's own earlier position.
const MIN_CHI_SQUARE_MARGIN: f64 = 12.0;
/// Fewer successive estimates at the emitter may be the error themselves.
const MIN_REFUTING_COUNT: u32 = 5;
/// A tracker's velocity lags by about this time, so its integral misses a part of each manoeuvre.
const VELOCITY_LAG_SIGMA_S: f64 = 15.0;

/// An emitter and a radar track in the last `cycle` in which the emitter could join that track.
#[derive(Clone, Copy, Debug)]
pub struct Separation {
    pub track: Handle,
    pub cycle: Cycle,
    /// The successive estimates whose retrodiction to `cycle` fits the emitter, and not the track.
    refuting_count: u32,
    emitter_position: Ecef,
    emitter_covariance: Covariance,
    /// From the emitter to the track.
    offset_m: [f64; 2],
    track_covariance: Covariance,
    track_velocity_mps: [f64; 2],
    /// The integral of the track's velocity from `cycle` to `updated_cycle`.
    displacement_m: [f64; 2],
    updated_cycle: Cycle,
}

impl Separation {
    /// `own` is the state of the emitter in `chart`, and `estimate` that of `track`.
    pub fn new(
        track: Handle,
        [own, estimate]: [&Estimate; 2],
        chart: &Chart,
        cycle: Cycle,
    ) -> Self {
        Self {
            track,
            cycle,
            refuting_count: 0,
            emitter_position: chart.unproject(own.position_m),
            emitter_covariance: own.position_covariance,
            offset_m: subtract(estimate.position_m, own.position_m),
            track_covariance: estimate.position_covariance,
            track_velocity_mps: estimate.velocity_mps,
            displacement_m: [0.0; 2],
            updated_cycle: cycle,
        }
    }

    /// Retrodicts `estimate`, the track's state in `cycle`, to `self.cycle`, and tests it there.
    pub fn add_estimate(&mut self, estimate: &Estimate, chart: &Chart, cycle: Cycle) {
        let step_s = cycle.cycles_since(self.updated_cycle) as f64;
        self.displacement_m = add_scaled(self.displacement_m, step_s, estimate.velocity_mps);
        self.updated_cycle = cycle;
        let position_m = subtract(estimate.position_m, self.displacement_m);
        let offset_m = subtract(position_m, chart.project(self.emitter_position));
        let elapsed_s = cycle.cycles_since(self.cycle) as f64;
        let change_mps = subtract(estimate.velocity_mps, self.track_velocity_mps);
        let covariance = estimate.position_covariance;
        let emitter_chi_square =
            covariance.add(self.emitter_covariance).compute_chi_square(offset_m);
        // Both covariances include the radar's bias, which cancels in the difference of two positions.
        // The errors of the integral are added only here, where they count against a refutation.
        let covariance = (covariance.add(self.track_covariance).scale(0.5))
            .add_isotropic(estimate.velocity_variance * elapsed_s * elapsed_s)
            .add_along(change_mps, VELOCITY_LAG_SIGMA_S.powi(2));
        let (distance_m, direction) = split_vector(self.offset_m);
        let correction_m = distance_m - dot(offset_m, direction);
        let track_chi_square =
            correction_m.powi(2) / dot(direction, covariance.multiply(direction));
        let is_refuting = emitter_chi_square <= POSITION_GATE
            && track_chi_square >= emitter_chi_square + MIN_CHI_SQUARE_MARGIN;
        self.refuting_count = if is_refuting { self.refuting_count + 1 } else { 0 };
    }

    /// Returns whether the track's later data shows that its target was at the emitter in `self.cycle`.
    pub fn is_refuted(&self) -> bool {
        self.refuting_count >= MIN_REFUTING_COUNT
    }
}
