//! The explicit messages between nodes. A receiver skips the fields that it does not know.
//!
//! They are protobuf, except the records of a `frame` and the `positional` messages.

pub mod clustering;
pub mod crew_changes;
pub mod edits;
pub mod fleet;
pub mod frame;
pub mod heads;
pub mod payload;
pub mod pictures;
pub mod positional;
pub mod replicas;
pub mod report_receipt;
pub mod slow_links;
pub mod source_log;
pub mod spool;
pub mod sync;
pub mod transponders;
pub mod wire_form;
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
