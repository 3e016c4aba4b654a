//! Why bytes cannot be decoded.

/// The first byte of every message between the clustering logic of two nodes.
pub const CLUSTER_MESSAGE_TAG: u8 = 0xC0;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error("the input ends before its last field")]
    Truncated,
    #[error("format version {0} is not supported")]
    UnsupportedVersion(u8),
    #[error("the field {0} has an invalid value")]
    InvalidField(&'static str),
    #[error("the message refers to an earlier one that has not arrived")]
    MissingBase,
}
