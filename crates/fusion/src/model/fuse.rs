//! Fuses the measurements of one target, and finds those that do not fit the others.

use smallvec::SmallVec;
use trackmesh_types::{Covariance, Domain, Estimate};

use super::{
    hull::centre_members,
    slant::{SlantPlot, SquaredAltitude, infer_altitude},
};
use crate::estimate::{
    CovarianceExt, Measurement, add_scaled, compute_distance_squared, negate_errors, subtract,
};

/// A confirmed source with a larger chi-square from the rest of its track becomes tentative. With
/// Gaussian errors, a right binding exceeds it once in 5,000 cycles.
pub const REASSOCIATION_GATE: f64 = 22.0;
/// An inferred altitude is used if it gives the ground range to within this sigma. Otherwise the
/// plot of one radar is the better answer, since it is at least a measurement.
const MAX_INFERRED_SIGMA_M: f64 = 70.0;

pub type Measurements = SmallVec<[Measurement; 8]>;

/// The fusion of some measurements.
pub struct Fusion {
    pub fused: Measurement,
    /// The measurements in their order, on the ground and at the centre of the hull. It is empty if
    /// the altitude that this takes is unknown. `fused` is then one of them.
    pub members: Measurements,
    /// The fusion of `members` as if their errors were independent.
    pub mean: Estimate,
}

impl Fusion {
    /// Returns the chi-square from each member to the fusion of the others.
    pub fn list_residuals(&self) -> impl Iterator<Item = f64> {
        let negated = negate_errors(&self.mean);
        let members = self.members.iter().filter(|_| self.members.len() > 1);
        members.map(move |member| compute_distance_squared(&member.estimate, &negated))
    }
}

/// Fuses one or more `measurements` of one target.
pub fn fuse_measurements(measurements: &[Measurement]) -> Fusion {
    let mut members = Measurements::from_slice(measurements);
    let mut mean = compute_mean(&members);
    let mut shared_variance = 0.0;
    if let Some(farthest) = find_best_plot(measurements) {
        let Some(variance) = project_plots(&mut members, &mut mean) else {
            return Fusion { fused: farthest, members: Measurements::new(), mean };
        };
        shared_variance = variance;
    } else if let [single] = *measurements {
        return Fusion { fused: single, members, mean };
    } else {
        let (has_moved, variance) = centre_members(&mut members, &mean);
        mean = if has_moved { compute_mean(&members) } else { mean };
        shared_variance += variance / 2.0;
    }
    Fusion { fused: add_shared_error(&members, mean, shared_variance).into(), members, mean }
}

/// Fuses the `measurements` that are within `gate` of the others, and returns the indexes of the
/// rest. Of two that disagree, it keeps the first.
pub fn fuse_consistent(measurements: &[Measurement], gate: f64) -> (Fusion, SmallVec<[usize; 4]>) {
    let mut fusion = fuse_measurements(measurements);
    let mut outliers = SmallVec::<[usize; 4]>::new();
    loop {
        let worst = fusion.list_residuals().enumerate().max_by(|a, b| a.1.total_cmp(&b.1));
        let Some((mut position, _)) = worst.filter(|&(_, residual)| residual > gate) else {
            return (fusion, outliers);
        };
        if fusion.members.len() == 2 {
            position = 1;
        }
        let list_kept = |outliers: &[usize]| -> SmallVec<[usize; 16]> {
            (0..measurements.len()).filter(|index| !outliers.contains(index)).collect()
        };
        outliers.push(list_kept(&outliers)[position]);
        let kept: Measurements = list_kept(&outliers).iter().map(|&i| measurements[i]).collect();
        fusion = fuse_measurements(&kept);
    }
}

/// Returns the slant plot that can be least far from its aircraft, if there is any.
fn find_best_plot(measurements: &[Measurement]) -> Option<Measurement> {
    let plots = measurements.iter().filter_map(|measurement| {
        Some((SlantPlot::find(measurement)?.compute_displacement_variance(), measurement))
    });
    plots.min_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, &measurement)| measurement)
}

/// Moves the slant plots among `members` to the ground, and updates `mean`. Returns the variance
/// per axis that the altitude leaves, or `None` if no altitude is known well enough.
fn project_plots(members: &mut [Measurement], mean: &mut Estimate) -> Option<f64> {
    let known = mean.altitude_m.map(|metres| SquaredAltitude::new(metres, mean.altitude_variance));
    let altitude = known.or_else(|| (members.len() > 1).then(|| infer_altitude(members).0))?;
    let plots = members.iter().filter_map(SlantPlot::find);
    let sigma_m = plots.map(|plot| plot.compute_ground_sigma_m(altitude)).fold(f64::MAX, f64::min);
    if known.is_none() && sigma_m > MAX_INFERRED_SIGMA_M {
        return None;
    }
    for member in members.iter_mut() {
        if let Some(plot) = SlantPlot::find(member) {
            member.estimate = plot.project_to_ground(&member.estimate, altitude);
        }
    }
    *mean = compute_mean(members);
    if known.is_some() {
        return Some(0.0);
    }
    let (altitude_m, variance) = altitude.to_altitude();
    (mean.altitude_m, mean.altitude_variance) = (Some(altitude_m), variance.max(1.0));
    mean.is_altitude_inferred = true;
    Some(sigma_m * sigma_m / 4.0)
}

