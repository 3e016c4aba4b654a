//! The figures of `report.json`. All leave out the warm-up.

mod afloat_age;
mod airtime;
mod distribution;
pub mod overview;
mod quality;
mod ratio;
mod region;
mod resource_log;
mod resources;
mod track_age;

pub use distribution::{Distribution, Percentiles};
pub use quality::{DistanceBand, GroupSiap, QualityMeter, Siap, SiapFigures};
pub use ratio::compute_ratio;
pub use resource_log::ResourceLog;
pub use resources::ResourceFigures;
pub use track_age::{RegionAge, TrackAge, TrackAgeMeter};
