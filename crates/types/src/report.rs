//! The reports that carry one cycle's tracks from radars to heads, and from heads to the root.

use serde::{Deserialize, Serialize};

use crate::{
    Boot, Covariance, Cycle, Domain, FixedPoint, LogSequence, NodeId, SourceEnd, TrackId,
    TrackNumber,
};

/// How a report names a local track.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum TrackKey {
    /// A confirmed source of the track with this ID. A head fuses it with the others.
    Labelled(TrackId),
    /// A source whose binding the root is still testing. A head passes it on with its own estimate.
    Tentative(TrackId, TrackNumber),
    /// A source whose radar has not learned an ID for it.
    Unlabelled(TrackNumber),
}

impl TrackKey {
    pub fn get_label(self) -> Option<TrackId> {
        match self {
            Self::Labelled(label) | Self::Tentative(label, _) => Some(label),
            Self::Unlabelled(_) => None,
        }
    }

    pub fn get_number(self) -> Option<TrackNumber> {
        match self {
            Self::Tentative(_, number) | Self::Unlabelled(number) => Some(number),
            Self::Labelled(_) => None,
        }
    }
}

/// The radar that made a report.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Reporter {
    pub radar: NodeId,
    pub boot: Boot,
    /// The radar's labels include every binding up to the picture of this cycle.
    pub label_version: Cycle,
}

/// The lifecycle of a local track, in cycles before that of its report.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SourceAges {
    /// Since the first list that held the track. Stated only for an unlabelled track.
    pub held_cycles: u32,
    /// Of that list. With the track number, it is the serial number. 0 for a labelled track.
    pub birth: LogSequence,
    /// Since the last cycle in which the track was not coasting.
    pub coasting_cycles: u32,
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
    /// The magnitude of the last acceleration that stood out from the noise.
    pub acceleration_mps2: f64,
    /// Successive velocities agree far better than their sigma, so they are encoded finely.
    pub is_steady: bool,
    /// Other radars are responsible for its target, so the root takes no data from this row alone.
    pub is_redundant: bool,
    pub ages: SourceAges,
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

/// The gross errors of one radar, which it removes from its track list before any `Bias`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Alignment {
    /// Positive if the radar reports bearings clockwise of the true ones.
    pub heading_deg: f32,
    /// From its true position to the reported one, east and north.
    pub offset_m: [f32; 2],
}

/// What the root has learned of one radar's errors.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct BiasEstimate {
    pub mean: Bias,
    pub sigma: Bias,
    /// The natural logarithm of the true sigma over the stated one, for position and velocity.
    #[serde(default)]
    pub log_error_scale: [f32; 2],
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
    /// How long the velocities of the radar's tracker trail the true ones.
    pub tracker_lag_s: f64,
    /// The velocities of its air tracks without an altitude are those of their slant plots.
    pub has_slant_velocities: bool,
    /// Its `Alignment` has just changed, so its labels may be those of other targets.
    pub is_realigned: bool,
    pub tracks: Vec<ReportedTrack>,
}

/// The state of one target in a `LocalPlane`, at the start of a cycle.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Estimate {
    pub domain: Domain,
    pub position_m: [f64; 2],
    pub velocity_mps: [f64; 2],
    pub altitude_m: Option<f64>,
    pub position_covariance: Covariance,
    /// Per axis, in m²/s².
    pub velocity_variance: f64,
    pub altitude_variance: f64,
    /// The part of the position error, per axis, that all radars share and fusion does not reduce.
    pub shared_sigma_m: f64,
    /// The time since the newest observation.
    pub observation_age_s: f64,
    /// No radar has measured `altitude_m`. It follows from the slant ranges of several.
    pub is_altitude_inferred: bool,
    /// It is one radar's plot of an aircraft at its slant range, with the velocity of that plot.
    pub has_slant_velocity: bool,
    /// As for a `ReportedTrack`.
    pub is_steady: bool,
}

/// A local track that a cluster track names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Member {
    pub reporter: Reporter,
    /// `None` for a confirmed source, which the radar and the label of the cluster track identify.
    pub number: Option<TrackNumber>,
    pub ages: SourceAges,
}

/// One estimate that a head sends to the root.
///
/// | `label` | `members` | the estimate is that of |
/// |---|---|---|
/// | an ID | none | several confirmed sources of that track |
/// | an ID | one | that source alone |
/// | an ID | one or more, with `held_cycles` | new sources, which the head proposes for that track |
/// | none | one or more | new sources, which the head proposes as one target |
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClusterTrack {
    pub label: Option<TrackId>,
    pub estimate: Estimate,
    pub members: Vec<Member>,
}

/// Tracks of one head for the root. Any subset of `tracks` is a valid report.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClusterReport {
    pub cycle: Cycle,
    /// The origin of the plane of `tracks`.
    pub origin: FixedPoint,
    pub tracks: Vec<ClusterTrack>,
}

/// Tells the root what will not arrive in the cycle of a report, so that it need not wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Absence {
    /// An event of the source log, ahead of the request. The list of this cycle is the first without the track.
    Ended { radar: NodeId, boot: Boot, end: SourceEnd },
    /// The source of this label has begun to coast.
    Coasting(TrackId),
    /// This radar omits its label request of the cycle, and its last one still describes it.
    Request(NodeId),
    /// For the head only: a sample of the new tracks that wait for their turn, as a quantized position.
    Waiting([i16; 2]),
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
