//! Runs a scenario with one process for each node. Linux only.
//!
//! The launcher starts the generator and the nodes as copies of the current program, which must
//! pass the argument after [`CHILD_SUBCOMMAND`] to [`run_child`]. There is no hub: each node
//! emulates its own radio, and all processes derive the same world from the scenario.

mod child;
mod child_channel;
mod credentials;
mod event_sink;
mod generator;
mod launcher;
mod node;
mod plan;
mod priority;
mod receivers;
mod schedule;

pub use child::{CHILD_SUBCOMMAND, run_child};
pub use launcher::{HostShare, RunOptions, RunOutcome, build_tour, parse_host, run_scenario};
