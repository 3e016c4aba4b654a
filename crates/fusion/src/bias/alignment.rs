//! The offset of one radar from the other radars of one head.
//!
//! A small region cannot tell a heading error from a position error, nor see an error that its
//! radars share. Association needs neither, because it only compares the tracks of that region.

use nalgebra::{Matrix2, Matrix4, Vector2};
use trackmesh_types::{BiasEstimate, Covariance, Estimate};

use super::{BiasVector, PRIOR_HEADING_SIGMA_DEG, compute_jacobian, to_vector};
use crate::{CovarianceExt, estimate::subtract};

/// The error variance of an offset over that of a radar whose neighbours are exact.
const OFFSET_VARIANCE_FACTOR: f64 = 2.0;
/// The share of the bias variance that always remains. It keeps a covariance positive.
const MIN_VARIANCE_SHARE: f64 = 0.02;

/// Returns whether the root merge has yet to estimate `bias`.
pub(crate) fn is_uncalibrated(bias: &BiasEstimate) -> bool {
    f64::from(bias.sigma.heading_deg) > PRIOR_HEADING_SIGMA_DEG / 4.0
}

/// Sums the normal equations of the offset of one radar.
pub(crate) struct Alignment {
    radar_position_m: [f64; 2],
    /// The bias variance that the covariances of the tracks include.
    prior_variance: BiasVector,
    information: Matrix4<f64>,
    gradient: BiasVector,
}

impl Alignment {
    pub fn new(bias: &BiasEstimate, radar_position_m: [f64; 2]) -> Self {
        Self {
            radar_position_m,
            prior_variance: to_vector(bias.sigma).map(|sigma| (sigma * sigma).clamp(1e-6, 1.0)),
            information: Matrix4::zeros(),
            gradient: BiasVector::zeros(),
        }
    }

    /// Adds one uncorrected `track`. `group` is fused from it and at least one other track.
    pub fn add_track(&mut self, track: &Estimate, group: &Estimate) {
        let jacobian = compute_jacobian(self.radar_position_m, group);
        let noise = self.subtract_variance(track, &Matrix4::from_diagonal(&self.prior_variance));
        let Covariance { xx, xy, yy } = noise.invert();
        let weighted = jacobian.transpose() * Matrix2::new(xx, xy, xy, yy);
        self.information += weighted * jacobian;
        self.gradient += weighted * Vector2::from(subtract(track.position_m, group.position_m));
    }

    /// Returns `tracks` without the offset, and with only the variance of its estimate.
    pub fn correct_tracks(&self, tracks: &[Estimate]) -> Vec<Estimate> {
        let prior_information = Matrix4::from_diagonal(&self.prior_variance.map(f64::recip));
        let information = prior_information + self.information / OFFSET_VARIANCE_FACTOR;
        let Some(factor) = information.cholesky() else { return tracks.to_vec() };
        let offset = factor.solve(&self.gradient) / OFFSET_VARIANCE_FACTOR;
        let explained_variance = Matrix4::from_diagonal(&self.prior_variance) - factor.inverse();
        let correct_track = |track: &Estimate| {
            let offset_m = compute_jacobian(self.radar_position_m, track) * offset;
            Estimate {
                position_m: subtract(track.position_m, offset_m.into()),
                position_covariance: self.subtract_variance(track, &explained_variance),
                ..*track
            }
        };
        tracks.iter().map(correct_track).collect()
    }

    /// Returns the position covariance of `track` without the part that `bias_variance` causes.
    fn subtract_variance(&self, track: &Estimate, bias_variance: &Matrix4<f64>) -> Covariance {
        let jacobian = compute_jacobian(self.radar_position_m, track);
        let part = jacobian * bias_variance * jacobian.transpose() * (MIN_VARIANCE_SHARE - 1.0);
        let rest =
            track.position_covariance.add(Covariance { xx: part.m11, xy: part.m12, yy: part.m22 });
        if rest.xx > 0.0 && rest.determinant() > 0.0 { rest } else { track.position_covariance }
    }
}
