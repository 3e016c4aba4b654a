//! The exchange in which a radar reports its ended tracks and learns its labels.
//!
//! The radar drives it with one request a cycle. Any request or reply may be lost or repeated. If
//! the two tables still differ, their digests do, and the radar uploads its table.

use serde::{Deserialize, Serialize};
use trackmesh_types::{
    Alignment, Boot, Cycle, DomainSet, FixedPoint, RadarHealth, Scope, Track, TrackId, TrackNumber,
};

/// A position in the sequence of one radar's bindings, ordered by their last change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LabelCursor {
    pub changed: Cycle,
    pub number: TrackNumber,
}

impl LabelCursor {
    /// Returns the cursor that follows every change up to `cycle`.
    pub(crate) fn after_cycle(cycle: Cycle) -> Self {
        Self { changed: cycle, number: TrackNumber::MAX }
    }
}

/// A local track that the list of some cycle lacked for the first time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EndedSource {
    pub number: TrackNumber,
    /// Counts back from the cycle of the request.
    pub cycles_ago: u32,
}

/// What a radar reports about its sensor.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct SensorState {
    pub position: FixedPoint,
    pub range_m: u32,
    pub domains: DomainSet,
    pub track_count: u32,
    /// The radar has had only its first few lists, and they were empty. Its next may hold many tracks.
    pub is_starting: bool,
    /// Of the oldest observation in the list, rounded up.
    pub max_observation_age_s: u32,
    pub health: RadarHealth,
    /// From the `SensorProfile`, for the `RadarCoverage`.
    pub has_barometric_altitude: bool,
    /// The correction of the list.
    pub alignment: Option<Alignment>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SyncRequest {
    pub sequence: u32,
    pub cycle: Cycle,
    pub boot: Boot,
    /// `None` until the feed has given a position.
    pub sensor: Option<SensorState>,
    /// The scope that last updated the labels of the radar.
    pub scope: Option<Scope>,
    pub cursor: Option<LabelCursor>,
    pub ended: Vec<EndedSource>,
    /// A track has no label yet, and the next picture is the last that may leave it out.
    pub has_overdue_track: bool,
    /// Without a `cursor`, every label of the radar. With one, which is then that of the global
    /// scope, only the labels that partitions have changed.
    pub upload: Option<Vec<(TrackNumber, TrackId)>>,
    /// The labelled tracks that have just ended, each as of its last cycle. Only a partition root
    /// that the radar is joining gets them, since it needs their data to resume them.
    pub last_states: Vec<(Cycle, Track)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LabelUpdate {
    /// The sequence number of the request.
    pub sequence: u32,
    pub scope: Scope,
    /// The newest picture whose IDs may be disclosed.
    pub version: Cycle,
    /// The sender packs these separately.
    #[serde(skip)]
    pub changes: Vec<(TrackNumber, TrackId)>,
    /// The sources to send with their own estimates from now on, sorted. Packed like `changes`.
    #[serde(skip)]
    pub tentative_numbers: Vec<TrackNumber>,
    /// Set if more changes follow the last one in `changes`.
    pub continuation: Option<LabelCursor>,
    /// The digest of all labels after `changes`, unless a later change is pending.
    pub digest: Option<u32>,
    /// The root merge does not know the labels that the upload left out.
    pub needs_all_labels: bool,
    /// The tracks whose data has not arrived lately. The next report bypasses the heads with them,
    /// and with the tracks that are overdue for a label. `None` forbids both.
    pub direct_numbers: Option<Vec<TrackNumber>>,
    /// Replaces the correction of the radar's lists. `Alignment::default()` removes it.
    pub alignment: Option<Alignment>,
}

/// Returns a digest that does not depend on the order of `labels`.
pub(crate) fn compute_label_digest(labels: impl Iterator<Item = (TrackNumber, TrackId)>) -> u32 {
    const MULTIPLIER: u64 = 0x9E37_79B9_7F4A_7C15;
    let hash = |(number, label): (TrackNumber, TrackId)| {
        let mixed = (label.0 ^ u64::from(number) << 40).wrapping_mul(MULTIPLIER);
        ((mixed ^ mixed >> 29).wrapping_mul(MULTIPLIER) >> 32) as u32
    };
    labels.map(hash).fold(0, u32::wrapping_add)
}
