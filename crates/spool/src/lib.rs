//! Keeps the pictures of partitions on disk, and brings them to the root tier.
//!
//! A partition root appends its pictures to segments. A segment never changes, so the roots need no
//! consensus on it: each fetches those that it lacks, from radars and from the other roots. A radar
//! deletes its copy once a majority has synced it.

mod expiry;
mod fetcher;
mod files;
mod markers;
mod peers;
mod reconciler;
mod recorder;
mod relay;
mod sender;
mod spool;
mod store;
mod verifier;

pub use files::{
    MANIFEST_PATH, copy_segments, iterate_pictures, list_segments, read_segment, update_manifest,
};
pub use peers::MAX_MISSED_CYCLE_COUNT;
pub use spool::{MAX_HANDOVER_S, Spool, SpoolRole};
