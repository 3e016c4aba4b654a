//! Finds the rigid transform that maps one radar's tracks onto tracks of the same targets.
//!
//! Speed, altitude and the distance between two targets do not depend on the transform. So two
//! matches that keep them give a hypothesis, which grows outwards by one track at a time. Its evidence
//! is a log-likelihood ratio against chance matches at the local density, in nats.

use std::f64::consts::{PI, TAU};

use trackmesh_types::Estimate;

use super::{
    parameters::PRIOR_HEADING_SIGMA_DEG,
    references::References,
    rigid::{INLIER_GATE, PairFit, Point, REFINEMENT_COUNT, RigidTransform, measure_squared_m2},
};

/// The search covers references up to this far beyond the range of the radar.
pub const MAX_OFFSET_M: f64 = 30e3;
/// Chance gives this much evidence in under one search of 8,000.
pub const MIN_EVIDENCE: f64 = 9.0;
/// The mean squared errors of position and heading that remain beside a gross error of the other.
pub const RESIDUAL_VARIANCE_M2: f64 = 50.0 * 50.0;
pub const RESIDUAL_VARIANCE_RAD2: f64 = 1.5e-4;
/// A transform counts as a wrong heading alone if that is this many times likelier than all else.
const MIN_ROTATION_ODDS: f64 = 50.0;
/// Most heading errors are deviations of a compass, up to this angle.
const MAX_DEVIATION_DEG: f64 = 20.0;
/// Tracks that a second transform matches with this share of the evidence form a regular pattern.
const MIN_RIVAL_SHARE: f64 = 0.4;
/// A result is compared with the shifts from this many of its references to this many neighbours each.
const SHIFT_ORIGIN_COUNT: usize = 4;
const SHIFTS_PER_ORIGIN: usize = 6;
/// That a point is nearer to the reference of its target than to another one of a loose pattern.
const NEARER_MATCH_PROBABILITY: f64 = 0.85;
/// The only rotations that can map a lattice onto itself.
const GRID_SYMMETRIES_DEG: [f64; 4] = [60.0, 90.0, 120.0, 180.0];
/// A result is a lattice if this many evenly spaced matches all belong to one.
const LATTICE_SAMPLE_COUNT: usize = 8;
/// Any two matches fit some transform.
pub const MIN_MATCH_COUNT: usize = 3;
const MAX_HYPOTHESIS_COUNT: usize = 16;
/// A seed track forms hypotheses with this many of its nearest neighbours.
const PARTNER_COUNT: usize = 4;
/// A search that has a result ends after the first number of seed tracks, and any after the second.
const MIN_SEED_COUNT: usize = 8;
const MAX_SEED_COUNT: usize = 32;
/// A prime above the number of tracks, so that successive seed tracks differ and lie apart.
const SEED_STRIDE: usize = 7919;
/// Bounds the time of each of the three stages of a search.
const MAX_LOOKUP_COUNT: usize = 60_000;

/// The tracks of one radar, and those that may be of the same targets.
pub struct Registration<'a> {
    pub points: &'a [Point],
    pub references: &'a References,
    pub radar_position_m: [f64; 2],
    /// Returns the probability that the target of a correctly placed point has a reference.
    pub get_match_probability: &'a dyn Fn(&Estimate) -> f64,
}

#[derive(Clone, Copy, Debug)]
pub struct Match {
    pub point_index: usize,
    pub reference_index: usize,
    evidence: f64,
    distance_m: f64,
}

#[derive(Clone, Debug)]
pub struct Hypothesis {
    pub transform: RigidTransform,
    /// Sorted by `point_index`.
    pub matches: Vec<Match>,
    /// Of its matches and its misses.
    pub evidence: f64,
}

impl Hypothesis {
    pub fn find_reference(&self, point_index: usize) -> Option<usize> {
        Some(self.find_match(point_index)?.reference_index)
    }

    fn find_match(&self, point_index: usize) -> Option<&Match> {
        let index = self.matches.binary_search_by_key(&point_index, |m| m.point_index).ok()?;
        Some(&self.matches[index])
    }

    /// Leaves out the misses, and the share of the matches that any transform can be fitted to.
    fn sum_match_evidence(&self) -> f64 {
        let fitted_share = ((MIN_MATCH_COUNT - 1) as f64 / self.matches.len() as f64).min(1.0);
        (1.0 - fitted_share) * self.matches.iter().map(|m| m.evidence.max(0.0)).sum::<f64>()
    }

