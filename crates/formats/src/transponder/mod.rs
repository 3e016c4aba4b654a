//! The messages of AIS and ADS-B receivers.

mod ais;
mod base_station;
mod encoder;
mod error;
mod format;
mod position;

pub use self::{
    ais::AisDecoder,
    base_station::BaseStationDecoder,
    encoder::encode_self_report,
    error::{MAX_LINES_PER_SECOND, TransponderError},
    format::TransponderFormat,
};
