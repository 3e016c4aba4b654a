//! What the categories share: the block header, the data source and the errors.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::layout::Fields;

pub(super) const CATEGORY_TRACKS: u8 = 62;
pub(super) const CATEGORY_SERVICE: u8 = 65;
pub(super) const BLOCK_HEADER_BYTES: usize = 3;
/// The field reference number of item 010 in every category.
pub(super) const SOURCE_010: usize = 1;

/// The system area code and the system identification code of a sender.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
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
    #[error("a record follows no supported edition of CAT{0:03} at field reference number {1}")]
    Layout(u8, usize),
    #[error("a CAT{0:03} record lacks item I{0:03}/{1}")]
    MissingItem(u8, &'static str),
}

impl AsterixError {
    /// Returns whether this error of `datagram` has cost records of `category`.
    pub fn is_in_category(&self, category: u8, datagram: &[u8]) -> bool {
        matches!(*self, Self::Layout(own, _) | Self::MissingItem(own, _) if own == category)
            || datagram.first() == Some(&category)
    }
}

pub(super) fn decode_source(category: u8, fields: &Fields<'_>) -> Result<DataSource, AsterixError> {
    let [sac, sic] =
        fields.get_array(SOURCE_010).ok_or(AsterixError::MissingItem(category, "010"))?;
    Ok(DataSource { sac, sic })
}
