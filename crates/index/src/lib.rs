//! Finds the tracks that were in a circle, or had a transponder address, in the saved cycles.
//!
//! Each sealed segment of an archive gets one index file. The files are a cache: no replica sends
//! them to another, and one that is missing or damaged is built again from its segment.

mod builder;
mod error;
mod file;
mod leg;
mod maintenance;
mod names;
mod search;
mod store;

pub use error::IndexError;
pub use maintenance::{IndexMaintenance, spawn_maintenance};
pub use store::ArchiveIndex;
