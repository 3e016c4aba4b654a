//! The limit on the rows of one message.

use crate::{DecodeError, bits::BitReader};

/// Bounds the allocation of a decoder, since a column of equal values takes no bits per row.
pub(super) const MAX_ROW_COUNT: usize = 4096;

pub(crate) fn read_row_count(reader: &mut BitReader) -> Result<usize, DecodeError> {
    let row_count = reader.read_integer("row count")?;
    if row_count > MAX_ROW_COUNT {
        return Err(DecodeError::InvalidField("row count"));
    }
    Ok(row_count)
}
