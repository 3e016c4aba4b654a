//! Finds the rigid transform that maps one radar's tracks onto tracks of the same targets.
//!
//! Speed, altitude and the distance between two targets do not depend on the transform. So any two
//! correspondences that keep them give a hypothesis, and the one with the most inliers is refined
//! by weighted least squares (Procrustes).

use trackmesh_types::{AxisMap, Estimate};

use crate::{
    estimate::{CovarianceExt, Measurement, add_scaled, dot, split_vector, subtract},
    model::slant::SlantPlot,
};

/// Of a squared difference over the sum of the two mean squared errors.
const INLIER_GATE: f64 = 9.0;
/// The same ratio, above which two positions are not those of one target in one frame.
const JUMP_GATE: f64 = 25.0;
/// Hypotheses come from this many tracks: those with the fewest candidates.
const MAX_SAMPLE_COUNT: usize = 48;
/// Bounds one search to about a millisecond.
const MAX_COMPARISON_COUNT: usize = 400_000;
const REFINEMENT_COUNT: usize = 3;

/// The state of a track, with isotropic errors.
#[derive(Clone, Copy, Debug)]
pub struct Point {
    pub estimate: Estimate,
    /// The mean squared error of the position, slant range included.
    variance_m2: f64,
    speed_mps: f64,
}

impl Point {
    pub fn new(measurement: &Measurement) -> Self {
        let estimate = measurement.estimate;
        let variance_m2 = estimate.position_covariance.trace()
            + 2.0 * estimate.shared_sigma_m.powi(2)
            + SlantPlot::find(measurement).map_or(0.0, SlantPlot::compute_displacement_variance);
        Self { estimate, variance_m2, speed_mps: split_vector(estimate.velocity_mps).0 }
    }

    pub fn is_far_from(&self, other: &Self) -> bool {
        let offset_m = subtract(self.estimate.position_m, other.estimate.position_m);
        dot(offset_m, offset_m) > JUMP_GATE * (self.variance_m2 + other.variance_m2)
    }

    /// Returns whether domain, speed and altitude allow `other` to be the same target.
    pub fn has_same_invariants(&self, other: &Self) -> bool {
        let (own, theirs) = (&self.estimate, &other.estimate);
        let altitude_gate = INLIER_GATE * (own.altitude_variance + theirs.altitude_variance);
        own.domain == theirs.domain
            && (self.speed_mps - other.speed_mps).powi(2) < self.compute_velocity_gate(other)
            && own
                .altitude_m
                .zip(theirs.altitude_m)
                .is_none_or(|(a, b)| (a - b).powi(2) < altitude_gate)
    }

    fn compute_velocity_gate(&self, other: &Self) -> f64 {
        2.0 * INLIER_GATE * (self.estimate.velocity_variance + other.estimate.velocity_variance)
    }
}

/// A track of the radar, and the tracks that may be the same target.
pub struct Correspondence {
    pub point: Point,
    pub candidates: Vec<Point>,
}

/// A counterclockwise rotation about the origin of the plane, followed by a translation.
#[derive(Clone, Copy, Debug)]
pub struct RigidTransform {
    rotation: AxisMap,
    translation_m: [f64; 2],
}

impl RigidTransform {
    pub fn apply(&self, position_m: [f64; 2]) -> [f64; 2] {
        add_scaled(self.rotation.apply(position_m), 1.0, self.translation_m)
    }

    pub fn get_rotation_deg(&self) -> f64 {
        libm::atan2(self.rotation.0[1][0], self.rotation.0[0][0]).to_degrees()
    }

    /// Returns the least-squares transform from the first point of each pair to the second.
    fn fit_pairs(pairs: &[[&Point; 2]]) -> Self {
        let get_weight = |[from, to]: &[&Point; 2]| 1.0 / (from.variance_m2 + to.variance_m2);
        let total_weight: f64 = pairs.iter().map(get_weight).sum();
        let centroids_m = [0, 1].map(|side| {
            pairs.iter().fold([0.0; 2], |sum, pair| {
                add_scaled(sum, get_weight(pair) / total_weight, pair[side].estimate.position_m)
            })
        });
        let (mut cos, mut sin) = (f64::MIN_POSITIVE.sqrt(), 0.0);
        for pair in pairs {
            let [from, to] = [0, 1].map(|i| subtract(pair[i].estimate.position_m, centroids_m[i]));
            cos += get_weight(pair) * dot(from, to);
            sin += get_weight(pair) * (from[0] * to[1] - from[1] * to[0]);
        }
        let [cos, sin] = split_vector([cos, sin]).1;
        let rotation = AxisMap([[cos, -sin], [sin, cos]]);
        Self { rotation, translation_m: subtract(centroids_m[1], rotation.apply(centroids_m[0])) }
    }