/// Returns the minimum-variance combination of `members`, if their errors are independent.
fn compute_mean(members: &[Measurement]) -> Estimate {
    let mut mean = members[0].estimate;
    if members.len() == 1 {
        return mean;
    }
    let mut position_weight = Covariance::default();
    let (mut position_sum, mut velocity_sum) = ([0.0; 2], [0.0; 2]);
    let (mut velocity_weight, mut altitude_weight, mut altitude_sum) = (0.0, 0.0, 0.0);
    mean.is_altitude_inferred = true;
    for Measurement { estimate, .. } in members {
        let weight = estimate.position_covariance.invert();
        let offset_m = subtract(estimate.position_m, mean.position_m);
        position_weight = position_weight.add(weight);
        position_sum = add_scaled(position_sum, 1.0, weight.multiply(offset_m));
        let weight = 1.0 / estimate.velocity_variance;
        velocity_weight += weight;
        velocity_sum = add_scaled(velocity_sum, weight, estimate.velocity_mps);
        if let Some(altitude_m) = estimate.altitude_m {
            altitude_weight += 1.0 / estimate.altitude_variance;
            altitude_sum += altitude_m / estimate.altitude_variance;
            mean.is_altitude_inferred &= estimate.is_altitude_inferred;
        }
        mean.domain = if estimate.domain == Domain::Air { Domain::Air } else { mean.domain };
        mean.observation_age_s = mean.observation_age_s.min(estimate.observation_age_s);
        mean.is_steady &= estimate.is_steady;
    }
    mean.position_covariance = position_weight.invert();
    mean.position_m =
        add_scaled(mean.position_m, 1.0, mean.position_covariance.multiply(position_sum));
    mean.velocity_variance = 1.0 / velocity_weight;
    mean.velocity_mps = add_scaled([0.0; 2], mean.velocity_variance, velocity_sum);
    mean.altitude_m = (altitude_weight > 0.0).then(|| altitude_sum / altitude_weight);
    mean.is_altitude_inferred &= altitude_weight > 0.0;
    if altitude_weight > 0.0 {
        mean.altitude_variance = 1.0 / altitude_weight;
    }
    mean
}

/// Restores the part of the error that `compute_mean` has averaged although `members` share it, and
/// adds `extra_variance`.
fn add_shared_error(members: &[Measurement], mut mean: Estimate, extra_variance: f64) -> Estimate {
    let (mut weight_sum, mut sum, mut square_sum) = (0.0, 0.0, 0.0);
    for Measurement { estimate, .. } in members {
        let weight = 1.0 / estimate.position_covariance.trace();
        weight_sum += weight;
        sum += weight * estimate.shared_sigma_m;
        square_sum += (weight * estimate.shared_sigma_m).powi(2);
    }
    let missing_variance = (sum * sum - square_sum) / (weight_sum * weight_sum);
    mean.position_covariance =
        mean.position_covariance.add_isotropic(missing_variance + extra_variance);
    mean.shared_sigma_m = sum / weight_sum;
    mean
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        estimate::{split_vector, tests::create_estimate},
        model::slant::tests::create_plot,
    };

    fn create_ship(east_m: f64) -> Measurement {
        create_estimate([east_m, 0.0], [8.0, 0.0]).into()
    }

    #[test]
    fn independent_errors_average_and_shared_ones_do_not() {
        let mut members = [-10.0, 0.0, 10.0, 20.0].map(create_ship);
        let fused = fuse_measurements(&members).fused.estimate;
        assert!((fused.position_m[0] - 5.0).abs() < 1e-6 && fused.position_covariance.xx == 100.0);
        members.iter_mut().for_each(|member| member.estimate.shared_sigma_m = 20.0);
        let fused = fuse_measurements(&members).fused.estimate;
        assert!((fused.position_covariance.xx - 400.0).abs() < 1e-6);
    }

    #[test]
    fn an_outlier_is_left_out() {
        let members = [0.0, 400.0, 10.0, -10.0].map(create_ship);
        let (fusion, outliers) = fuse_consistent(&members, REASSOCIATION_GATE);
        assert_eq!((fusion.fused.estimate.position_m, &outliers[..]), ([0.0; 2], &[1][..]));
    }

    #[test]
    fn plots_of_the_bow_and_the_stern_give_the_centre() {
        let members = [1.0, 1.0, 1.0, -1.0].map(|side| Measurement {
            radar_position_m: Some([side * 8000.0, 0.0]),
            ..create_ship(side * 140.0)
        });
        let (fusion, outliers) = fuse_consistent(&members, REASSOCIATION_GATE);
        assert!(outliers.is_empty() && fusion.fused.estimate.position_m[0].abs() < 10.0);
    }

    #[test]
    fn slant_plots_fuse_at_the_ground_position() {
        let plots = [[5000.0, 0.0], [0.0, 9000.0]].map(|radar| create_plot(radar, 8000.0));
        let fused = fuse_measurements(&plots).fused.estimate;
        assert!(split_vector(fused.position_m).0 < 20.0 && fused.is_altitude_inferred);
        assert_eq!(fuse_measurements(&plots[..1]).fused, plots[0]);
    }
}
