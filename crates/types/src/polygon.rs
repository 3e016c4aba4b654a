//! A polygon whose edges are rhumb lines, which are straight on the console's Mercator chart.

use std::f64::consts::{PI, TAU};

mod raster;

use self::raster::Raster;
use crate::{FixedPoint, GeoPoint};

/// The chart ends there.
const MAX_LATITUDE_DEG: f64 = 89.0;
/// Far below the resolution of a vertex, and far above the rounding error of the projection.
const CONTACT_DISTANCE_M: f64 = 1e-3;
const MEAN_EARTH_RADIUS_M: f64 = 6_371_008.8;
/// With fewer edges times points, testing each edge is faster than building a `Raster`.
const MIN_RASTER_TEST_COUNT: usize = 100_000;

/// Mercator coordinates in radians, east and north.
pub type ChartPoint = [f64; 2];

type Segment = [ChartPoint; 2];

pub fn project_to_chart(point: GeoPoint) -> ChartPoint {
    let latitude = point.lat_deg.clamp(-MAX_LATITUDE_DEG, MAX_LATITUDE_DEG).to_radians();
    [point.lon_deg.to_radians(), libm::asinh(libm::tan(latitude))]
}

/// Returns the length on the chart of one metre at `point`.
pub fn compute_chart_scale(point: ChartPoint) -> f64 {
    libm::cosh(point[1]) / MEAN_EARTH_RADIUS_M
}

/// Each edge takes the short way in longitude, so the antimeridian is no border.
pub struct Polygon {
    /// With continuous longitudes, and the first one again at the end.
    ring: Vec<ChartPoint>,
    min: ChartPoint,
    max: ChartPoint,
    raster: Option<Raster>,
}

impl Polygon {
    pub fn new(vertices: &[FixedPoint]) -> Self {
        let mut ring: Vec<ChartPoint> = Vec::new();
        for &vertex in vertices.iter().chain(vertices.first()) {
            let point = project_to_chart(vertex.into());
            ring.push(ring.last().map_or(point, |previous| shift_near(point, previous[0])));
        }
        let find_extremes = |initial, select: fn(f64, f64) -> f64| {
            [0, 1].map(|axis| ring.iter().map(|point| point[axis]).fold(initial, select))
        };
        let min = find_extremes(f64::INFINITY, f64::min);
        Self { min, max: find_extremes(f64::NEG_INFINITY, f64::max), ring, raster: None }
    }

    /// Equals `new`, but answers `point_count` tests faster.
    pub fn new_for_points(vertices: &[FixedPoint], point_count: usize) -> Self {
        let polygon = Self::new(vertices);
        let is_worthwhile = vertices.len() * point_count >= MIN_RASTER_TEST_COUNT;
        let raster = is_worthwhile.then(|| {
            let contains_point = |point| polygon.contains_point(point);
            Raster::new([polygon.min, polygon.max], polygon.iterate_edges(), contains_point)
        });
        Self { raster, ..polygon }
    }

    /// Checks that the polygon has one inside. It takes time quadratic in the number of vertices.
    pub fn validate(&self) -> Result<(), String> {
        let edges: Vec<Segment> = self.iterate_edges().collect();
        if edges.len() < 3 {
            return Err(format!("a zone needs 3 vertices or more, and has {}", edges.len()));
        }
        if self.max[0] - self.min[0] > PI {
            return Err("the zone spans over 180° of longitude, or encloses a pole".into());
        }
        for (index, &edge) in edges.iter().enumerate() {
            // Adjacent edges share a vertex, and the last edge is adjacent to the first.
            let earlier_edges = &edges[usize::from(index + 1 == edges.len())..index.max(1) - 1];
            if earlier_edges.iter().any(|&earlier| has_common_point(earlier, edge)) {
                return Err(format!(
                    "the edge from vertex {} crosses or touches another edge",
                    index + 1
                ));
            }
        }
        let double_area: f64 = edges.iter().map(|&edge| compute_turn(edge, self.ring[0])).sum();
        if double_area.abs() < 2.0 * compute_chart_scale(self.ring[0]).powi(2) {
            return Err("the zone encloses no area".into());
        }
        Ok(())
    }

