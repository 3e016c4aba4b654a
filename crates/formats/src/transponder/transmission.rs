//! What one AIS message, BaseStation line or CAT021 record states.

use trackmesh_types::{Description, Distress, Fix, TransponderId, UnixTime};

#[derive(Clone, Debug, PartialEq)]
pub struct Transmission {
    pub id: TransponderId,
    pub stamp: Option<ReceiverStamp>,
    /// Its `distress` is `None`.
    pub fix: Option<Fix>,
    /// A velocity that applies to this and to the following positions of the address.
    pub velocity_dm_s: Option<[i16; 2]>,
    pub description: Description,
    pub distress: Option<DistressStatement>,
}

/// When the receiver heard a message, by its own clock.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ReceiverStamp {
    /// The true time is up to `resolution_s` later.
    Utc { time: UnixTime, resolution_s: f64 },
    /// A date and a time in an unstated time zone, read as if they were UTC.
    Local(UnixTime),
    /// Seconds since UTC midnight.
    TimeOfDay(f64),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DistressStatement {
    /// Holds for this fix alone. A beacon repeats its navigation status in each position.
    Status(Distress),
    /// Holds for the last fix and the following ones, since few messages repeat it.
    Declared(Distress),
    Revoked,
}
