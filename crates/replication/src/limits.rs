//! The bound on the terms and indexes that a replica accepts from another.

/// Larger terms and indexes are refused, so that arithmetic on them cannot overflow.
pub const MAX_COUNTER: u64 = 1 << 62;
