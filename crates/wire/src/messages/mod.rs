//! The explicit messages between nodes, in protobuf. A receiver skips the fields that it does not know.

pub mod crew_changes;
pub mod fleet;
pub mod frame;
pub mod heads;
pub mod pictures;
pub mod report_receipt;
pub mod slow_links;
pub mod source_log;
pub mod spool;
pub mod sync;
pub mod transponders;
pub mod zones;

use crate::DecodeError;

/// A message whose encoding needs no context.
pub trait WireMessage: Sized {
    fn to_bytes(&self) -> Vec<u8>;
    fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError>;
}

/// `field` names the value in the error.
pub fn narrow_integer<W, N: TryFrom<W>>(value: W, field: &'static str) -> Result<N, DecodeError> {
    N::try_from(value).map_err(|_| DecodeError::InvalidField(field))
}
