//! Turns the bytes of sensors and receivers into dated tracks and fixes.
//!
//! Nothing here opens a socket or reads a clock.

mod chunk;
pub mod clock;
pub mod native;
mod profile;
pub mod sensor;
pub mod transponder;

pub use chunk::Chunk;
