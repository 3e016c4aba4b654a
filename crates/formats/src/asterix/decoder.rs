//! Splits a datagram into its records.

use super::{
    ServiceStatus, SystemTrack, cat062, cat065,
    common::{AsterixError, BLOCK_HEADER_BYTES, CATEGORY_SERVICE, CATEGORY_TRACKS},
    layout::{Fields, RECORD, SERVICE_RECORD},
};

#[derive(Clone, Debug, PartialEq)]
pub enum Record {
    Track(Box<SystemTrack>),
    Service(ServiceStatus),
}

/// Returns the records of the CAT062 and CAT065 data blocks of `datagram`, and skips the others.
pub fn decode_datagram(mut datagram: &[u8]) -> Result<Vec<Record>, AsterixError> {
    let mut records = Vec::new();
    loop {
        let &[category, high, low] = datagram.first_chunk().ok_or(AsterixError::BlockLength)?;
        let block = datagram.split_off(..usize::from(u16::from_be_bytes([high, low])));
        let content = block.and_then(|block| block.get(BLOCK_HEADER_BYTES..));
        let mut content = content.ok_or(AsterixError::BlockLength)?;
        while category == CATEGORY_TRACKS && !content.is_empty() {
            let fields = Fields::take(&mut content, RECORD).map_err(AsterixError::Layout)?;
            records.push(Record::Track(cat062::decode_record(&fields)?.into()));
        }
        while category == CATEGORY_SERVICE && !content.is_empty() {
            let fields =
                Fields::take(&mut content, SERVICE_RECORD).or(Err(AsterixError::ServiceLayout))?;
            records.push(Record::Service(cat065::decode_record(&fields)?));
        }
        if datagram.is_empty() {
            return Ok(records);
        }
    }
}
