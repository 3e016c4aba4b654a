//! Distances and bounding boxes.

use trackmesh_types::{BoundingBox, Ecef};

/// Returns the lowest and the highest coordinates of `positions`.
pub(crate) fn bound_positions(
    positions: impl Iterator<Item = [f64; 2]>,
) -> Option<([f64; 2], [f64; 2])> {
    positions.map(|position| (position, position)).reduce(|(low, high), (position, _)| {
        ([0, 1].map(|i| low[i].min(position[i])), [0, 1].map(|i| high[i].max(position[i])))
    })
}

pub(crate) fn compute_distance(a: [f64; 2], b: [f64; 2]) -> f64 {
    let (east, north) = (a[0] - b[0], a[1] - b[1]);
    (east * east + north * north).sqrt()
}

/// Returns the smallest box around `points`, which must span less than 180° of longitude.
pub(crate) fn bound_points(points: impl Iterator<Item = Ecef>) -> Option<BoundingBox> {
    let wrap = |lon_deg: f64| (lon_deg + 180.0).rem_euclid(360.0) - 180.0;
    let mut points = points.map(Ecef::to_geo_point);
    let first = points.next()?;
    let (mut south_deg, mut north_deg, mut west, mut east) =
        (first.lat_deg, first.lat_deg, 0.0f64, 0.0f64);
    for point in points {
        let offset_deg = wrap(point.lon_deg - first.lon_deg);
        (west, east) = (west.min(offset_deg), east.max(offset_deg));
        (south_deg, north_deg) = (south_deg.min(point.lat_deg), north_deg.max(point.lat_deg));
    }
    let (west_deg, east_deg) = (wrap(first.lon_deg + west), wrap(first.lon_deg + east));
    Some(BoundingBox { west_deg, south_deg, east_deg, north_deg })
}
