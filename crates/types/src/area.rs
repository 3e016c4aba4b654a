//! Containment and union of areas. `None` is the whole world.

use crate::{BoundingBox, FixedPoint, GeoPoint};

pub type Area = Option<BoundingBox>;

pub fn covers_area(outer: Area, inner: Area) -> bool {
    match (outer, inner) {
        (None, _) => true,
        (Some(_), None) => false,
        (Some(outer), Some(inner)) => {
            outer.south_deg <= inner.south_deg
                && inner.north_deg <= outer.north_deg
                && covers_longitudes(&outer, &inner)
        }
    }
}

/// Returns the narrowest box that covers both areas.
pub fn unite_areas(first: Area, second: Area) -> Area {
    let (first, second) = (first?, second?);
    let build = |west_deg, east_deg| BoundingBox {
        west_deg,
        south_deg: first.south_deg.min(second.south_deg),
        east_deg,
        north_deg: first.north_deg.max(second.north_deg),
    };
    let candidates = [
        build(first.west_deg, first.east_deg),
        build(second.west_deg, second.east_deg),
        build(first.west_deg, second.east_deg),
        build(second.west_deg, first.east_deg),
        build(-180.0, 180.0),
    ];
    (candidates.into_iter())
        .filter(|area| covers_longitudes(area, &first) && covers_longitudes(area, &second))
        .min_by(|left, right| measure_width_deg(left).total_cmp(&measure_width_deg(right)))
}

/// Returns whether `area` meets the box around a polygon whose edges take the short way in longitude.
pub fn meets_bounds(area: &BoundingBox, vertices: &[FixedPoint]) -> bool {
    let Some(&first) = vertices.first() else { return false };
    let GeoPoint { lat_deg, mut lon_deg } = first.into();
    let (mut min, mut max) = ([lat_deg, lon_deg], [lat_deg, lon_deg]);
    for point in vertices.iter().map(|&vertex| GeoPoint::from(vertex)) {
        lon_deg += (point.lon_deg - lon_deg + 180.0).rem_euclid(360.0) - 180.0;
        min = [min[0].min(point.lat_deg), min[1].min(lon_deg)];
        max = [max[0].max(point.lat_deg), max[1].max(lon_deg)];
    }
    (min[0] <= area.north_deg && area.south_deg <= max[0])
        && ((min[1] - area.west_deg).rem_euclid(360.0) <= measure_width_deg(area)
            || (area.west_deg - min[1]).rem_euclid(360.0) <= max[1] - min[1])
}

fn crosses_antimeridian(area: &BoundingBox) -> bool {
    area.west_deg > area.east_deg
}

fn measure_width_deg(area: &BoundingBox) -> f64 {
    area.east_deg - area.west_deg + if crosses_antimeridian(area) { 360.0 } else { 0.0 }
}

fn covers_longitudes(outer: &BoundingBox, inner: &BoundingBox) -> bool {
    let covers_west = outer.west_deg <= inner.west_deg;
    let covers_east = inner.east_deg <= outer.east_deg;
    match (crosses_antimeridian(outer), crosses_antimeridian(inner)) {
        (true, false) => covers_west || covers_east,
        (false, true) => measure_width_deg(outer) >= 360.0,
        _ => covers_west && covers_east,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_area(text: &str) -> Area {
        Some(text.parse().unwrap())
    }

    #[test]
    fn the_union_is_the_narrowest_cover() {
        for (first, second, expected) in [
            ("4,60,5,61", "7,59,8,60", "4,59,8,61"),
            ("4,60,9,61", "7,60,8,61", "4,60,9,61"),
            ("178,0,179,1", "-179,0,-178,1", "178,0,-178,1"),
            ("170,0,-170,1", "160,0,175,1", "160,0,-170,1"),
            ("10,0,-10,1", "-20,0,20,1", "-180,0,180,1"),
        ] {
            let (first, second) = (parse_area(first), parse_area(second));
            let union = unite_areas(first, second);
            assert_eq!(union, parse_area(expected));
            assert!(covers_area(union, first) && covers_area(union, second));
            assert!(!covers_area(second, union));
        }
    }
}
