//! The ASTERIX categories of trackers, radars and ADS-B stations. `docs/formats.md` lists the items.

mod cat010;
mod cat021;
mod cat048;
mod cat062;
mod cat065;
mod common;
mod decoder;
mod identity;
mod layout;
mod output;
mod sensor_record;
mod successors;
mod values;

pub use cat021::Cat021Edition;
pub use cat062::{Altitude, AltitudeKind, MAX_AGE_S, SystemTrack, TrackStatus};
pub use cat065::ServiceStatus;
pub use common::{AsterixError, DataSource};
pub use decoder::{
    DatagramResult, Record, decode_cat010_datagram, decode_cat048_datagram, decode_datagram,
};
pub use output::PictureEncoder;
pub use sensor_record::{
    ReportedPosition, SensorRecord, SensorStatus, SiteStatement, TargetReport,
};
