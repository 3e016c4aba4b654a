//! Why a sensor cannot use a message.

use trackmesh_types::{FeedFault, TrackNumber};

use trackmesh_formats::{
    asterix::{AsterixError, DataSource},
    nmea::NmeaError,
};

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum SensorError {
    #[error(transparent)]
    Asterix(#[from] AsterixError),
    #[error(transparent)]
    Nmea(#[from] NmeaError),
    #[error("track {number} needs {quantity}, and the feed has no recent one")]
    Missing { number: TrackNumber, quantity: &'static str, cause: FeedFault },
    #[error(
        "the time of track {number} is {offset_s:.1} s from the clock of this node; synchronize \
         the clocks, or set feed.sensor.latency_s, or feed.sensor.clock to \"gps\" or \"arrival\""
    )]
    Time { number: TrackNumber, offset_s: f64 },
    #[error(
        "own position or heading alternates between two values, from senders with the same \
         address and talker; remove one of them from the feed"
    )]
    AmbiguousNavigation,
    #[error(
        "the feed has too many senders or tracks; select one with feed.sensor.source or feed.sensor.sender"
    )]
    Capacity,
    #[error(
        "{0} sends plots without a track number, and Trackmesh forms no tracks from plots; connect \
         the output of the sensor's tracker"
    )]
    Plots(DataSource),
    #[error(
        "target {number} has status L and keeps moving; if the radar marks the targets that match \
         AIS in this way, as radar_pi does, set feed.sensor.lost_status_is_tracked = true"
    )]
    LostTargetMoves { number: TrackNumber },
}

impl SensorError {
    /// Returns the fault of a feed whose every target has this error.
    pub fn get_cause(&self) -> FeedFault {
        match self {
            Self::Asterix(_) => FeedFault::UndecodableData,
            Self::Nmea(_) | Self::LostTargetMoves { .. } => FeedFault::TargetsRejected,
            Self::Plots(_) => FeedFault::PlotsWithoutTracks,
            Self::Missing { cause, .. } => *cause,
            Self::Time { offset_s, .. } if *offset_s > 0.0 => FeedFault::ClockAhead,
            Self::Time { .. } => FeedFault::StaleData,
            Self::AmbiguousNavigation | Self::Capacity => FeedFault::AmbiguousSender,
        }
    }
}
