//! The radar, head and root roles, free of I/O.
//!
//! A driver feeds a [`Node`] its inputs and the time, and drains its frames and outputs. The daemon
//! and the simulator are two such drivers.

mod admission;
mod annotations;
mod arrivals;
mod backlog;
mod clustering;
mod clutter;
mod context;
mod continuity;
mod demultiplexer;
mod dispatch;
mod downlink;
mod edits;
mod feed;
mod head;
mod intake;
mod io;
mod merge;
mod message;
mod node;
mod pictures;
mod radar;
mod rate_control;
mod roles;
mod roster;
mod sink;
mod sync_reply;
mod sync_request;
mod transponders;
mod uplink;

pub use annotations::Evaluation;
pub use edits::EDIT_TIMEOUT;
pub use io::*;
pub use merge::{Job, Work, WorkUnit};
pub use message::unwrap_radar_report;
pub use node::Node;
