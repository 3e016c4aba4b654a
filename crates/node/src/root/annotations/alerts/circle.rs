//! The smallest circle around a few positions.

use trackmesh_types::{FixedPoint, GeoPoint, LocalPlane};

/// Returns the radius of the smallest circle around `points`, and three of them that have the same one.
pub fn find_enclosing_circle(points: [FixedPoint; 4]) -> (f64, [FixedPoint; 3]) {
    let plane = LocalPlane::new(points[0].into());
    let positions_m = points.map(|point| plane.project(GeoPoint::from(point).to_ecef()));
    // A circle is determined by three of its points, and no three have a larger one.
    let circles = [[0, 1, 2], [0, 1, 3], [0, 2, 3], [1, 2, 3]].map(|indexes| {
        (compute_radius(indexes.map(|it| positions_m[it])), indexes.map(|it| points[it]))
    });
    circles.into_iter().fold(circles[0], |max, circle| if circle.0 > max.0 { circle } else { max })
}

fn compute_radius([a, b, c]: [[f64; 2]; 3]) -> f64 {
    let mut squares = [[a, b], [b, c], [c, a]]
        .map(|[from, to]| (to[0] - from[0]).powi(2) + (to[1] - from[1]).powi(2));
    squares.sort_by(f64::total_cmp);
    // The longest side of an obtuse triangle is the diameter.
    if squares[0] + squares[1] <= squares[2] {
        return squares[2].sqrt() / 2.0;
    }
    let double_area = (b[0] - a[0]) * (c[1] - a[1]) - (b[1] - a[1]) * (c[0] - a[0]);
    squares.iter().product::<f64>().sqrt() / (2.0 * double_area.abs())
}