    /// Returns the log-likelihood ratio of a sign test on the distances of the points that `rival` also
    /// matches. If both only superpose two patterns, each is as likely to be the nearer.
    fn compute_residual_evidence(&self, rival: &Self) -> f64 {
        let compare_distances = |m: &Match| {
            let probability = match m.distance_m < rival.find_match(m.point_index)?.distance_m {
                true => NEARER_MATCH_PROBABILITY,
                false => 1.0 - NEARER_MATCH_PROBABILITY,
            };
            Some(libm::log(2.0 * probability))
        };
        self.matches.iter().filter_map(compare_distances).sum()
    }

    fn is_variant_of(&self, other: &Self) -> bool {
        let is_common = |m: &&Match| other.find_reference(m.point_index) == Some(m.reference_index);
        2 * self.matches.iter().filter(is_common).count()
            > self.matches.len().min(other.matches.len())
    }
}

/// Returns the probability of a transform within the errors of `transform`, if the radar at
/// `radar_position_m` has a wrong heading, a wrong position, or both.
fn compute_priors(transform: &RigidTransform, radar_position_m: [f64; 2]) -> [f64; 3] {
    let RigidTransform { variance_m2, variance_rad2, .. } = *transform;
    let shift_variance_m2 = transform.compute_variance_m2(radar_position_m) + RESIDUAL_VARIANCE_M2;
    let shift_misfit = transform.measure_shift_m(radar_position_m).powi(2) / shift_variance_m2;
    let no_shift = libm::exp(-shift_misfit) * variance_m2 / shift_variance_m2;
    let turn_variance_rad2 = variance_rad2 + RESIDUAL_VARIANCE_RAD2;
    let turn_misfit = transform.get_rotation_deg().to_radians().powi(2) / turn_variance_rad2;
    let no_turn = libm::exp(-turn_misfit / 2.0) * (variance_rad2 / turn_variance_rad2).sqrt();
    let any_shift = variance_m2 / MAX_OFFSET_M.powi(2);
    let any_turn = (2.0 * PI * variance_rad2).sqrt() / TAU;
    [any_turn * no_shift, no_turn * any_shift, any_turn * any_shift]
}

/// Returns whether a wrong heading of a radar at `position_m` is the explanation of `transform`.
pub fn is_rotation_about(transform: &RigidTransform, position_m: [f64; 2]) -> bool {
    let [rotation, shift, both] = compute_priors(transform, position_m);
    rotation > MIN_ROTATION_ODDS * (shift + both)
}

