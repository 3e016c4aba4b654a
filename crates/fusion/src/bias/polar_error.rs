//! An error of heading or of range scale, which displaces a track in proportion to its range.

use nalgebra::Complex;

use super::{
    registration::{RESIDUAL_VARIANCE_M2, RESIDUAL_VARIANCE_RAD2},
    rigid::{INLIER_GATE, Point},
};
use crate::estimate::subtract;

pub struct PolarError {
    radar_position_m: [f64; 2],
    /// Multiplies the offset of a track from the radar, and gives the offset of its target.
    factor: Complex<f64>,
}

fn compute_offset_m(point: &Point, radar_position_m: [f64; 2]) -> Complex<f64> {
    let [x, y] = subtract(point.estimate.position_m, radar_position_m);
    Complex::new(x, y)
}

impl PolarError {
    /// Fits the first point of each of `pairs` to the second. Returns `None` unless the heading alone or
    /// the range scale alone explains most of them.
    pub fn fit_pairs(pairs: &[[Point; 2]], radar_position_m: [f64; 2]) -> Option<Self> {
        let offsets_m =
            pairs.iter().map(|pair| pair.map(|point| compute_offset_m(&point, radar_position_m)));
        let moment_m2: f64 = offsets_m.clone().map(|[from, _]| from.norm_sqr()).sum();
        let factor = offsets_m.map(|[from, to]| to * from.conj()).sum::<Complex<f64>>() / moment_m2;
        let scale_error = factor.norm_sqr().sqrt() - 1.0;
        let is_heading_error = scale_error.powi(2) * moment_m2 / (pairs.len() as f64)
            < INLIER_GATE * RESIDUAL_VARIANCE_M2;
        let is_scale_error =
            libm::atan2(factor.im, factor.re).powi(2) < INLIER_GATE * RESIDUAL_VARIANCE_RAD2;
        let error = Self { radar_position_m, factor };
        let inliers = pairs.iter().filter(|[from, to]| {
            error.correct_position(from).measure_distance_m(to).powi(2)
                < INLIER_GATE * (from.variance_m2 + to.variance_m2)
        });
        ((is_heading_error || is_scale_error) && 2 * inliers.count() > pairs.len()).then_some(error)
    }

    pub fn correct_position(&self, point: &Point) -> Point {
        let offset_m = self.factor * compute_offset_m(point, self.radar_position_m);
        let ([x, y], mut corrected) = (self.radar_position_m, *point);
        corrected.estimate.position_m = [x + offset_m.re, y + offset_m.im];
        corrected
    }
}
