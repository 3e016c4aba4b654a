//! Fuses the measurements of one target, and finds those that do not fit the others.

use smallvec::SmallVec;
use trackmesh_types::{Domain, Estimate};

use super::{
    domain::{derive_domain, get_model_domain},
    hull::{HullLikelihoods, HullShares, centre_members},
    slant::{SlantPlot, SquaredAltitude, infer_altitude},
};
use crate::estimate::{
    CovarianceExt, Measurement, PositionMean, add_scaled, compute_distance_squared, negate_errors,
    subtract,
};

/// A confirmed source with a larger chi-square from the rest of its track becomes tentative. With
/// Gaussian errors, a right binding exceeds it once in 5,000 cycles.
pub const REASSOCIATION_GATE: f64 = 22.0;
/// An altitude that no radar measures is used if it gives the ground range to within this many times
/// the error of a plot. Otherwise a plot is the better answer, since it is at least a measurement.
const MAX_INFERRED_ERROR_RATIO: f64 = 1.2;
/// Plots of unknown domain are fused as slant plots if their altitude differs from 0 by this much.
const AIRCRAFT_CHI_SQUARE: f64 = 9.0;

pub type Measurements = SmallVec<[Measurement; 8]>;

/// The fusion of some measurements.
pub struct Fusion {
    /// One of the measurements, if they are slant plots that give no precise ground position.
    pub fused: Measurement,
    /// The measurements in their order, on the ground and at the centre of the hull.
    pub members: Measurements,
    /// The fusion of `members` as if their errors were independent.
    pub mean: Estimate,
    /// `None` unless `members` are several plots of a ship.
    pub hull_likelihoods: Option<HullLikelihoods>,
}

impl Fusion {
    /// Returns whether `fused` combines several measurements.
    pub fn is_combined(&self) -> bool {
        self.members.len() > 1 && SlantPlot::find(&self.fused).is_none()
    }

    /// Returns the chi-square from each member to the fusion of the others.
    pub fn list_residuals(&self) -> impl Iterator<Item = f64> {
        let negated = negate_errors(&self.mean);
        let members = self.members.iter().filter(|_| self.members.len() > 1);
        members.map(move |member| compute_distance_squared(&member.estimate, &negated))
    }
}

/// Fuses one or more `measurements` of one target.
pub fn fuse_measurements(measurements: &[Measurement]) -> Fusion {
    fuse_with_hulls(measurements, Some(&HullShares::default()))
}

/// Like `fuse_measurements`, in an area whose ships have the lengths of `hulls`, or none.
fn fuse_with_hulls(measurements: &[Measurement], hulls: Option<&HullShares>) -> Fusion {
    let mut members = Measurements::from_slice(measurements);
    complete_domains(&mut members);
    let (mut shared_variance, mut hull_likelihoods) = (0.0, None);
    if members.len() > 1 && members[0].estimate.domain == Domain::Unknown {
        let aircraft: Measurements = members.iter().map(Measurement::assume_aircraft).collect();
        match compute_unproved_slant_variance(&members, &aircraft) {
            Some(variance) => shared_variance = variance,
            None => {
                let mut fusion = fuse_with_hulls(&aircraft, hulls);
                fusion.fused.estimate.domain = Domain::Unknown;
                return fusion;
            }
        }
    }
    let mut mean = compute_mean(&members);
    if let [single] = *measurements {
        return Fusion { fused: single, members, mean, hull_likelihoods };
    } else if let Some(plot) = find_best_plot(&members) {
        let (altitude, variance) = project_plots(&mut members, &mut mean);
        let Some(variance) = variance else {
            let fused = Measurement { implied_altitude: altitude.into(), ..plot };
            return Fusion { fused, members, mean, hull_likelihoods };
        };
        shared_variance = variance;
    } else if let Some(hulls) = hulls
        && get_model_domain(&mean) == Domain::Surface
        && members.iter().any(|member| member.radar_position_m.is_some())
    {
        let hull = centre_members(&mut members, &mean, hulls);
        shared_variance += hull.variance / 2.0;
        hull_likelihoods = Some(hull.likelihoods);
        mean = compute_mean(&members);
    }
    let fused = add_shared_error(&members, mean, shared_variance).into();
    Fusion { fused, members, mean, hull_likelihoods }
}