impl Registration<'_> {
    /// Returns the transform that neither chance nor a regular pattern explains. Searches with
    /// different values of `attempt` start from different tracks.
    pub fn find_transform(&self, attempt: usize) -> Option<Hypothesis> {
        let mut search = Search { registration: self, hypotheses: Vec::new(), lookup_count: 0 };
        let count = self.points.len();
        let seeds = (0..count).map(|step| (attempt % count + step * SEED_STRIDE) % count);
        seeds.clone().for_each(|seed| search.try_rotations(seed));
        for try_seed in [Search::try_translations, Search::try_pairs] {
            search.lookup_count = 0;
            for (step, seed) in seeds.clone().take(MAX_SEED_COUNT).enumerate() {
                if step >= MIN_SEED_COUNT && search.find_result().is_some() {
                    break;
                }
                try_seed(&mut search, seed);
            }
        }
        search.try_pattern_shifts(&search.find_result()?.clone());
        search.find_result().cloned()
    }

    /// Returns the matches and the evidence of `transform`.
    pub fn test_transform(&self, transform: RigidTransform) -> Hypothesis {
        let mut hypothesis = Hypothesis { transform, matches: Vec::new(), evidence: 0.0 };
        for (point_index, point) in self.points.iter().enumerate() {
            let point = transform.transform_point(point);
            let is_unused =
                |&index: &usize| hypothesis.matches.iter().all(|m| m.reference_index != index);
            let index = self.references.find_match(&point).filter(is_unused);
            let ratio = index.map_or(0.0, |i| self.references.compute_likelihood_ratio(&point, i));
            let probability = (self.get_match_probability)(&point.estimate);
            let evidence = libm::log(1.0 - probability + probability * ratio);
            hypothesis.evidence += evidence;
            let to_match = |reference_index| {
                let distance_m = point.measure_distance_m(&self.references.points[reference_index]);
                Match { point_index, reference_index, evidence, distance_m }
            };
            hypothesis.matches.extend(index.map(to_match));
        }
        hypothesis
    }

    /// Returns the evidence of a fitted `hypothesis`, less what the choice of its transform costs.
    fn compute_score(&self, hypothesis: &Hypothesis) -> f64 {
        let priors = compute_priors(&hypothesis.transform, self.radar_position_m);
        hypothesis.evidence + libm::log(priors.iter().sum::<f64>() / priors.len() as f64)
    }

    /// Returns the score of `transform` as a compass deviation. The variances of a radar without shared
    /// tracks include the prior of its heading, which is common to them and which `transform` removes.
    fn compute_deviation_score(&self, transform: RigidTransform) -> f64 {
        if transform.get_rotation_deg().abs() > MAX_DEVIATION_DEG {
            return f64::NEG_INFINITY;
        }
        let mut points = self.points.to_vec();
        for point in &mut points {
            let heading_variance_m2 = PRIOR_HEADING_SIGMA_DEG.to_radians().powi(2)
                * measure_squared_m2(point.estimate.position_m, self.radar_position_m);
            point.variance_m2 = (point.variance_m2 - heading_variance_m2).max(0.0);
        }
        self.compute_score(&Registration { points: &points, ..*self }.test_transform(transform))
            + libm::log(180.0 / MAX_DEVIATION_DEG)
    }

    /// Returns the indexes of all points, in the order of their distance from the one at `seed`.
    fn sort_by_distance(&self, seed: usize) -> Vec<usize> {
        let mut indexes: Vec<_> = (0..self.points.len()).collect();
        let measure_m = |index: usize| self.points[index].measure_distance_m(&self.points[seed]);
        indexes.sort_by_cached_key(|&index| measure_m(index).to_bits());
        indexes
    }
}

struct Search<'a> {
    registration: &'a Registration<'a>,
    /// Each with its score, the best first. None is a variant of another.
    hypotheses: Vec<(f64, Hypothesis)>,
    lookup_count: usize,
}

