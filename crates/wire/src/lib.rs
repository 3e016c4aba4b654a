//! Binary encodings of reports, messages and pictures.

pub mod bits;
mod error;
pub mod messages;
mod picture;
#[cfg(any(test, feature = "samples"))]
mod protocol_fixtures;
mod report;
pub mod segment;
pub mod stream;

pub use error::{CLUSTER_MESSAGE_TAG, DecodeError};
pub use picture::*;
#[cfg(any(test, feature = "samples"))]
pub use protocol_fixtures::list_protocol_fixtures;
pub use report::*;
