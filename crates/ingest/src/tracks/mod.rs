//! Follows the track numbers of a sensor, through single updates or whole lists.

mod continuity;
mod description;
mod lists;
mod table;
mod velocity;

pub use self::{
    continuity::is_at_prediction,
    table::{Timeouts, TrackTable, Update},
    velocity::VelocityEstimator,
};