impl Search<'_> {
    /// Tries each rotation about the radar that matches the point at `seed`.
    fn try_rotations(&mut self, seed: usize) {
        let &Registration { points, references, radar_position_m, .. } = self.registration;
        let (point, order) = (&points[seed], self.registration.sort_by_distance(seed));
        let measure_range_m =
            |point: &Point| measure_squared_m2(point.estimate.position_m, radar_position_m).sqrt();
        let (range_m, gate_m) = (measure_range_m(point), references.compute_gate_radius_m(point));
        let mut fit = PairFit::default();
        fit.add_positions([radar_position_m; 2], RESIDUAL_VARIANCE_M2);
        for (index, reference) in references.points.iter().enumerate() {
            if (measure_range_m(reference) - range_m).abs() < gate_m {
                self.grow_hypothesis(fit, &[(seed, index)], &order);
            }
        }
    }

    /// Tries each translation that matches the point at `seed`.
    fn try_translations(&mut self, seed: usize) {
        let &Registration { points, references, .. } = self.registration;
        let fit = PairFit::create_translation(RESIDUAL_VARIANCE_RAD2);
        let order = self.registration.sort_by_distance(seed);
        for (index, reference) in references.points.iter().enumerate() {
            if points[seed].has_same_motion(reference) {
                self.grow_hypothesis(fit, &[(seed, index)], &order);
            }
        }
    }

    /// Tries each transform that matches the point at `seed` and one of its neighbours.
    fn try_pairs(&mut self, seed: usize) {
        let &Registration { points, references, .. } = self.registration;
        let (point, order) = (&points[seed], self.registration.sort_by_distance(seed));
        // A nearer point does not determine the rotation.
        let partners = order.iter().copied().filter(|&index| points[index].is_far_from(point));
        for partner in partners.take(PARTNER_COUNT) {
            let distance_m = point.measure_distance_m(&points[partner]);
            let gate_m = references.compute_gate_radius_m(&points[partner]);
            for (first, reference) in references.points.iter().enumerate() {
                if self.lookup_count > MAX_LOOKUP_COUNT || !point.has_same_invariants(reference) {
                    continue;
                }
                self.lookup_count += 1;
                references.visit_disc(reference, distance_m + gate_m, |second| {
                    let length_m = reference.measure_distance_m(&references.points[second]);
                    if length_m > distance_m - gate_m && second != first {
                        let pairs = [(seed, first), (partner, second)];
                        self.grow_hypothesis(PairFit::default(), &pairs, &order);
                    }
                });
            }
        }
    }

    /// Tries `result` with each shift from one of its references to a neighbour. A bounded search can
    /// miss every rival, but a regular pattern has rivals among these.
    fn try_pattern_shifts(&mut self, result: &Hypothesis) {
        let &Registration { points, references, .. } = self.registration;
        let stride = result.matches.len().div_ceil(SHIFT_ORIGIN_COUNT).max(1);
        for origin in result.matches.iter().step_by(stride) {
            let reference = &references.points[origin.reference_index];
            let mut neighbours: Vec<_> = (references.points.iter().enumerate())
                .filter(|&(i, p)| i != origin.reference_index && reference.has_same_motion(p))
                .map(|(_, neighbour)| neighbour)
                .collect();
            neighbours.sort_by_cached_key(|point| point.measure_distance_m(reference).to_bits());
            let start_m = result.transform.invert().apply(reference.estimate.position_m);
            for neighbour in neighbours.into_iter().take(SHIFTS_PER_ORIGIN) {
                let centres_m = [start_m, neighbour.estimate.position_m];
                let shifted = RigidTransform::new(centres_m, result.transform.get_rotation_deg());
                // The two references have their own offsets from the pattern, which the fit removes.
                let refined = (0..REFINEMENT_COUNT).try_fold(shifted, |transform, _| {
                    let (mut fit, mut match_count) = (PairFit::default(), 0);
                    for point in points {
                        if let Some(i) = references.find_match(&transform.transform_point(point)) {
                            fit.add_pair(point, &references.points[i]);
                            match_count += 1;
                        }
                    }
                    (match_count >= MIN_MATCH_COUNT).then(|| fit.to_transform())
                });
                refined.into_iter().for_each(|transform| self.add_hypothesis(transform));
            }
        }
    }

    /// Adds `first_pairs` of a point and a reference to `fit`, and then the matches of the points in
    /// `order`. Gives up once most of the points that should have a reference lack one.
    fn grow_hypothesis(
        &mut self,
        mut fit: PairFit,
        first_pairs: &[(usize, usize)],
        order: &[usize],
    ) -> Option<()> {
        let &Registration { points, references, get_match_probability, .. } = self.registration;
        let first_points = first_pairs.iter().map(|&(i, j)| (&points[i], &references.points[j]));
        let is_known = |(_, known): &(f64, Hypothesis)| {
            first_pairs.iter().all(|&(point, other)| known.find_reference(point) == Some(other))
        };
        if self.lookup_count > MAX_LOOKUP_COUNT
            || !first_points.clone().all(|(point, other)| point.has_same_invariants(other))
        {
            return None;
        }
        self.lookup_count += 1;
        first_points.clone().for_each(|(point, other)| fit.add_pair(point, other));
        for (point, other) in first_points {
            fit.to_transform().transform_point(point).compute_misfit(other)?;
        }
        (!self.hypotheses.iter().any(is_known)).then_some(())?;
        let (mut pairs, mut miss_count) = (first_pairs.to_vec(), 0);
        for &index in order.iter().filter(|&&i| first_pairs.iter().all(|pair| pair.0 != i)) {
            self.lookup_count += 1;
            let point = fit.to_transform().transform_point(&points[index]);
            match references.find_match(&point).filter(|&j| pairs.iter().all(|pair| pair.1 != j)) {
                Some(other) => {
                    fit.add_pair(&points[index], &references.points[other]);
                    pairs.push((index, other));
                }
                None => miss_count += usize::from(get_match_probability(&point.estimate) > 0.5),
            }
            (miss_count <= pairs.len() + 1).then_some(())?;
        }
        (pairs.len() >= MIN_MATCH_COUNT).then(|| self.add_hypothesis(fit.to_transform()))
    }

    fn add_hypothesis(&mut self, transform: RigidTransform) {
        let hypothesis = self.registration.test_transform(transform);
        self.lookup_count += self.registration.points.len() + 3 * hypothesis.matches.len();
        let score = self.registration.compute_score(&hypothesis);
        if !self.hypotheses.iter().any(|old| old.0 >= score && old.1.is_variant_of(&hypothesis)) {
            self.hypotheses.retain(|(_, old)| !old.is_variant_of(&hypothesis));
            let index = self.hypotheses.partition_point(|old| old.0 >= score);
            self.hypotheses.insert(index, (score, hypothesis));
            self.hypotheses.truncate(MAX_HYPOTHESIS_COUNT);
        }
    }

    fn find_result(&self) -> Option<&Hypothesis> {
        let ((score, best), others) = self.hypotheses.split_first()?;
        // A second row of buoys or a second formation would match as well, so a pattern is no evidence.
        let is_rival = |other: &&Hypothesis| {
            other.sum_match_evidence() > MIN_RIVAL_SHARE * best.sum_match_evidence()
                && score - best.evidence + best.compute_residual_evidence(other) < MIN_EVIDENCE
        };
        let rivals: Vec<_> = others.iter().map(|(_, other)| other).filter(is_rival).collect();
        // A small part of a lattice can fit another part in only one way, and so have no rival.
        let mut samples =
            best.matches.iter().step_by(best.matches.len() / LATTICE_SAMPLE_COUNT + 1);
        let is_lattice =
            samples.all(|m| self.registration.references.is_lattice_point(m.reference_index));
        let is_in_pattern =
            |m: &&Match| is_lattice || rivals.iter().any(|h| h.find_match(m.point_index).is_some());
        let pattern_evidence: f64 =
            best.matches.iter().filter(is_in_pattern).map(|m| m.evidence.max(0.0)).sum();
        let rival_score = others.first().map_or(0.0, |other| other.0.max(0.0));
        let is_clear_deviation = || {
            rival_score <= 0.0
                && self.registration.compute_deviation_score(best.transform) >= MIN_EVIDENCE
        };
        let is_symmetry = |angle_deg: &f64| {
            (best.transform.get_rotation_deg().abs() - angle_deg).to_radians().powi(2)
                < INLIER_GATE * (best.transform.variance_rad2 + RESIDUAL_VARIANCE_RAD2)
        };
        // A symmetry maps a grid onto a parallel one about many centres. No other pattern explains that
        // the centre of the rotation is the radar.
        let is_clear_rotation =
            is_rotation_about(&best.transform, self.registration.radar_position_m)
                && ((rivals.is_empty() && !is_lattice)
                    || !GRID_SYMMETRIES_DEG.iter().any(is_symmetry))
                && (score - rival_score >= MIN_EVIDENCE || is_clear_deviation());
        (score - pattern_evidence >= MIN_EVIDENCE || is_clear_rotation).then_some(best)
    }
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
            transform
                .transform_point(&Point::new(&create_estimate(position_m, velocity_mps).into()))
        };
        indexes.map(create_point).collect()
    }

    #[test]
    fn a_partial_overlap_gives_the_transform_and_no_overlap_gives_no_consensus() {
        let (identity, centre_m) = (RigidTransform::new([[0.0; 2]; 2], 0.0), [3000.0, -500.0]);
        let expected = RigidTransform::new([[0.0; 2], centre_m], 90.0);
        let references = &References::new(create_points(30..100, &expected));
        let get_match_probability = &|estimate: &Estimate| {
            if measure_squared_m2(estimate.position_m, centre_m).sqrt() > 5900.0 {
                0.7
            } else {
                0.0
            }
        };
        let register = |indexes| {
            let points = &create_points(indexes, &identity);
            Registration { points, references, radar_position_m: [0.0; 2], get_match_probability }
                .find_transform(0)
        };
        let Hypothesis { transform, matches, .. } = register(1..40).unwrap();
        assert_eq!(matches.len(), 10);
        assert!((transform.get_rotation_deg() - 90.0).abs() < 0.01);
        assert!(measure_squared_m2(transform.apply([0.0; 2]), centre_m) < 1.0);
        let unrelated = register(1..30);
        assert!(unrelated.is_none(), "{unrelated:?}");
    }
}
