//! Divides the surface into tiles, which take turns. All radars use the same tiles, so the primary
//! sources of a target reach its head in one cycle.

use trackmesh_types::{Cycle, GeoPoint, LocalPlane, METRES_PER_DEGREE, ReportedTrack};

/// Wide enough that few crowds span two tiles, and narrow enough to divide a hotspot.
const TILE_SIZE_M: f64 = 3000.0;

/// Returns whether `cycle` is the turn of the tile that `track` is in, or was in a round ago.
/// A target thus misses no turn by moving to another tile.
pub fn has_turn(plane: &LocalPlane, track: &ReportedTrack, cycle: Cycle, period: u64) -> bool {
    period == 1
        || [0.0, period as f64].into_iter().any(|age_s| {
            let position_m =
                [0, 1].map(|axis| track.position_m[axis] - age_s * track.velocity_mps[axis]);
            compute_phase(plane.unproject(position_m).to_geo_point(), period) == cycle.0 % period
        })
}

/// Returns the phase of the tile of `position`. Adjacent tiles have different phases.
fn compute_phase(position: GeoPoint, period: u64) -> u64 {
    let tile_deg = TILE_SIZE_M / METRES_PER_DEGREE;
    let row = (position.lat_deg / tile_deg).floor();
    let column = (position.lon_deg * libm::cos((row * tile_deg).to_radians()) / tile_deg).floor();
    ((3.0 * row + column) as i64).rem_euclid(period as i64) as u64
}


pub fn compute_order(plane: &LocalPlane, track: &ReportedTrack) -> usize {
    let position = plane.unproject(track.position_m).to_geo_point();
    let tile_deg = trackmesh_fusion::knob!("TM_ORDER", 0) / METRES_PER_DEGREE;
    let row = (position.lat_deg / tile_deg).floor();
    let column = (position.lon_deg * libm::cos((row * tile_deg).to_radians()) / tile_deg).floor();
    ((5.0 * row + column * 3.0) as i64).rem_euclid(16) as usize
}
