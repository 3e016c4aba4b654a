//! Tracks as points with isotropic errors, and the rigid transform that fits pairs of them best.

use trackmesh_types::{AxisMap, Estimate};

use crate::{
    estimate::{CovarianceExt, Measurement, add_scaled, dot, split_vector, subtract},
    model::domain::{are_domains_compatible, get_domain_index, get_model_domain},
    model::slant::SlantPlot,
};

/// Of a squared difference over the sum of the two mean squared errors.
pub const INLIER_GATE: f64 = 9.0;
/// The same ratio, above which two positions are not those of one target in one frame.
const JUMP_GATE: f64 = 25.0;
/// No target exceeds 9 g.
const MAX_ACCELERATION_MPS2: f64 = 90.0;
/// A manoeuvre can begin this long before a tracker shows it.
const MAX_TRACKER_LAG_S: f64 = 2.0;
/// How often a transform is fitted again to its inliers.
pub const REFINEMENT_COUNT: usize = 3;

pub fn measure_squared_m2(a: [f64; 2], b: [f64; 2]) -> f64 {
    dot(subtract(a, b), subtract(a, b))
}

/// The state of a track, with isotropic errors.
#[derive(Clone, Copy, Debug)]
pub struct Point {
    pub estimate: Estimate,
    /// The mean squared error of the position, slant range included.
    pub variance_m2: f64,
    speed_mps: f64,
}

impl Point {
    pub fn new(measurement: &Measurement) -> Self {
        let estimate = measurement.estimate;
        let variance_m2 = estimate.position_covariance.trace()
            + 2.0 * estimate.shared_sigma_m.powi(2)
            + SlantPlot::compute_slant_variance(measurement);
        Self { estimate, variance_m2, speed_mps: split_vector(estimate.velocity_mps).0 }
    }

    pub fn measure_distance_m(&self, other: &Self) -> f64 {
        measure_squared_m2(self.estimate.position_m, other.estimate.position_m).sqrt()
    }

    pub fn is_far_from(&self, other: &Self) -> bool {
        measure_squared_m2(self.estimate.position_m, other.estimate.position_m)
            > JUMP_GATE * (self.variance_m2 + other.variance_m2)
    }

    /// Returns whether no manoeuvre since the older observation explains the distance to `other`.
    pub fn is_beyond_manoeuvre(&self, other: &Self) -> bool {
        let age_s = self.estimate.observation_age_s.max(other.estimate.observation_age_s);
        let seconds = age_s.max(0.0) + MAX_TRACKER_LAG_S;
        let speed_mps =
            (MAX_ACCELERATION_MPS2 * seconds / 2.0).min(self.speed_mps + other.speed_mps);
        let noise_m = (INLIER_GATE * (self.variance_m2 + other.variance_m2)).sqrt();
        self.measure_distance_m(other) > speed_mps * seconds + noise_m
    }

    pub fn get_domain_index(&self) -> usize {
        get_domain_index(get_model_domain(&self.estimate))
    }

    /// Returns whether domain, speed and altitude allow `other` to be the same target.
    pub fn has_same_invariants(&self, other: &Self) -> bool {
        let (own, theirs) = (&self.estimate, &other.estimate);
        let altitude_gate = INLIER_GATE * (own.altitude_variance + theirs.altitude_variance);
        are_domains_compatible(own.domain, theirs.domain)
            && (self.speed_mps - other.speed_mps).powi(2) < self.compute_velocity_gate(other)
            && own
                .altitude_m
                .zip(theirs.altitude_m)
                .is_none_or(|(a, b)| (a - b).powi(2) < altitude_gate)
    }

    /// Like `has_same_invariants`, and also for the course.
    pub fn has_same_motion(&self, other: &Self) -> bool {
        let offset_mps = subtract(self.estimate.velocity_mps, other.estimate.velocity_mps);
        dot(offset_mps, offset_mps) < self.compute_velocity_gate(other)
            && self.has_same_invariants(other)
    }

    /// Returns the squared distance over its expected value, if `other` is within every gate.
    pub fn compute_misfit(&self, other: &Self) -> Option<f64> {
        let misfit = measure_squared_m2(self.estimate.position_m, other.estimate.position_m)
            / (self.variance_m2 + other.variance_m2);
        (misfit < INLIER_GATE && self.has_same_motion(other)).then_some(misfit)
    }

    fn compute_velocity_gate(&self, other: &Self) -> f64 {
        2.0 * INLIER_GATE * (self.estimate.velocity_variance + other.estimate.velocity_variance)
    }
}

/// A counterclockwise rotation about `centres_m[0]`, and the translation from there to `centres_m[1]`.
#[derive(Clone, Copy, Debug)]
pub struct RigidTransform {
    rotation: AxisMap,
    centres_m: [[f64; 2]; 2],
    /// The mean squared errors of the translation and of the rotation.
    pub variance_m2: f64,
    pub variance_rad2: f64,
}

impl RigidTransform {
    /// Returns a transform without errors.
    pub fn new(centres_m: [[f64; 2]; 2], rotation_deg: f64) -> Self {
        let (sin, cos) = libm::sincos(rotation_deg.to_radians());
        let rotation = AxisMap([[cos, -sin], [sin, cos]]);
        Self { rotation, centres_m, variance_m2: 0.0, variance_rad2: 0.0 }
    }

