//! The duties of every head: to be reachable from its range, and to report where its load is.

use trackmesh_types::{BoundingBox, Ecef, LocalPlane};

use super::{
    LEAD_CYCLES,
    view::{View, Zone, find_nearest_zone},
};
use crate::{
    Disc,
    policy::{Arrival, LocalState},
    region::{LoadReport, bound_points, bound_positions, list_candidates, predict_positions},
};

/// Less than this share of the target load is not reported to a neighbouring zone.
const MIN_FOREIGN_SHARE: f64 = 0.03;
/// With this share of the target load, the report to a neighbouring zone also nominates heads.
const NOMINATING_SHARE: f64 = 0.2;
/// The number of boxes that describe the region of a head.
const REGION_BOX_COUNT: usize = 6;
/// An advertised disc has this slack, so that a small change of the range leaves it as it is.
const DISC_SLACK: f64 = 1.1;

/// Returns a report for each zone in which `arrivals` will lie when the next table applies, and
/// boxes around the arrivals in the zones of this head.
pub(super) fn build_reports<'a>(
    local: &LocalState,
    zones: &[&'a Zone],
    arrivals: &[Arrival],
    target_load: f64,
) -> (Vec<(&'a Zone, LoadReport)>, Vec<BoundingBox>) {
    let plane = LocalPlane::new(local.position.unwrap_or_default());
    let mut groups = vec![Vec::new(); zones.len()];
    for position in predict_positions(arrivals, &plane, LEAD_CYCLES) {
        if let Some(index) = find_nearest_zone(zones, position) {
            groups[index].push(zones[index].plane.project(position));
        }
    }
    let (mut reports, mut region) = (Vec::new(), Vec::new());
    for (&zone, mut positions) in zones.iter().zip(groups) {
        let is_own = zone.get_tables().any(|table| table.has_head(local.id));
        let share = positions.len() as f64 / target_load;
        if !is_own && share < MIN_FOREIGN_SHARE {
            continue;
        }
        let nominates = is_own || share >= NOMINATING_SHARE;
        let candidates = if nominates { list_candidates(local, &zone.plane) } else { Vec::new() };
        let grid = zone.record.table.grid;
        reports.push((
            zone,
            LoadReport::new(local.cycle, &mut positions, grid, target_load, candidates),
        ));
        if nominates {
            region.extend(bound_chunks(&positions, &zone.plane));
        }
    }
    (reports, region)
}

/// Returns boxes around successive runs of `positions`, which are in key order.
fn bound_chunks(positions: &[[f64; 2]], plane: &LocalPlane) -> Vec<BoundingBox> {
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
