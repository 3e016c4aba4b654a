//! The square regions by which the track age is reported.

use trackmesh_scenario::TargetState;

pub const REGION_SIDE_KM: i32 = 25;

/// The south-west corner of a 25 km square, in kilometres east and north of the origin.
pub type Region = [i32; 2];

pub fn to_region(target: &TargetState) -> Region {
    let side_m = f64::from(REGION_SIDE_KM) * 1e3;
    target.sector_position_m.map(|metres| (metres / side_m).floor() as i32 * REGION_SIDE_KM)
}
