//! ASTERIX CAT062 system tracks and CAT065 service status. `docs/formats.md` lists the items.

mod cat062;
mod cat065;
mod common;
mod decoder;
mod identity;
mod layout;
mod output;
mod successors;

pub use cat062::{Altitude, AltitudeKind, MAX_AGE_S, SystemTrack, TrackStatus};
pub use cat065::ServiceStatus;
pub use common::{AsterixError, DataSource};
pub use decoder::{Record, decode_datagram};
pub use output::PictureEncoder;
