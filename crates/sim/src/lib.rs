//! Runs the node logic on virtual time.
//!
//! [`simulate`] drives the real nodes and archives through a scenario, and writes the run directory
//! that `trackmesh-verify` checks. A run depends on the scenario and the [`Options`] alone, not on
//! the number of threads in the current rayon pool. Computing and syncing take no virtual time.

mod central;
mod clients;
pub mod entries;
mod fault_state;
mod faults;
mod host;
pub mod load_meter;
mod officer;
mod options;
mod read_probe;
mod scheduler;
pub mod search;
mod settle;
mod simulation;

pub use officer::Officer;
pub use options::{BackboneChange, Options};
pub use simulation::{Outcome, SlowEvent, replay_track_lists, simulate, simulate_with_officer};
