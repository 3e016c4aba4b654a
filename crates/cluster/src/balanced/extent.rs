//! The extent of a head's region: where its route spreads, and how it is shown.

use trackmesh_types::{BoundingBox, Ecef, LocalPlane};

use super::view::View;
use crate::{
    Disc,
    policy::LocalState,
    region::{bound_points, bound_positions},
};

/// The number of boxes that describe the region of a head.
const REGION_BOX_COUNT: usize = 6;
/// An advertised disc has this slack, so that a small change of the range leaves it as it is.
const DISC_SLACK: f64 = 1.1;

/// Returns boxes around successive runs of `positions`, which are in key order.
pub(super) fn bound_chunks(positions: &[[f64; 2]], plane: &LocalPlane) -> Vec<BoundingBox> {
    let chunks = positions.chunks(positions.len().div_ceil(REGION_BOX_COUNT).max(1));
    chunks
        .filter_map(|chunk| {
            let (low, high) = bound_positions(chunk.iter().copied())?;
            let corners = [low, [low[0], high[1]], [high[0], low[1]], high];
            bound_points(corners.into_iter().map(|corner| plane.unproject(corner)))
        })
        .collect()
}

/// Returns a disc around the radars that see into a present or coming range of this node.
///
/// Keeps `advertised` if it still fits, because each change is flooded.
pub(super) fn compute_disc(
    local: &LocalState,
    view: &View,
    advertised: Option<Disc>,
) -> Option<Disc> {
    let needed: Vec<_> = view
        .get_zones()
        .flat_map(|zone| {
            let margin_m = f64::from(zone.record.sensor_range_km) * 1000.0;
            let extents = zone.get_tables().filter_map(|table| table.find_extent(local.id));
            extents
                .map(move |(centre, radius_m)| (zone.plane.unproject(centre), radius_m + margin_m))
        })
        .collect();
    let compute_radius = |centre: Ecef| {
        needed
            .iter()
            .map(|(other, radius_m)| other.distance_m(centre) + radius_m)
            .fold(0.0, f64::max)
    };
    let &(centre, _) = needed.last()?;
    let fitted =
        Disc { centre: centre.to_geo_point(), radius_m: compute_radius(centre) * DISC_SLACK };
    let still_fits = |disc: &Disc| {
        (compute_radius(disc.centre.to_ecef())..=fitted.radius_m * DISC_SLACK * DISC_SLACK)
            .contains(&disc.radius_m)
    };
    Some(advertised.filter(still_fits).unwrap_or(fitted))
}