    pub fn contains_point(&self, point: ChartPoint) -> bool {
        self.is_touched(point, point)
    }

    /// Returns whether any part of the line from `start` to `end` is inside.
    pub fn is_touched(&self, start: ChartPoint, end: ChartPoint) -> bool {
        let end = self.shift_to_polygon(end);
        let start = shift_near(start, end[0]);
        let is_apart = |axis: usize| {
            start[axis].max(end[axis]) < self.min[axis]
                || start[axis].min(end[axis]) > self.max[axis]
        };
        if is_apart(0) || is_apart(1) {
            return false;
        }
        if let Some(is_inside) = self.raster.as_ref().and_then(|it| it.classify_line(start, end)) {
            return is_inside;
        }
        let (south, north) = (start[1].min(end[1]), start[1].max(end[1]));
        let mut is_inside = false;
        for edge @ [from, to] in self.iterate_edges() {
            if from[1].max(to[1]) < south || from[1].min(to[1]) > north {
                continue;
            }
            if is_crossing(edge, [start, end]) {
                return true;
            }
            // The even-odd rule, with a ray to the east.
            let is_spanning = (from[1] > end[1]) != (to[1] > end[1]);
            is_inside ^= is_spanning && (compute_turn(edge, end) > 0.0) == (to[1] > from[1]);
        }
        is_inside
    }

    /// Returns whether an edge is within `distance` of `point`, on the chart.
    pub fn is_near_border(&self, point: ChartPoint, distance: f64) -> bool {
        let point = self.shift_to_polygon(point);
        let is_near_box = |[from, to]: Segment| {
            (0..2).all(|axis| {
                from[axis].min(to[axis]) - distance <= point[axis]
                    && point[axis] <= from[axis].max(to[axis]) + distance
            })
        };
        is_near_box([self.min, self.max])
            && self
                .iterate_edges()
                .any(|edge| is_near_box(edge) && is_near_segment(edge, point, distance))
    }

    fn iterate_edges(&self) -> impl Iterator<Item = Segment> {
        self.ring.windows(2).map(|pair| [pair[0], pair[1]])
    }

    fn shift_to_polygon(&self, point: ChartPoint) -> ChartPoint {
        shift_near(point, (self.min[0] + self.max[0]) / 2.0)
    }
}

/// Moves `point` by a whole turn if that brings it within 180° of `longitude`.
fn shift_near([x, y]: ChartPoint, longitude: f64) -> ChartPoint {
    let is_far = (x - longitude).abs() > PI;
    [if is_far { x - TAU * ((x - longitude) / TAU).round() } else { x }, y]
}

/// Is positive if `point` lies to the left of the segment.
fn compute_turn([from, to]: Segment, point: ChartPoint) -> f64 {
    (to[0] - from[0]) * (point[1] - from[1]) - (to[1] - from[1]) * (point[0] - from[0])
}

/// A point on a segment counts as right of it, so a line through a vertex crosses one of its edges.
fn is_crossing(first: Segment, second: Segment) -> bool {
    let is_dividing = |line, [from, to]: Segment| {
        (compute_turn(line, from) > 0.0) != (compute_turn(line, to) > 0.0)
    };
    is_dividing(first, second) && is_dividing(second, first)
}

fn has_common_point(first: Segment, second: Segment) -> bool {
    let is_touching = |segment, ends: Segment| {
        ends.into_iter()
            .any(|end| is_near_segment(segment, end, CONTACT_DISTANCE_M * compute_chart_scale(end)))
    };
    is_crossing(first, second) || is_touching(first, second) || is_touching(second, first)
}

