//! The time limits that several promises share.

use crate::history::Step;

/// The promises give the system this many cycles.
pub const GRACE_CYCLES: Step = 3;
/// The stale limit with which the drivers configure every node.
pub const STALE_LIMIT_CYCLES: u64 = 600;
