//! The replicated state behind edits, alarms, corrections and identities, which no client shows.

use serde::{Deserialize, Serialize};

use crate::{Alignment, Boot, Cycle, EditError, FixedPoint, NodeId, Record, Table, TrackId};

/// Part of each whole global picture, so that any leader continues from the same state.
///
/// The picture encoding holds the records in postcard: a new field changes the archive format.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ControlState {
    /// The requests that were applied or refused after `expired_outcome_cycle`.
    pub outcomes: Table<EditOutcome>,
    /// The cycle of the newest outcome that has left `outcomes`.
    pub expired_outcome_cycle: Option<Cycle>,
    /// The recent merges, each with the surviving ID.
    pub merges: Table<TrackEvent<TrackId>>,
    /// The marks that officers have removed recently.
    pub mark_removals: Table<TrackEvent<()>>,
    /// The last fresh positions of the stale tracks that may cross an alarm zone.
    pub fresh_positions: Table<TrackEvent<FixedPoint>>,
    /// The bits of the alarm zones that a track has entered on its path to this picture.
    pub zone_crossings: Table<TrackEvent<u64>>,
    /// The bits of the alarm zones whose shape or filter was changed in this picture.
    pub changed_zone_bits: u64,
    /// The cycles without a picture before this picture, and before each of its three predecessors.
    pub skipped_cycle_counts: [u32; 4],
    /// The corrections of the misaligned radars.
    pub corrections: Table<SavedCorrection>,
    /// One for each track that shows a transponder.
    pub transponders: Table<SavedTransponder>,
    /// One for each track that shows a callsign or a squawk.
    pub statements: Table<SavedStatements>,
    /// The newest observation of each stale track whose `observation_age_s` is that of older sources.
    pub last_observations: Table<TrackEvent<()>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SavedCorrection {
    pub radar: NodeId,
    pub boot: Boot,
    /// The cycle since which `boot` applies it, or `None` if `boot` has yet to.
    pub applied_since: Option<Cycle>,
    /// From `Alignment::to_codes`, or `None` without a gross correction.
    pub codes: Option<[i32; 3]>,
    /// The same for a gross error that the bias estimate of the radar corrects.
    pub bias_codes: Option<[i32; 3]>,
    /// While a jump is unresolved: the position of the radar without it, and the cycle before it.
    pub displaced_from: Option<(FixedPoint, Cycle)>,
}

impl Alignment {
    /// Returns the heading in 0.001°, and the east and north offsets in metres.
    pub fn to_codes(self) -> [i32; 3] {
        [self.heading_deg * 1e3, self.offset_m[0], self.offset_m[1]]
            .map(|value| value.round() as i32)
    }

    pub fn from_codes([heading_mdeg, east_m, north_m]: [i32; 3]) -> Self {
        Self { heading_deg: heading_mdeg as f32 / 1e3, offset_m: [east_m as f32, north_m as f32] }
    }
}

impl Record for SavedCorrection {
    fn get_key(&self) -> u64 {
        self.radar.0.into()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EditOutcome {
    /// Ascends in the order of application.
    pub sequence: u64,
    pub cycle: Cycle,
    pub origin: NodeId,
    pub request_id: u64,
    pub error: Option<EditError>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TrackEvent<T> {
    pub track: TrackId,
    pub cycle: Cycle,
    pub value: T,
}

impl Record for EditOutcome {
    fn get_key(&self) -> u64 {
        self.sequence
    }
}

impl<T: Clone + PartialEq> Record for TrackEvent<T> {
    fn get_key(&self) -> u64 {
        self.track.0
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SavedTransponder {
    pub track: TrackId,
    pub interval_s: u8,
    /// The cycle of its last fix. `None` if the track has the ages of that fix, or if fixes are
    /// at most 3 s apart, so that they do not change the record.
    pub fix_cycle: Option<Cycle>,
}

/// The periods in which the senders have stated the shown callsign and the shown squawk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SavedStatements {
    pub track: TrackId,
    pub transponder_periods: [Option<StatementPeriod>; 2],
    pub radar_periods: [Option<StatementPeriod>; 2],
}

/// From the first to the last known observation of one value of a field.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StatementPeriod {
    pub first_cycle: Cycle,
    pub duration_cycles: u32,
    /// The sender stated another value before `first_cycle`.
    pub is_change: bool,
}

impl StatementPeriod {
    pub fn get_last_cycle(self) -> Cycle {
        Cycle(self.first_cycle.0.saturating_add(self.duration_cycles.into()))
    }

    pub fn end_at_cycle(self, last_cycle: Cycle) -> Self {
        Self { duration_cycles: last_cycle.cycles_since(self.first_cycle) as u32, ..self }
    }
}

impl Record for SavedTransponder {
    fn get_key(&self) -> u64 {
        self.track.0
    }
}

impl Record for SavedStatements {
    fn get_key(&self) -> u64 {
        self.track.0
    }
}