/// Returns `None` if the speed or the slant ranges of `unknown` show an aircraft. Otherwise returns
/// the variance per axis that a low one would add. `aircraft` are the same with `Domain::Air`.
fn compute_unproved_slant_variance(
    unknown: &[Measurement],
    aircraft: &[Measurement],
) -> Option<f64> {
    if unknown.iter().any(|member| get_model_domain(&member.estimate) == Domain::Air) {
        return None;
    }
    let SquaredAltitude { mean_m2, variance } = infer_altitude(aircraft).0;
    let squared_altitude_m2 = (mean_m2 * mean_m2 + variance).sqrt();
    let plots = aircraft.iter().filter_map(SlantPlot::find);
    let variances = plots.map(|plot| plot.compute_unknown_variance(squared_altitude_m2));
    (mean_m2 * mean_m2 < AIRCRAFT_CHI_SQUARE * variance)
        .then(|| variances.reduce(f64::min).unwrap_or(0.0) / 2.0)
}

/// Gives each of `measurements` whose domain is unknown the one that the others state.
#[inline]
pub fn complete_domains(measurements: &mut [Measurement]) {
    let domain = derive_domain(measurements.iter().map(|m| m.estimate.domain));
    let unknown = measurements.iter_mut().filter(|m| m.estimate.domain == Domain::Unknown);
    unknown.for_each(|measurement| measurement.estimate.domain = domain);
}

/// Fuses the `measurements` that are within `gate` of the others, and returns the indexes of the
/// rest. Of two that disagree, it keeps the first.
pub fn fuse_consistent(measurements: &[Measurement], gate: f64) -> (Fusion, SmallVec<[usize; 4]>) {
    fuse_consistent_with_hulls(measurements, gate, &HullShares::default())
}

/// Like `fuse_consistent`, in an area whose ships have the lengths of `hulls`.
pub fn fuse_consistent_with_hulls(
    measurements: &[Measurement],
    gate: f64,
    hulls: &HullShares,
) -> (Fusion, SmallVec<[usize; 4]>) {
    if hulls.are_negligible() {
        let fusion = fuse_with_hulls(measurements, None);
        if fusion.list_residuals().all(|residual| residual <= gate.min(REASSOCIATION_GATE)) {
            return (fusion, SmallVec::new());
        }
    }
    let mut fusion = fuse_with_hulls(measurements, Some(hulls));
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
        fusion = fuse_with_hulls(&kept, Some(hulls));
    }
}

/// Returns `plot` on the ground, if it is a slant plot and `altitude` gives its ground range.
pub fn project_plot(plot: &Measurement, altitude: SquaredAltitude) -> Option<Measurement> {
    let slant = SlantPlot::find(plot)?;
    (slant.compute_ground_sigma_m(altitude) <= compute_max_ground_sigma_m(plot)).then(|| {
        add_inferred_altitude(slant.project_to_ground(&plot.estimate, altitude), altitude).into()
    })
}

fn compute_max_ground_sigma_m(plot: &Measurement) -> f64 {
    MAX_INFERRED_ERROR_RATIO * plot.estimate.position_covariance.trace().sqrt()
}

fn add_inferred_altitude(estimate: Estimate, altitude: SquaredAltitude) -> Estimate {
    let (altitude_m, variance) = altitude.to_altitude();
    let (altitude_m, altitude_variance) = (Some(altitude_m), variance.max(1.0));
    Estimate { altitude_m, altitude_variance, is_altitude_inferred: true, ..estimate }
}

/// Returns the slant plot that can be least far from its aircraft, if there is any.
fn find_best_plot(measurements: &[Measurement]) -> Option<Measurement> {
    let plots = measurements.iter().filter_map(|measurement| {
        Some((SlantPlot::find(measurement)?.compute_max_displacement_m(), measurement))
    });
    plots.min_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, &measurement)| measurement)
}

