//! The tracks against which a radar is registered, and the evidence of a match with one of them.

use std::f64::consts::PI;

use super::rigid::{INLIER_GATE, Point, measure_squared_m2};
use crate::estimate::{add_scaled, dot, subtract};

const STRIP_WIDTH_M: f64 = 1000.0;
/// The local density is that of the smallest disc with this many references, up to the radius.
const DENSITY_SAMPLE_COUNT: usize = 4;
const MAX_DENSITY_RADIUS_M: f64 = 12e3;
/// A lattice point is within this share of the spacing from where its nearest neighbours imply one.
const LATTICE_TOLERANCE: f64 = 0.07;
const LATTICE_NEIGHBOUR_COUNT: usize = 3;

pub struct References {
    pub points: Vec<Point>,
    /// The strip, the position and the index of each point, sorted by strip and second coordinate.
    entries: Vec<(i64, [f64; 2], usize)>,
    /// By domain, the 90th percentile of the variances.
    variances_m2: [f64; 2],
}

fn find_strip(x_m: f64) -> i64 {
    (x_m / STRIP_WIDTH_M) as i64
}

impl References {
    pub fn new(points: Vec<Point>) -> Self {
        let positions_m = points.iter().map(|point| point.estimate.position_m);
        let mut entries: Vec<_> =
            positions_m.zip(0..).map(|(p, index)| (find_strip(p[0]), p, index)).collect();
        entries.sort_by(|a, b| a.0.cmp(&b.0).then(a.1[1].total_cmp(&b.1[1])));
        let variances_m2 = [0, 1].map(|domain| {
            let members = points.iter().filter(|point| point.get_domain_index() == domain);
            let mut values: Vec<_> = members.map(|point| point.variance_m2).collect();
            values.sort_unstable_by(f64::total_cmp);
            values.get(values.len() * 9 / 10).copied().unwrap_or(0.0)
        });
        Self { points, entries, variances_m2 }
    }

    /// Returns the distance up to which a reference can match `point`.
    pub fn compute_gate_radius_m(&self, point: &Point) -> f64 {
        let variance_m2 = point.variance_m2 + self.variances_m2[point.get_domain_index()];
        (INLIER_GATE * variance_m2).sqrt()
    }

    /// Calls `visit` with the index of each reference within `radius_m` of `point`.
    pub fn visit_disc(&self, point: &Point, radius_m: f64, mut visit: impl FnMut(usize)) {
        let centre_m @ [x, y] = point.estimate.position_m;
        let [mut strip, last_strip] = [x - radius_m, x + radius_m].map(find_strip);
        let mut rest = &self.entries[..];
        while strip <= last_strip {
            rest = &rest[rest.partition_point(|e| (e.0, e.1[1]) < (strip, y - radius_m))..];
            let Some(first) = rest.first() else { return };
            (rest.iter().take_while(|entry| entry.0 == strip && entry.1[1] <= y + radius_m))
                .filter(|entry| measure_squared_m2(entry.1, centre_m) <= radius_m * radius_m)
                .for_each(|entry| visit(entry.2));
            strip = first.0.max(strip + 1);
        }
    }

    /// Returns the index of the reference that fits `point` best, if any is within its gates.
    pub fn find_match(&self, point: &Point) -> Option<usize> {
        let mut best = (f64::INFINITY, None);
        self.visit_disc(point, self.compute_gate_radius_m(point), |index| {
            let misfit = point.compute_misfit(&self.points[index]);
            best = misfit.filter(|&misfit| misfit < best.0).map_or(best, |m| (m, Some(index)));
        });
        best.1
    }

    /// Returns whether the reference at `index` is one of an equidistant row of three, or a corner of a
    /// parallelogram, with references that move like it.
    pub fn is_lattice_point(&self, index: usize) -> bool {
        let point = &self.points[index];
        let others = self.points.iter().enumerate();
        let mut offsets_m: Vec<_> = (others
            .filter(|&(i, p)| i != index && point.has_same_motion(p)))
        .map(|(_, other)| subtract(other.estimate.position_m, point.estimate.position_m))
        .collect();
        offsets_m.sort_by_cached_key(|&offset_m| dot(offset_m, offset_m).to_bits());
        let nearest_m = &offsets_m[..offsets_m.len().min(LATTICE_NEIGHBOUR_COUNT)];
        nearest_m.iter().enumerate().any(|(rank, &step_m)| {
            let tolerance_m2 = LATTICE_TOLERANCE.powi(2) * dot(step_m, step_m);
            // The points beyond the neighbour, in each direction, and the one opposite to it.
            let implied_m =
                nearest_m[rank..].iter().map(|&other_m| add_scaled(step_m, 1.0, other_m));
            (implied_m.chain([step_m.map(|value| -value)]))
                .any(|p| offsets_m.iter().any(|&q| measure_squared_m2(p, q) < tolerance_m2))
        })
    }

    /// Returns the likelihood that `point` is the target of the reference at `index`, over that of a
    /// chance match among the references that move like it.
    pub fn compute_likelihood_ratio(&self, point: &Point, index: usize) -> f64 {
        let reference = &self.points[index];
        let Some(misfit) = point.compute_misfit(reference) else { return 0.0 };
        let (mut radius_m, mut count) = (self.compute_gate_radius_m(point).max(1.0), 0);
        while count < DENSITY_SAMPLE_COUNT && radius_m < MAX_DENSITY_RADIUS_M {
            (radius_m, count) = ((2.0 * radius_m).min(MAX_DENSITY_RADIUS_M), 0);
            self.visit_disc(point, radius_m, |other| {
                count += usize::from(point.has_same_motion(&self.points[other]));
            });
        }
        let density = (count.max(2) - 1) as f64 / (PI * radius_m * radius_m);
        libm::exp(-misfit) / (PI * (point.variance_m2 + reference.variance_m2)) / density
    }
}
