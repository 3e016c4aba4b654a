//! What the categories share: the block header, the data source and the errors.

use std::fmt;

use serde::Deserialize;

pub(super) const CATEGORY_TRACKS: u8 = 62;
pub(super) const CATEGORY_SERVICE: u8 = 65;
pub(super) const BLOCK_HEADER_BYTES: usize = 3;
pub(super) const TIME_UNIT_S: f64 = 1.0 / 128.0;

/// The system area code and the system identification code of a sender.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DataSource {
    pub sac: u8,
    pub sic: u8,
}

impl fmt::Display for DataSource {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "SAC {} SIC {}", self.sac, self.sic)
    }
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum AsterixError {
    #[error("the length of an ASTERIX data block does not fit its datagram")]
    BlockLength,
    #[error("a record does not follow CAT062 editions 1.16 to 1.21 at field reference number {0}")]
    Layout(usize),
    #[error("a CAT062 record lacks item I062/{0}")]
    MissingItem(&'static str),
    #[error("a record does not follow CAT065")]
    ServiceLayout,
}

impl AsterixError {
    /// Returns whether this error of `datagram` has cost CAT062 records.
    pub fn is_in_tracks(&self, datagram: &[u8]) -> bool {
        matches!(self, Self::Layout(_) | Self::MissingItem(_))
            || datagram.first() == Some(&CATEGORY_TRACKS)
    }
}