    /// Returns the nearest of `candidates` that fits the transformed `point`.
    fn find_match<'a>(&self, point: &Point, candidates: &'a [Point]) -> Option<&'a Point> {
        let position_m = self.apply(point.estimate.position_m);
        let velocity_mps = self.rotation.apply(point.estimate.velocity_mps);
        let measure = |other: &'a Point| {
            let offset_m = subtract(position_m, other.estimate.position_m);
            let offset_mps = subtract(velocity_mps, other.estimate.velocity_mps);
            let distance = dot(offset_m, offset_m) / (point.variance_m2 + other.variance_m2);
            (distance < INLIER_GATE
                && dot(offset_mps, offset_mps) < point.compute_velocity_gate(other))
            .then_some((distance, other))
        };
        Some(candidates.iter().filter_map(measure).min_by(|a, b| a.0.total_cmp(&b.0))?.1)
    }

    fn list_inliers<'a>(&self, correspondences: &'a [Correspondence]) -> Vec<[&'a Point; 2]> {
        let to_pair =
            |c: &'a Correspondence| Some([&c.point, self.find_match(&c.point, &c.candidates)?]);
        correspondences.iter().filter_map(to_pair).collect()
    }
}

/// Returns the transform that explains the most of `correspondences`, and how many that is.
pub fn find_transform(mut correspondences: Vec<Correspondence>) -> Option<(RigidTransform, usize)> {
    correspondences.retain(|correspondence| !correspondence.candidates.is_empty());
    correspondences.sort_by_key(|correspondence| correspondence.candidates.len());
    let mut transform =
        search_hypotheses(&correspondences[..correspondences.len().min(MAX_SAMPLE_COUNT)])?;
    let mut inlier_count = 0;
    for _ in 0..REFINEMENT_COUNT {
        let inliers = Some(transform.list_inliers(&correspondences)).filter(|i| i.len() >= 2)?;
        (transform, inlier_count) = (RigidTransform::fit_pairs(&inliers), inliers.len());
    }
    Some((transform, inlier_count))
}

fn search_hypotheses(samples: &[Correspondence]) -> Option<RigidTransform> {
    let candidate_count: usize = samples.iter().map(|sample| sample.candidates.len()).sum();
    let (mut best, mut best_count, mut comparison_count) = (None, 0, 0);
    let index_pairs = (1..samples.len()).flat_map(|last| (0..last).map(move |first| (first, last)));
    for (first, second) in index_pairs.map(|(i, j)| (&samples[i], &samples[j])) {
        let measure_m = |a: &Point, b: &Point| {
            split_vector(subtract(a.estimate.position_m, b.estimate.position_m)).0
        };
        let distance_m = measure_m(&first.point, &second.point);
        for (a, b) in
            first.candidates.iter().flat_map(|a| second.candidates.iter().map(move |b| (a, b)))
        {
            comparison_count += 1;
            if comparison_count > MAX_COMPARISON_COUNT || 4 * best_count > 3 * samples.len() {
                return best;
            }
            let variance_m2: f64 =
                [&first.point, &second.point, a, b].map(|p| p.variance_m2).iter().sum();
            if (distance_m - measure_m(a, b)).powi(2) > INLIER_GATE * variance_m2 / 2.0 {
                continue;
            }
            let pairs = [[&first.point, a], [&second.point, b]];
            let transform = RigidTransform::fit_pairs(&pairs);
            if pairs.iter().all(|[from, to]| transform.find_match(from, &[**to]).is_some()) {
                comparison_count += candidate_count;
                let inlier_count = transform.list_inliers(samples).len();
                if inlier_count > best_count {
                    (best, best_count) = (Some(transform), inlier_count);
                }
            }
        }
    }
    best
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::estimate::tests::create_estimate;

    /// Returns targets on a spiral. Their speeds repeat, so each has several candidates.
    fn create_points(indexes: std::ops::Range<u32>, transform: &RigidTransform) -> Vec<Point> {
        let create_point = |index: u32| {
            let (sin, cos) = libm::sincos(f64::from(index * index));
            let position_m = [cos, sin].map(|value| value * 200.0 * f64::from(index));
            let velocity_mps = [sin, 1.0].map(|value| value * f64::from(index % 4) * 5.0);
            let estimate = create_estimate(
                transform.apply(position_m),
                transform.rotation.apply(velocity_mps),
            );
            Point::new(&estimate.into())
        };
        indexes.map(create_point).collect()
    }

    fn register(points: Vec<Point>, references: &[Point]) -> Option<(RigidTransform, usize)> {
        let to_correspondence = |point: Point| {
            let candidates = references.iter().filter(|other| point.has_same_invariants(other));
            Correspondence { point, candidates: candidates.copied().collect() }
        };
        find_transform(points.into_iter().map(to_correspondence).collect())
    }

    #[test]
    fn a_partial_overlap_gives_the_transform_and_no_overlap_gives_no_consensus() {
        let identity =
            RigidTransform { rotation: AxisMap([[1.0, 0.0], [0.0, 1.0]]), translation_m: [0.0; 2] };
        let expected = RigidTransform {
            rotation: AxisMap([[0.0, -1.0], [1.0, 0.0]]),
            translation_m: [3000.0, -500.0],
        };
        let references = create_points(30..100, &expected);
        let (transform, inlier_count) =
            register(create_points(1..40, &identity), &references).unwrap();
        assert_eq!(inlier_count, 10);
        assert!((transform.get_rotation_deg() - 90.0).abs() < 0.01);
        assert!(split_vector(subtract(transform.translation_m, expected.translation_m)).0 < 1.0);
        let unrelated = register(create_points(1..30, &identity), &references);
        assert!(unrelated.is_none_or(|(_, inlier_count)| inlier_count < 4), "{unrelated:?}");
    }
}