/// Moves the slant plots among `members` to the ground, and updates `mean`. Returns the altitude, and
/// the variance per axis that it leaves, which is `None` if every plot is the better answer.
fn project_plots(
    members: &mut [Measurement],
    mean: &mut Estimate,
) -> (SquaredAltitude, Option<f64>) {
    let known = mean.altitude_m.map(|metres| SquaredAltitude::new(metres, mean.altitude_variance));
    let altitude = known.unwrap_or_else(|| infer_altitude(members).0);
    let plots = members.iter().filter_map(SlantPlot::find);
    let has_only_plots = known.is_none() && plots.clone().count() == members.len();
    let sigma_m = plots.map(|plot| plot.compute_ground_sigma_m(altitude)).fold(f64::MAX, f64::min);
    let is_imprecise = members.iter().all(|plot| sigma_m > compute_max_ground_sigma_m(plot));
    for member in members.iter_mut() {
        if let Some(plot) = SlantPlot::find(member) {
            member.estimate = plot.project_to_ground(&member.estimate, altitude);
        }
    }
    *mean = compute_mean(members);
    if known.is_none() {
        *mean = add_inferred_altitude(*mean, altitude);
    }
    let variance = if has_only_plots { sigma_m * sigma_m / 4.0 } else { 0.0 };
    (altitude, (!(has_only_plots && is_imprecise)).then_some(variance))
}

/// Returns the minimum-variance combination of `members`, if their errors are independent.
fn compute_mean(members: &[Measurement]) -> Estimate {
    let mut mean = members[0].estimate;
    if members.len() == 1 {
        return mean;
    }
    let (mut position_mean, mut velocity_sum) = (PositionMean::default(), [0.0; 2]);
    let (mut velocity_weight, mut altitude_weight, mut altitude_sum) = (0.0, 0.0, 0.0);
    mean.is_altitude_inferred = true;
    for Measurement { estimate, .. } in members {
        let offset_m = subtract(estimate.position_m, mean.position_m);
        position_mean.add_position(offset_m, estimate.position_covariance.invert());
        let weight = 1.0 / estimate.velocity_variance;
        velocity_weight += weight;
        velocity_sum = add_scaled(velocity_sum, weight, estimate.velocity_mps);
        if let Some(altitude_m) = estimate.altitude_m {
            altitude_weight += 1.0 / estimate.altitude_variance;
            altitude_sum += altitude_m / estimate.altitude_variance;
            mean.is_altitude_inferred &= estimate.is_altitude_inferred;
        }
        mean.domain = derive_domain([mean.domain, estimate.domain]);
        mean.observation_age_s = mean.observation_age_s.min(estimate.observation_age_s);
        mean.is_steady &= estimate.is_steady;
    }
    let (offset_m, covariance) = position_mean.compute_mean();
    (mean.position_m, mean.position_covariance) =
        (add_scaled(mean.position_m, 1.0, offset_m), covariance);
    mean.has_slant_velocity = false;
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
    fn a_wrong_plot_is_found_among_plots_that_give_no_precise_ground_position() {
        let mut plots =
            [[9e3, 0.0], [9e3, 300.0], [9e3, -300.0]].map(|radar| create_plot(radar, 3000.0));
        assert!(!fuse_measurements(&plots).is_combined());
        plots[1].estimate.velocity_mps = [150.0, 100.0];
        assert_eq!(fuse_consistent(&plots, REASSOCIATION_GATE).1[..], [1]);
    }

    #[test]
    fn slant_plots_fuse_at_the_ground_position() {
        let plots = [[5000.0, 0.0], [0.0, 9000.0]].map(|radar| create_plot(radar, 8000.0));
        let fused = fuse_measurements(&plots).fused.estimate;
        assert!(split_vector(fused.position_m).0 < 20.0 && fused.is_altitude_inferred);
        assert_eq!(fuse_measurements(&plots[..1]).fused, plots[0]);
    }
}
