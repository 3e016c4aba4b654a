//! The explicit messages between nodes, in protobuf. A receiver skips the fields that it does not know.

pub mod slow_links;
pub mod source_log;
pub mod spool;
pub mod transponders;
