//! Splits a datagram into its records.

use super::{
    ServiceStatus, SystemTrack, cat010, cat048, cat062, cat065,
    common::{AsterixError, BLOCK_HEADER_BYTES, CATEGORY_SERVICE, CATEGORY_TRACKS, SOURCE_010},
    layout::{Fields, Layout, RECORD, SERVICE_RECORD, read_first_field},
    sensor_record::SensorRecord,
};

#[derive(Clone, Debug, PartialEq)]
pub enum Record {
    Track(Box<SystemTrack>),
    Service(ServiceStatus),
}

/// A datagram of which a part cannot be decoded.
#[derive(Debug, PartialEq, thiserror::Error)]
#[error("{cause}")]
pub struct DatagramError<T> {
    /// The first error.
    pub cause: AsterixError,
    /// The records that no error affects.
    pub records: Vec<T>,
}

pub type DatagramResult<T> = Result<Vec<T>, DatagramError<T>>;

/// Returns the records of the CAT062 and CAT065 data blocks of `datagram`, and skips the others.
pub fn decode_datagram(datagram: &[u8]) -> DatagramResult<Record> {
    let profiles = [(CATEGORY_TRACKS, RECORD), (CATEGORY_SERVICE, SERVICE_RECORD)];
    decode_records(datagram, &profiles, |category, fields| match category {
        CATEGORY_TRACKS => Ok(Some(Record::Track(cat062::decode_record(fields)?.into()))),
        _ => cat065::decode_record(fields).map(Record::Service).map(Some),
    })
}

/// Like `decode_datagram`, for CAT048 and CAT034.
pub fn decode_cat048_datagram(datagram: &[u8]) -> DatagramResult<SensorRecord> {
    let profiles = [
        (cat048::CATEGORY_TARGETS, cat048::TARGET_RECORD),
        (cat048::CATEGORY_SERVICE, cat048::SERVICE_RECORD),
    ];
    decode_records(datagram, &profiles, |category, fields| match category {
        cat048::CATEGORY_TARGETS => cat048::decode_target(fields).map(Some),
        _ => cat048::decode_status(fields).map(Some),
    })
}

/// Like `decode_datagram`, for CAT010.
pub fn decode_cat010_datagram(datagram: &[u8]) -> DatagramResult<SensorRecord> {
    let profiles = [(cat010::CATEGORY, cat010::RECORD)];
    decode_records(datagram, &profiles, |_, fields| cat010::decode_record(fields).map(Some))
}

/// Passes each record whose category is in `profiles` to `decode`, with that category.
pub(super) fn decode_records<T>(
    mut datagram: &[u8],
    profiles: &[(u8, &[Layout])],
    decode: impl Fn(u8, &Fields<'_>) -> Result<Option<T>, AsterixError>,
) -> DatagramResult<T> {
    let (mut records, mut first_error) = (Vec::new(), None);
    loop {
        let Some((category, mut content)) = take_block(&mut datagram) else {
            first_error.get_or_insert(AsterixError::BlockLength);
            break;
        };
        let profile = profiles.iter().find(|profile| profile.0 == category);
        let (block_start_index, mut last_source) = (records.len(), None);
        while let Some((_, layouts)) = profile.filter(|_| !content.is_empty()) {
            let source = read_first_field(content);
            match Fields::take(&mut content, layouts) {
                Ok(fields) => {
                    last_source = fields.get_array::<2>(SOURCE_010);
                    match decode(category, &fields) {
                        Ok(record) => records.extend(record),
                        Err(error) => first_error = first_error.or(Some(error)),
                    }
                }
                Err(number) => {
                    // In another profile, the earlier records were misread too. They were not if
                    // this one starts with their data source.
                    if source.is_none() || source != last_source {
                        records.truncate(block_start_index);
                    }
                    first_error.get_or_insert(AsterixError::Layout(category, number));
                    break;
                }
            }
        }
        if datagram.is_empty() {
            break;
        }
    }
    match first_error {
        Some(cause) => Err(DatagramError { cause, records }),
        None => Ok(records),
    }
}

/// Takes a data block from the start of `datagram`, and returns its category and its records.
fn take_block<'a>(datagram: &mut &'a [u8]) -> Option<(u8, &'a [u8])> {
    let &[category, high, low] = datagram.first_chunk()?;
    let block = datagram.split_off(..usize::from(u16::from_be_bytes([high, low])))?;
    Some((category, block.get(BLOCK_HEADER_BYTES..)?))
}
