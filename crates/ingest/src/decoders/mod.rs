//! The decoders of a track feed. A new format needs one file here, and one entry in the runtime's
//! `FeedConfig`.

mod cat062;
mod datagram;
mod interface;
mod mavlink;
mod monosensor;
mod nmea;

pub use self::{
    cat062::Cat062Decoder, interface::Decoder, mavlink::MavlinkDecoder,
    monosensor::MonosensorDecoder, nmea::NmeaDecoder,
};
