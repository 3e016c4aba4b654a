//! The exchange between a node that hears transponders and the root merge.
//!
//! A node sends positions, each with a digest of its description. The root asks for a description
//! that it lacks, and pauses all but one receiver of each transmitter.

mod description;
mod messages;
mod outbox;

pub use self::{
    description::{DatedDescription, DatedField, FIELD_COUNT},
    messages::{
        HEARTBEAT_CYCLES, ReportedFix, TransponderReply, TransponderReport,
        compute_description_digest, compute_pause_cycles,
    },
    outbox::TransponderOutbox,
};