    pub fn apply(&self, position_m: [f64; 2]) -> [f64; 2] {
        let [from_m, to_m] = self.centres_m;
        add_scaled(to_m, 1.0, self.rotation.apply(subtract(position_m, from_m)))
    }

    pub fn invert(&self) -> Self {
        let [from_m, to_m] = self.centres_m;
        Self { rotation: self.rotation.invert(), centres_m: [to_m, from_m], ..*self }
    }

    /// Returns `point` in the new frame. Its variance includes the errors of the transform.
    pub fn transform_point(&self, point: &Point) -> Point {
        let Estimate { position_m, velocity_mps, .. } = point.estimate;
        let variance_m2 = point.variance_m2 + self.compute_variance_m2(position_m);
        let (position_m, velocity_mps) =
            (self.apply(position_m), self.rotation.apply(velocity_mps));
        let estimate = Estimate { position_m, velocity_mps, ..point.estimate };
        Point { estimate, variance_m2, ..*point }
    }

    /// Returns the mean squared error of `apply(position_m)`.
    pub fn compute_variance_m2(&self, position_m: [f64; 2]) -> f64 {
        self.variance_m2 + self.variance_rad2 * measure_squared_m2(position_m, self.centres_m[0])
    }

    pub fn measure_shift_m(&self, position_m: [f64; 2]) -> f64 {
        measure_squared_m2(position_m, self.apply(position_m)).sqrt()
    }

    pub fn get_rotation_deg(&self) -> f64 {
        libm::atan2(self.rotation.0[1][0], self.rotation.0[0][0]).to_degrees()
    }
}

/// The weighted least-squares transform (Procrustes) of a growing set of pairs of positions.
#[derive(Clone, Copy, Default)]
pub struct PairFit {
    weight: f64,
    centroids_m: [[f64; 2]; 2],
    /// The weighted sums of the dot and the cross products of the offsets from the centroids.
    products: [f64; 2],
}

impl PairFit {
    /// Returns a fit that expects no rotation, with the mean squared error `variance_rad2`.
    pub fn create_translation(variance_rad2: f64) -> Self {
        Self { products: [0.5 / variance_rad2, 0.0], ..Self::default() }
    }

    pub fn add_positions(&mut self, positions_m: [[f64; 2]; 2], variance_m2: f64) {
        let [from, to] = [0, 1].map(|side| subtract(positions_m[side], self.centroids_m[side]));
        let share = 1.0 / (self.weight * variance_m2 + 1.0);
        let products = [dot(from, to), from[0] * to[1] - from[1] * to[0]];
        self.products = add_scaled(self.products, self.weight * share, products);
        self.centroids_m =
            [0, 1].map(|side| add_scaled(self.centroids_m[side], share, [from, to][side]));
        self.weight += 1.0 / variance_m2;
    }

    pub fn add_pair(&mut self, from: &Point, to: &Point) {
        let positions_m = [from, to].map(|point| point.estimate.position_m);
        self.add_positions(positions_m, from.variance_m2 + to.variance_m2);
    }

    pub fn to_transform(self) -> RigidTransform {
        let (moment, [cos, sin]) = split_vector(self.products);
        RigidTransform {
            rotation: AxisMap([[cos, -sin], [sin, cos]]),
            centres_m: self.centroids_m,
            variance_m2: 1.0 / self.weight,
            variance_rad2: (0.5 / moment).min(1.0),
        }
    }
}

/// Returns the transform that maps the first point of the most `pairs` onto the second, and those pairs.
pub fn find_common_transform(pairs: &[[Point; 2]]) -> Option<(RigidTransform, Vec<&[Point; 2]>)> {
    const MAX_SAMPLE_COUNT: usize = 32;
    let fit_pairs = |pairs: &[&[Point; 2]]| {
        let mut fit = PairFit::default();
        pairs.iter().for_each(|[from, to]| fit.add_pair(from, to));
        RigidTransform { variance_m2: 0.0, variance_rad2: 0.0, ..fit.to_transform() }
    };
    let is_inlier = |transform: &RigidTransform, [from, to]: &[Point; 2]| {
        transform.transform_point(from).compute_misfit(to).is_some()
    };
    let samples: Vec<_> = pairs.iter().step_by(pairs.len() / MAX_SAMPLE_COUNT + 1).collect();
    let index_pairs = (1..samples.len()).flat_map(|last| (0..last).map(move |first| [first, last]));
    let mut transform = index_pairs
        .map(|indexes| fit_pairs(&indexes.map(|index| samples[index])))
        .max_by_key(|transform| samples.iter().filter(|pair| is_inlier(transform, pair)).count())?;
    let mut inliers = Vec::new();
    for _ in 0..REFINEMENT_COUNT {
        inliers = pairs.iter().filter(|pair| is_inlier(&transform, pair)).collect();
        transform = (inliers.len() >= 2).then(|| fit_pairs(&inliers))?;
    }
    Some((transform, inliers))
}
