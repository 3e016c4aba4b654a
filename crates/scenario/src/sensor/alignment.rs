//! The errors that all tracks of one radar share: bias, heading wander and `misalign` faults.

use std::collections::VecDeque;

use rand::Rng;
use rand_pcg::Pcg64Mcg;
use trackmesh_types::{Covariance, LocalPlane};

use super::observation::Observation;
use crate::{
    RadarGroup,
    projection::{add_scaled, rotate_clockwise},
    random::draw_normal,
};

/// Exceeds the age of any observation: five scans of 60 s, and 60 s of latency.
const WANDER_HISTORY_STEPS: usize = 400;

/// An error of the heading and the position of one radar.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct SensorBias {
    /// Rotates positions about the radar, and velocities, clockwise.
    pub heading_deg: f64,
    /// Shifts the position that the radar reports for itself and for its tracks, east and north.
    pub position_m: [f64; 2],
}

/// A `misalign` fault. It applies to the observations with `start_s <= time_s < end_s`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Misalignment {
    pub start_s: f64,
    /// Infinite if the fault never ends.
    pub end_s: f64,
    pub error: SensorBias,
}

impl SensorBias {
    pub(super) fn combine(self, other: Self) -> Self {
        Self {
            heading_deg: self.heading_deg + other.heading_deg,
            position_m: add_scaled(self.position_m, 1.0, other.position_m),
        }
    }

    /// Returns `observation` with this error added.
    pub(super) fn apply_to(self, observation: &Observation) -> Observation {
        let plane = LocalPlane::new(observation.radar_position);
        let rotation = libm::sincos(self.heading_deg.to_radians());
        let rotated_m = rotate_clockwise(plane.project(observation.position), rotation);
        let Covariance { xx, xy, yy } = observation.covariance;
        let [first, second] = [[xx, xy], [xy, yy]].map(|row| rotate_clockwise(row, rotation));
        let [[xx, xy], [_, yy]] =
            [0, 1].map(|axis| rotate_clockwise([first[axis], second[axis]], rotation));
        Observation {
            position: plane.unproject(add_scaled(rotated_m, 1.0, self.position_m)),
            velocity_mps: rotate_clockwise(observation.velocity_mps, rotation),
            covariance: Covariance { xx, xy, yy },
            ..*observation
        }
    }
}

/// Returns the sum of the faults that are active at `time_s`, or `None` if there are none.
pub(super) fn sum_misalignments(faults: &[Misalignment], time_s: f64) -> Option<SensorBias> {
    let active = faults.iter().filter(|fault| (fault.start_s..fault.end_s).contains(&time_s));
    active.map(|fault| fault.error).reduce(SensorBias::combine)
}

/// The constant bias of a radar, and the Gauss-Markov wander of its heading.
pub(super) struct Alignment {
    pub bias: SensorBias,
    /// The sine and cosine of the heading bias.
    bias_rotation: (f64, f64),
    wander_sigma_deg: f64,
    /// The correlation of two values of the wander that are 1 s apart.
    wander_correlation: f64,
    wander_rng: Pcg64Mcg,
    /// Newest step first. Empty if `wander_sigma_deg` is 0.
    wander_history_deg: VecDeque<f64>,
}

impl Alignment {
    pub fn new(config: &RadarGroup, bias_rng: &mut impl Rng, wander_rng: Pcg64Mcg) -> Self {
        let bias = SensorBias {
            heading_deg: config.heading_bias_deg * draw_normal(bias_rng),
            position_m: [(); 2].map(|()| config.position_bias_m * draw_normal(bias_rng)),
        };
        Self {
            bias,
            bias_rotation: libm::sincos(bias.heading_deg.to_radians()),
            wander_sigma_deg: config.heading_wander_deg,
            wander_correlation: libm::exp(-1.0 / config.heading_wander_s),
            wander_rng,
            wander_history_deg: VecDeque::new(),
        }
    }

    pub fn advance(&mut self) {
        if self.wander_sigma_deg == 0.0 {
            return;
        }
        let drawn_deg = self.wander_sigma_deg * draw_normal(&mut self.wander_rng);
        let correlation = self.wander_correlation;
        let wander_deg = self.wander_history_deg.front().map_or(drawn_deg, |previous_deg| {
            correlation * previous_deg + (1.0 - correlation * correlation).sqrt() * drawn_deg
        });
        self.wander_history_deg.truncate(WANDER_HISTORY_STEPS - 1);
        self.wander_history_deg.push_front(wander_deg);
    }

    /// Returns bias plus wander, `age_s` before the current step. The wander is linear between
    /// steps, and constant outside its history.
    pub fn compute_heading_error_deg(&self, age_s: f64) -> f64 {
        let history = &self.wander_history_deg;
        let Some(oldest_deg) = history.back() else { return self.bias.heading_deg };
        let age_s = age_s.clamp(0.0, history.len() as f64);
        let [later_deg, earlier_deg] =
            [0, 1].map(|steps| history.get(age_s as usize + steps).unwrap_or(oldest_deg));
        self.bias.heading_deg + later_deg + age_s.fract() * (earlier_deg - later_deg)
    }

    /// Returns the sine and cosine of [`Alignment::compute_heading_error_deg`].
    pub fn compute_rotation(&self, age_s: f64) -> (f64, f64) {
        if self.wander_history_deg.is_empty() {
            return self.bias_rotation;
        }
        libm::sincos(self.compute_heading_error_deg(age_s).to_radians())
    }
}
