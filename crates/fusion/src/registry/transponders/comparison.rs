//! The result of comparing one fix with one radar track.

use crate::registry::track::Handle;

/// What the age of a fix allows a comparison to show.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FixKind {
    /// Its successor follows within a minute.
    Frequent,
    /// Of a ship at rest, which would report its departure. It holds until its successor is overdue.
    Rare,
    /// It is too old to rule out a track, since the target may have manoeuvred unseen.
    Late,
}

/// The fit of one fix and one radar track.
#[derive(Clone, Copy, Debug)]
pub struct Comparison {
    pub track: Handle,
    /// Otherwise the track is a prediction, and the comparison is no evidence.
    pub has_data: bool,
    /// The log-likelihood ratio that the track is the transmitter, against its being another target
    /// while no radar holds the transmitter.
    pub score: f64,
    pub cost: f64,
    /// The cost if the fix had the position of the track.
    pub velocity_cost: f64,
    /// From the fix to the track.
    pub offset_m: [f64; 2],
    pub velocity_offset_mps: [f64; 2],
    pub velocity_variance: f64,
    /// The largest offset that those errors and the stated length explain.
    pub max_offset_m: f64,
    /// The lower of the two speeds.
    pub speed_mps: f64,
    /// The transmitter is an aircraft, and the track may be a vessel.
    pub is_cross_domain: bool,
    /// The fix was delayed, and is compared with the state that the track had at its time.
    pub is_past: bool,
}
