//! Horizontal vectors as `[east, north]`.

/// Returns `[east, north]` for a direction that is clockwise from north.
pub fn convert_polar(length: f64, direction_deg: f64) -> [f64; 2] {
    let (sin, cos) = direction_deg.to_radians().sin_cos();
    [length * sin, length * cos]
}

pub fn add_vectors(first: [f64; 2], second: [f64; 2]) -> [f64; 2] {
    [first[0] + second[0], first[1] + second[1]]
}
