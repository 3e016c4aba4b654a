//! What a run depends on besides its scenario.

use trackmesh_scenario::BackboneConfig;
use trackmesh_types::{Build, ClusteringPolicy, Cycle, Instant, NodeId, UnixTime};

pub(crate) const FIRST_CYCLE: Cycle = Cycle(1_800_000_000);

#[derive(Clone, Copy, Debug, Default)]
pub struct Options {
    pub clustering: ClusteringPolicy,
    /// A radar that has a recording client for the whole run, also while it is alone.
    pub client_radar: Option<NodeId>,
    /// Runs the central reference associator in place of the nodes.
    pub is_central: bool,
    pub backbone_change: Option<BackboneChange>,
    /// Gives each node a unit key and a fleet agent, and returns its build at a start at this many
    /// seconds. Without an operator's command that adds 0.1% to the bytes on air (journal/fleet-state.md).
    pub select_build: Option<fn(NodeId, f64) -> Build>,
    /// Implies unit keys. An operator changes the group key at each multiple of this time.
    pub key_change_period_s: Option<u32>,
    /// A job of the root merge takes this multiple of its modelled computing time. That shows an
    /// overloaded root. It is 0 by default, because a small network computes for under 1 ms, and the
    /// standby merges cost processor time. Set it from 10,000 targets on (journal/simulator.md).
    pub compute_factor: f64,
    /// The same for the grouping of a head, unless `compute_factor` is 0. `None` stands for 1.
    pub head_compute_factor: Option<f64>,
    /// Writes the jobs of each leader to `merge-ID.jobs`, for the example `replay_merge`.
    pub records_merge: bool,
}

/// A permanent change of the backbone's links. The nodes keep their configured rate, and the checker
/// judges the run as if the links were unchanged.
#[derive(Clone, Copy, Debug)]
pub struct BackboneChange {
    pub at_s: f64,
    /// Its `enabled` and `loss` are ignored.
    pub config: BackboneConfig,
}

impl Options {
    /// The central associator has no network, so only the contents of its pictures are judged.
    /// `name` is that of a promise, or of a kind of failure under it.
    pub fn is_promise_judged(&self, name: &str) -> bool {
        let picture_promises = ["exactly_once", "stable_ids", "no_silent_drop", "true_picture"];
        !self.is_central || picture_promises.iter().any(|promise| name.starts_with(promise))
    }
}

/// Converts a time of the simulation, which starts at the first cycle.
pub(crate) fn to_unix_time(time: Instant) -> UnixTime {
    UnixTime(FIRST_CYCLE.start_time().0 + time.0 as i64)
}

pub(crate) fn to_instant(time_s: f64) -> Instant {
    Instant((time_s * 1e6).round() as u64)
}
