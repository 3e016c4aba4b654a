//! The reports that carry one cycle's tracks from radars to heads, and from heads to the root.

use serde::{Deserialize, Serialize};

use crate::{Boot, Covariance, Cycle, Domain, FixedPoint, NodeId, TrackId, TrackNumber};

/// How a report names a local track.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum TrackKey {
    /// The root has bound the track to this ID, and the radar has learned that.
    Labelled(TrackId),
    Unlabelled(TrackNumber),
}

/// The radar that made a report.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Reporter {
    pub radar: NodeId,
    pub boot: Boot,
    /// The radar's labels include every binding up to the picture of this cycle.
    pub label_version: Cycle,
}

/// A local track, corrected for bias and predicted to the start of the cycle.
///
/// Vectors are in the `LocalPlane` at the radar. The sigmas are those of the observation.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReportedTrack {
    pub key: TrackKey,
    pub domain: Domain,
    pub position_m: [f64; 2],
    pub velocity_mps: [f64; 2],
    pub altitude_m: Option<f64>,
    /// The length of the prediction, from the observation to the start of the cycle.
    pub prediction_s: f64,
    /// Along the line of sight.
    pub range_sigma_m: f64,
    /// Across the line of sight.
    pub cross_range_sigma_m: f64,
    pub velocity_sigma_mps: f64,
    pub altitude_sigma_m: f64,
}

/// The systematic errors of one radar, or their standard deviations.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Bias {
    /// Positive if the radar reports bearings clockwise of the true ones.
    pub heading_deg: f32,
    pub position_m: [f32; 2],
    /// Positive if the time stamps of the radar are later than the true times.
    pub clock_s: f32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct BiasEstimate {
    pub mean: Bias,
    pub sigma: Bias,
}

/// Tracks of one radar for one head. Any subset of `tracks` is a valid report.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RadarReport {
    pub cycle: Cycle,
    pub reporter: Reporter,
    /// The position of the radar, and the origin of the plane of `tracks`.
    pub origin: FixedPoint,
    /// The correction that the radar has applied, and the error that may remain.
    pub bias: BiasEstimate,
    pub tracks: Vec<ReportedTrack>,
}

/// The state of one target in a `LocalPlane`, at the start of a cycle.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Estimate {
    pub domain: Domain,
    pub position_m: [f64; 2],
    pub velocity_mps: [f64; 2],
    pub altitude_m: Option<f64>,
    pub position_covariance: Covariance,
    /// Per axis, in m²/s².
    pub velocity_variance: f64,
    pub altitude_variance: f64,
}

/// A head's proposal to bind a local track to the cluster track that holds the claim.
///
/// With a labelled `key` it names a track that fits its label poorly, for the root to review.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Claim {
    pub reporter: Reporter,
    pub key: TrackKey,
}

/// The local tracks of one target, as one head has fused them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClusterTrack {
    /// `None` if the head knows no ID for the target. Then `claims` names every member.
    pub label: Option<TrackId>,
    pub estimate: Estimate,
    /// The members that do not carry `label` yet.
    pub claims: Vec<Claim>,
}

/// Tracks of one head for the root. Any subset of `tracks` is a valid report.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClusterReport {
    pub cycle: Cycle,
    /// The origin of the plane of `tracks`.
    pub origin: FixedPoint,
    pub tracks: Vec<ClusterTrack>,
}

/// Sums over the radars that report to one root merge.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NetworkTotals {
    /// Radars that hold at least one track.
    pub radar_count: u32,
    /// Local tracks.
    pub track_count: u32,
    pub head_count: u32,
}
