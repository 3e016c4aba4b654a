//! What a node does with the tracks and transponders of its own sensors.

pub mod admission;
pub mod clutter;
pub mod correlator;
pub mod dispatch;
pub mod ends;
pub mod feed;
pub mod known_errors;
pub mod rate_control;
pub mod restarts;
pub mod role;
pub mod round_trips;
pub mod transponders;
