//! Corrects the few sources that a picture waits for, by what all sources showed in an earlier cycle.
//!
//! A tracker smooths its noise, so the error of a source lasts for several cycles. Only that error is
//! remembered, and no position, so a corrected track follows each new observation at once.
//! See journal/fast-path.md.

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use trackmesh_types::{Cycle, NodeId, TrackId};

use crate::{
    estimate::{CovarianceExt, PositionMean, add_scaled, dot, subtract},
    model::fuse::Fusion,
};

const MAX_AGE_CYCLES: usize = 8;
/// The share of the sums of a `Regression` that each cycle keeps.
const DECAY_FACTOR: f64 = 0.8;
/// The prior of a `Regression` is a gain of 0, with the weight of this chi-square.
const PRIOR_WEIGHT: f64 = 20.0;

/// The displacement of each source of one target from the mean of all.
struct Residuals {
    cycle: Cycle,
    by_radar: SmallVec<[(NodeId, [f32; 2]); 8]>,
}

/// Measures which share of a residual is left after some cycles.
#[derive(Clone, Copy, Default)]
struct Regression {
    product_sum: f64,
    square_sum: f64,
}

impl Regression {
    fn get_gain(self) -> f64 {
        (self.product_sum / (self.square_sum + PRIOR_WEIGHT)).clamp(0.0, 1.0)
    }
}

#[derive(Default)]
pub struct SourceErrors {
    residuals: FxHashMap<TrackId, Residuals>,
    /// By the age of the residuals, from one cycle on.
    regressions: [Regression; MAX_AGE_CYCLES],
}

impl SourceErrors {
    /// `radars` are those of the members of `fusion`.
    pub fn record_residuals(
        &mut self,
        (label, cycle): (TrackId, Cycle),
        radars: impl Iterator<Item = NodeId>,
        fusion: &Fusion,
    ) {
        let residuals_m = (fusion.members.iter())
            .map(|member| subtract(member.estimate.position_m, fusion.mean.position_m));
        let by_radar = radars.zip(residuals_m.map(|pair| pair.map(|m| m as f32))).collect();
        self.residuals.insert(label, Residuals { cycle, by_radar });
    }

    /// Returns the error that the position of `fusion` is expected to have, and learns from its members.
    pub fn predict_error_m(
        &mut self,
        (label, cycle): (TrackId, Cycle),
        radars: impl Iterator<Item = NodeId>,
        fusion: &Fusion,
    ) -> Option<[f64; 2]> {
        let earlier = self.residuals.get(&label)?;
        let age_index = (cycle.cycles_since(earlier.cycle) as usize).checked_sub(1)?;
        let regression = self.regressions.get_mut(age_index)?;
        let (mut mean, mut samples) = (PositionMean::default(), SmallVec::<[_; 4]>::new());
        for (radar, member) in radars.zip(&fusion.members) {
            let residual = earlier.by_radar.iter().find(|residual| residual.0 == radar);
            let earlier_m = residual.map_or([0.0; 2], |residual| residual.1.map(f64::from));
            let weight = member.estimate.position_covariance.invert();
            mean.add_position(earlier_m, weight);
            let present_m = subtract(member.estimate.position_m, fusion.mean.position_m);
            samples.push((earlier_m, present_m, weight));
        }
        let (mean_m, gain) = (mean.compute_mean().0, regression.get_gain());
        // Only the differences between the members are observable, and they decay like their errors.
        for (earlier_m, present_m, weight) in samples {
            let earlier_m = subtract(earlier_m, mean_m);
            regression.product_sum += dot(weight.multiply(earlier_m), present_m);
            regression.square_sum += dot(weight.multiply(earlier_m), earlier_m);
        }
        Some(add_scaled([0.0; 2], gain, mean_m))
    }

    /// Call it once for each `cycle`.
    pub fn finish_cycle(&mut self, cycle: Cycle) {
        self.residuals.retain(|_, old| old.cycle.0.abs_diff(cycle.0) < MAX_AGE_CYCLES as u64);
        for Regression { product_sum, square_sum } in &mut self.regressions {
            (*product_sum, *square_sum) = (*product_sum * DECAY_FACTOR, *square_sum * DECAY_FACTOR);
        }
    }
}
