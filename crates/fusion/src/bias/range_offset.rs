//! Finds a constant difference between the ranges of two sensors of one platform.

use super::{
    registration::{Hypothesis, MIN_EVIDENCE, MIN_MATCH_COUNT, Registration},
    rigid::{Point, RigidTransform},
};
use crate::estimate::{add_scaled, split_vector, subtract};

/// A delay of 13 µs in the trigger of a radar.
const MAX_RANGE_OFFSET_M: f64 = 2000.0;
/// The logarithm of the number of offsets that a search can tell apart.
const OFFSET_CHOICE_COST: f64 = 3.5;
/// Each of this many tracks proposes the offsets to its nearest references.
const SEED_COUNT: usize = 8;
const OFFSETS_PER_SEED: usize = 4;

impl Registration<'_> {
    /// Returns the offset in metres that, added to the range of each point, matches most of them.
    pub fn find_range_offset(&self) -> Option<(f64, Hypothesis)> {
        let seeds = self.points.iter().step_by(self.points.len() / SEED_COUNT + 1);
        let offsets_m = seeds.flat_map(|seed| self.list_offsets_m(seed));
        let (offset_m, best) = (offsets_m.map(|offset_m| (offset_m, self.test_offset(offset_m))))
            .max_by(|a, b| a.1.evidence.total_cmp(&b.1.evidence))?;
        (best.evidence - OFFSET_CHOICE_COST >= MIN_EVIDENCE && best.matches.len() > MIN_MATCH_COUNT)
            .then_some((offset_m, best))
    }

    fn list_offsets_m(&self, point: &Point) -> Vec<f64> {
        let measure_range_m =
            |p: &Point| split_vector(subtract(p.estimate.position_m, self.radar_position_m)).0;
        let mut offsets_m = Vec::new();
        self.references.visit_disc(point, MAX_RANGE_OFFSET_M, |index| {
            let reference = &self.references.points[index];
            let offset_m = measure_range_m(reference) - measure_range_m(point);
            offsets_m.extend(
                self.add_range(point, offset_m).compute_misfit(reference).map(|_| offset_m),
            );
        });
        offsets_m.sort_unstable_by(|a, b| a.abs().total_cmp(&b.abs()));
        offsets_m.truncate(OFFSETS_PER_SEED);
        offsets_m
    }

    fn add_range(&self, point: &Point, offset_m: f64) -> Point {
        let (mut moved, position_m) = (*point, point.estimate.position_m);
        let line_of_sight = split_vector(subtract(position_m, self.radar_position_m)).1;
        moved.estimate.position_m = add_scaled(position_m, offset_m, line_of_sight);
        moved
    }

    fn test_offset(&self, offset_m: f64) -> Hypothesis {
        let points: Vec<_> = self.points.iter().map(|p| self.add_range(p, offset_m)).collect();
        let identity = RigidTransform::new([self.radar_position_m; 2], 0.0);
        Registration { points: &points, ..*self }.test_transform(identity)
    }
}
