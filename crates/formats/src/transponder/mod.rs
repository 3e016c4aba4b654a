//! The messages of AIS and ADS-B receivers.

mod ais;
mod base_station;
mod encoder;
mod error;
mod format;
mod position;
mod transmission;

pub(crate) use self::position::convert_position;
pub use self::{
    ais::AisDecoder,
    base_station::decode_base_station_line,
    encoder::encode_self_report,
    error::TransponderError,
    format::TransponderFormat,
    transmission::{DistressStatement, ReceiverStamp, Transmission},
};
