//! The exchange between a node that hears transponders and the root merge.
//!
//! A node sends positions, each with a digest of its description. The root asks for a description
//! that it lacks, and pauses all but one receiver of each transmitter.

mod distress_sources;
mod entry;
mod outbox;
mod rules;

pub use trackmesh_types::{TransponderReply, TransponderReport};

pub(crate) use self::{distress_sources::DistressSources, entry::is_urgent};
pub use self::{
    outbox::{TransponderOutbox, UNLOCATED_HOLD_CYCLES},
    rules::{HEARTBEAT_CYCLES, compute_description_digest, compute_pause_cycles},
};
