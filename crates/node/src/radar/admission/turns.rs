//! Divides the surface into tiles, which take turns. All radars use the same tiles, so the sources
//! of a target reach its head in one cycle.

use trackmesh_types::{Cycle, GeoPoint, LocalPlane, METRES_PER_DEGREE, ReportedTrack};

/// Wide enough that few crowds span two tiles, and narrow enough to divide a hotspot.
const TILE_SIZE_M: f64 = 3000.0;
/// A head can match a secondary source without its neighbours, so those tiles are smaller.
const SECONDARY_TILE_SIZE_M: f64 = 1500.0;
pub const MAX_PERIOD: u64 = 16;

/// Returns whether `cycle` is the turn of the tile that `track` is in, or was in a round ago.
/// A target thus misses no turn by moving to another tile.
pub fn has_turn(plane: &LocalPlane, track: &ReportedTrack, cycle: Cycle, period: u64) -> bool {
    period == 1
        || [0.0, period as f64].into_iter().any(|age_s| {
            let position_m =
                [0, 1].map(|axis| track.position_m[axis] - age_s * track.velocity_mps[axis]);
            let position = plane.unproject(position_m).to_geo_point();
            compute_phase(position, TILE_SIZE_M, period) == cycle.0 % period
        })
}

/// Returns a key by which all radars order their secondary sources. Those of one target then mostly
/// leave in one cycle, and share a row to the root.
///
/// The credit ends at a line, and not at a track number. A source that leaves without its neighbours
/// can take the vacancy of one of them.
pub fn compute_secondary_order(plane: &LocalPlane, track: &ReportedTrack) -> (u64, i64) {
    let position = plane.unproject(track.position_m).to_geo_point();
    (compute_phase(position, SECONDARY_TILE_SIZE_M, MAX_PERIOD), track.position_m[0] as i64)
}

/// Returns the phase of the tile of `position`. Adjacent tiles have different phases.
fn compute_phase(position: GeoPoint, tile_size_m: f64, period: u64) -> u64 {
    let tile_deg = tile_size_m / METRES_PER_DEGREE;
    let row = (position.lat_deg / tile_deg).floor();
    let column = (position.lon_deg * libm::cos((row * tile_deg).to_radians()) / tile_deg).floor();
    ((3.0 * row + column) as i64).rem_euclid(period as i64) as u64
}
