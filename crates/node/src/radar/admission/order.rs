//! The order in which all radars send their new sources, so that those of one target mostly reach its
//! head in one cycle, and share a row to the root.

use trackmesh_fusion::TileCredit;
use trackmesh_types::{Domain, LocalPlane, METRES_PER_DEGREE, ReportedTrack};

/// Tiles of this size spread the sources of one cycle over the heads of a crowd.
const TILE_SIZE_M: f64 = 1500.0;
/// Their multiples form a low-discrepancy sequence, so each range of keys covers a region evenly.
const TILE_MULTIPLIERS: [u64; 2] = [0x91E1_0DA5_C79E_7B1C, 0xC13F_A9A9_02A6_328F];

/// Aircraft come first, and then the tiles. Within a tile the credit ends at a line, and not at a track
/// number, since a source that leaves without its neighbours can take the vacancy of one of them.
pub type OrderKey = (bool, u64, i64);

pub fn compute_order_key(plane: &LocalPlane, track: &ReportedTrack) -> OrderKey {
    let position = plane.unproject(track.position_m).to_geo_point();
    let tile_deg = TILE_SIZE_M / METRES_PER_DEGREE;
    let row = (position.lat_deg / tile_deg).floor();
    let column = (position.lon_deg * libm::cos((row * tile_deg).to_radians()) / tile_deg).floor();
    let tile_key = ((row as i64 as u64).wrapping_mul(TILE_MULTIPLIERS[0]))
        .wrapping_add((column as i64 as u64).wrapping_mul(TILE_MULTIPLIERS[1]));
    (track.domain != Domain::Air, tile_key, track.position_m[0] as i64)
}

/// Returns the position of the tile of `key` in the order of `TileCredit`.
pub fn get_tile_position((_, tile_key, _): OrderKey) -> u32 {
    (tile_key >> (u64::BITS - TileCredit::END.ilog2())) as u32
}
