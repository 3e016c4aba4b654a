//! What a run depends on besides its scenario.

use std::time::Duration;

use trackmesh_types::{ClusteringPolicy, Cycle, Instant, UnixTime};

pub(crate) const FIRST_CYCLE: Cycle = Cycle(1_800_000_000);

#[derive(Clone, Copy, Debug, Default)]
pub struct Options {
    pub clustering: ClusteringPolicy,
    pub stress: Stress,
}

/// Hazards beyond those of a scenario file. They are off by default, so that the figures of a
/// simulation compare with those of real processes. The fault search turns them on
/// (`journal/fault-search.md`).
#[derive(Clone, Copy, Debug, Default)]
pub struct Stress {
    /// The share of frames that arrive twice.
    pub duplicate_share: f64,
    /// The share of frames that are held back. Each duplicate is held back too.
    pub reorder_share: f64,
    /// The longest time for which a frame is held back.
    pub max_reorder_delay: Duration,
    /// A kill leaves a random part of the unsynced writes on the disk.
    pub has_torn_writes: bool,
    /// Asks the replicas for the newest picture, and checks that no answer is out of date.
    pub probes_reads: bool,
}

/// Converts a time of the simulation, which starts at the first cycle.
pub(crate) fn to_unix_time(time: Instant) -> UnixTime {
    UnixTime(FIRST_CYCLE.start_time().0 + time.0 as i64)
}

pub(crate) fn to_instant(time_s: f64) -> Instant {
    Instant((time_s * 1e6).round() as u64)
}