fn is_near_segment([from, to]: Segment, point: ChartPoint, distance: f64) -> bool {
    let [edge, offset] = [to, point].map(|end| [end[0] - from[0], end[1] - from[1]]);
    let compute_dot = |other: [f64; 2]| edge[0] * other[0] + edge[1] * other[1];
    let share = (compute_dot(offset) / compute_dot(edge)).clamp(0.0, 1.0);
    let [east, north] = [0, 1].map(|axis| offset[axis] - share * edge[axis]);
    east * east + north * north <= distance * distance
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_polygon(vertices: &[(f64, f64)]) -> Polygon {
        let convert = |&(lat_deg, lon_deg)| GeoPoint { lat_deg, lon_deg }.into();
        Polygon::new(&vertices.iter().map(convert).collect::<Vec<_>>())
    }

    fn contains_point(polygon: &Polygon, lat_deg: f64, lon_deg: f64) -> bool {
        polygon.contains_point(project_to_chart(GeoPoint { lat_deg, lon_deg }))
    }

    #[test]
    fn a_concave_polygon_across_the_antimeridian_contains_both_sides() {
        let mut vertices = [(60., 179.), (60., -179.), (62., -179.), (61., 180.), (62., 179.)];
        for _ in 0..2 {
            let polygon = build_polygon(&vertices);
            assert_eq!(polygon.validate(), Ok(()));
            for lon_deg in [179.5, 180.0, -180.0, -179.5] {
                assert!(contains_point(&polygon, 60.5, lon_deg));
                assert!(!contains_point(&polygon, 61.9, lon_deg));
            }
            for lon_deg in [178.9, 0.0, -178.9] {
                assert!(!contains_point(&polygon, 60.5, lon_deg));
            }
            vertices.reverse();
        }
    }

    #[test]
    fn a_raster_changes_no_answer() {
        for (vertex_count, spike_deg) in [(3, 0.0), (4, 0.0), (100, 0.02), (100, 0.9)] {
            let vertices = Vec::from_iter((0..vertex_count).map(|index| {
                let angle = TAU * (f64::from(index) + 0.5) / f64::from(vertex_count);
                let radius_deg = 1.0 - spike_deg * f64::from(index % 2);
                let lon_deg = (radius_deg * libm::cos(angle) + 360.0) % 360.0 - 180.0;
                FixedPoint::from(GeoPoint {
                    lat_deg: 60.0 + radius_deg * libm::sin(angle),
                    lon_deg,
                })
            }));
            let [plain, fast] = [0, 100_000].map(|count| Polygon::new_for_points(&vertices, count));
            assert!(plain.raster.is_none() && fast.raster.is_some());
            let lattice = (0..40_000).map(|index| {
                let [north, east] =
                    [index / 200, index % 200].map(|it| f64::from(it) * 0.011 - 1.1);
                project_to_chart(GeoPoint { lat_deg: 60.0 + north, lon_deg: 180.0 + east })
            });
            for start in lattice.chain(plain.ring.iter().copied()) {
                for length in [0.0, 1e-4, 1e-2] {
                    let end = [start[0] + length, start[1] - length];
                    assert_eq!(fast.is_touched(start, end), plain.is_touched(start, end));
                }
            }
        }
    }

    #[test]
    fn a_polygon_without_one_inside_is_invalid() {
        for (vertices, expected) in [
            (&[][..], "needs 3 vertices"),
            (&[(0., 0.), (1., 1.)], "needs 3 vertices"),
            (&[(0., 0.), (0., 1.), (0., 2.)], "no area"),
            (&[(0., 0.), (1., 1.), (0., 1.), (1., 0.)], "from vertex 3 crosses"),
            (&[(0., 0.), (1., 1.), (3., 3.), (0., 2.), (1., 1.), (2., 0.)], "touches"),
            (&[(0., 0.), (0., 1.), (1., 1.), (0., 0.), (0., 1.), (1., 1.)], "touches"),
            (&[(80., 0.), (80., 120.), (80., -120.)], "encloses a pole"),
        ] {
            let error = build_polygon(vertices).validate().unwrap_err();
            assert!(error.contains(expected), "{error}");
        }
    }
}
