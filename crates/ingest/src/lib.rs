//! Turns the bytes of sensors and receivers into dated tracks and fixes.
//!
//! A [`decoders::Decoder`] emits the [`message::Message`]s of its format. A [`TrackFeed`] dates them
//! with the [`clock`], locates them with the own position, and keeps one sensor with its own table
//! of track numbers for each sender. Whole lists take the same clock and table in [`native`].
//!
//! Nothing here opens a socket or reads a clock.

mod chunk;
pub mod clock;
pub mod config;
pub mod decoders;
mod error;
mod feed;
pub mod message;
pub mod native;
mod navigation;
mod profile;
mod schedule;
mod senders;
mod sensor;
mod site;
mod tracks;
pub mod transponder;
pub mod unit;

pub use chunk::Chunk;
pub use error::SensorError;
pub use feed::{Channel, TrackFeed};
pub use schedule::ListSchedule;
pub use senders::MAX_SENSOR_COUNT;
pub use sensor::SensorOutput;
