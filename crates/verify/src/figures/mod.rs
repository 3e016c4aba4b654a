//! The figures of `report.json`. All leave out the warm-up.

mod airtime;
mod distribution;
pub mod overview;
mod quality;
mod resource_log;
mod resources;
mod track_age;

pub use distribution::{Distribution, Percentiles};
pub use quality::{DistanceBand, GroupSiap, QualityMeter, Siap, SiapFigures};
pub use resource_log::ResourceLog;
pub use resources::ResourceFigures;
pub use track_age::{RegionAge, TrackAge, TrackAgeMeter};
use trackmesh_scenario::TargetState;

pub const REGION_SIDE_KM: i32 = 25;

/// The south-west corner of a 25 km square, in kilometres east and north of the origin.
pub type Region = [i32; 2];

pub fn to_region(target: &TargetState) -> Region {
    let side_m = f64::from(REGION_SIDE_KM) * 1e3;
    target.sector_position_m.map(|metres| (metres / side_m).floor() as i32 * REGION_SIDE_KM)
}

/// Returns `None` if `denominator` is zero.
pub fn compute_ratio(numerator: u64, denominator: u64) -> Option<f64> {
    (denominator > 0).then(|| numerator as f64 / denominator as f64)
}

/// Returns the square root of the ratio, or `None` if `denominator` is zero.
pub fn compute_root_ratio(numerator: f64, denominator: f64) -> Option<f64> {
    (denominator > 0.0).then(|| (numerator / denominator).sqrt())
}
