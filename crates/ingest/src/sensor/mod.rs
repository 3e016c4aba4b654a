//! Turns the single updates of a CAT062 or TTM feed into whole track lists.

mod asterix_input;
mod backlog;
mod config;
mod description;
mod domain;
mod duplicates;
mod error;
mod fix_clock;
mod health;
mod history;
mod nmea_input;
mod own_ship;
#[cfg(test)]
mod pause_tests;
mod senders;
mod state;
mod tracks;

pub use crate::profile::MAX_SCAN_PERIOD_S;
pub use config::{
    ConfigError, CourseReference, ErrorModel, NativeConfig, SensorConfig, TrackClock,
};
pub use error::SensorError;
pub use nmea_input::NmeaInput;
pub use state::Sensor;
