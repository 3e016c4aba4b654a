//! The content of `report.json`. A figure without samples is `null`.

use serde::Serialize;
use trackmesh_scenario::ChannelModel;
use trackmesh_types::{ClusteringPolicy, Cycle, NodeId};

use crate::{
    figures::{DistanceBand, Percentiles, ResourceFigures, SiapFigures, TrackAge},
    history::Step,
    promises::Promises,
    recording::{FaultAction, Mode},
};

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Report {
    pub mode: Mode,
    pub channel: ChannelModel,
    pub clustering: ClusteringPolicy,
    pub seed: u64,
    pub first_cycle: Cycle,
    pub cycle_count: Step,
    /// Whether every promise held and no node crashed.
    pub passed: bool,
    /// The cycles after the warm-up of which no client got a global picture.
    pub skipped_cycle_count: u64,
    pub longest_gap_ms: Option<f64>,
    /// From the start of a cycle until a client has decoded its global picture.
    pub picture_delay_ms: Option<Percentiles>,
    pub accuracy_ratio: Option<f64>,
    /// The true RMS error over the RMS of `accuracy_m`. Above 1, `accuracy_m` is too small.
    pub accuracy_honesty: Option<f64>,
    /// How closely tracks of age 0 follow the new noise: 0 for predictions, 1 at most.
    pub freshness: Option<f64>,
    pub heading_bias_rms_error_deg: Option<f64>,
    pub head_count: Option<f64>,
    pub head_change_share: Option<f64>,
    pub root_input_per_target: Option<f64>,
    /// The violations of `exactly_once` and `stable_ids` over their checks.
    pub violation_share: Option<f64>,
    /// The share of the fresh tracks that name another in `possibly`.
    pub hinted_share: Option<f64>,
    /// The share of the unrecognized targets without a rival that name their stale track.
    pub hint_recall: Option<f64>,
    pub formation_cycles: Option<Step>,
    #[serde(flatten)]
    pub resources: ResourceFigures,
    pub siap: SiapFigures,
    pub due_share_by_distance: Vec<DistanceBand>,
    /// In a simulation this leaves out all computing time.
    pub track_age_ms: Option<TrackAge>,
    /// The track age at the clients of `[[radar_clients]]`, each within its box.
    pub afloat_age_ms: Option<Percentiles>,
    pub faults: Vec<FaultReport>,
    /// The node processes that ended by themselves.
    pub crashes: Vec<CrashReport>,
    pub promises: Promises,
    pub cycles: Vec<CycleReport>,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct FaultReport {
    pub action: FaultAction,
    pub start_s: f64,
    pub end_s: Option<f64>,
    pub nodes: Vec<NodeId>,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct CrashReport {
    pub node: NodeId,
    pub time_s: f64,
}

/// One cycle, warm-up included. The fields about the picture are `None` if it had no global one.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct CycleReport {
    pub step: Step,
    pub connected_radars: usize,
    /// The targets that established radars hold.
    pub held_targets: usize,
    pub due_targets: usize,
    /// Until the last client of the replicas had the picture.
    pub picture_delay_ms: Option<f64>,
    pub tracks: Option<usize>,
    /// The held targets whose track has age 0.
    pub fresh_targets: Option<usize>,
    pub unmatched_targets: Option<usize>,
    pub targets_with_extras: Option<usize>,
    pub heads: usize,
    /// The largest load over the mean, among the heads that are connected.
    pub load_ratio: Option<f64>,
    /// Whether membership had been stable long enough for `balance` to apply.
    pub is_balance_checked: bool,
    pub headless_tracks: u64,
    pub root_input: u64,
    pub radio_bytes: u64,
    /// Of the largest process.
    pub peak_rss_mb: Option<f64>,
}

impl Report {
    pub fn has_passed(&self) -> bool {
        self.passed
    }
}
