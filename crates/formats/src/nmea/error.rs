//! Why a sentence is rejected.

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum NmeaError {
    #[error("a line is not an NMEA sentence of the form $ADDRESS,... or $ADDRESS,...*hh")]
    Framing,
    #[error("an NMEA sentence has checksum {stated:02X}; expected {computed:02X}")]
    Checksum { stated: u8, computed: u8 },
    #[error("a tag block is cut off, or lacks the right checksum")]
    TagBlock,
    #[error("a TTD structure is cut off, or has a protocol version above 1")]
    Structure,
    #[error("field {index} of {address} holds {text:?}, which is missing or invalid")]
    Field { address: String, index: usize, text: String },
}
