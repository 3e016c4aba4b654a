//! What a picture states about each radar.

use serde::{Deserialize, Serialize};

use crate::{DomainSet, FeedFault, FixedPoint, NodeId};

/// Whether an operator expects a radar to watch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Duty {
    #[default]
    OnDuty,
    OffDuty,
}

/// The area that one radar watches.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RadarCoverage {
    pub id: NodeId,
    /// `None` until the radar has reported a position.
    pub position: Option<FixedPoint>,
    pub range_m: u32,
    pub domains: DomainSet,
    /// Some of its altitudes are derived from air pressure, and are not geometric.
    #[serde(default)]
    pub has_barometric_altitude: bool,
    /// Its source with [`crate::UNIT_TRACK_NUMBER`] is its own platform.
    #[serde(default)]
    pub has_unit_track: bool,
    /// Cycles since the root last heard the radar, 0 if it did within the past second, or
    /// [`Self::NEVER_HEARD_AGE`].
    pub age_cycles: u32,
    pub feed_ok: bool,
    /// Why `feed_ok` is false, if the radar has reported a cause.
    pub feed_fault: Option<FeedFault>,
    pub duty: Duty,
}

impl RadarCoverage {
    /// The `age_cycles` of a declared radar that the root has never heard.
    pub const NEVER_HEARD_AGE: u32 = u32::MAX;

    /// Returns the entry of a declared radar that the root has never heard.
    pub fn create_unheard(id: NodeId) -> Self {
        Self {
            id,
            position: None,
            range_m: 0,
            domains: DomainSet::ALL,
            has_barometric_altitude: false,
            has_unit_track: false,
            age_cycles: Self::NEVER_HEARD_AGE,
            feed_ok: false,
            feed_fault: None,
            duty: Duty::OnDuty,
        }
    }

    /// Returns the entry of a radar that watches both domains in this cycle.
    pub fn create_watching(id: NodeId, position: FixedPoint, range_m: u32) -> Self {
        let position = Some(position);
        Self { position, range_m, age_cycles: 0, feed_ok: true, ..Self::create_unheard(id) }
    }
}
