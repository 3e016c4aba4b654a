//! Binary encodings of reports, messages and pictures.

pub mod bits;
mod error;
pub mod messages;
mod picture;
mod report;
pub mod segment;
pub mod stream;

pub use error::{CLUSTER_MESSAGE_TAG, DecodeError};
pub use picture::*;
pub use report::*;
