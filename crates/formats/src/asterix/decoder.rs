//! Splits a datagram into its records.

use super::{
    ServiceStatus, SystemTrack, cat010, cat048, cat062, cat065,
    common::{AsterixError, BLOCK_HEADER_BYTES, CATEGORY_SERVICE, CATEGORY_TRACKS},
    layout::{Fields, Layout, RECORD, SERVICE_RECORD},
    sensor_record::SensorRecord,
};

#[derive(Clone, Debug, PartialEq)]
pub enum Record {
    Track(Box<SystemTrack>),
    Service(ServiceStatus),
}

/// Returns the records of the CAT062 and CAT065 data blocks of `datagram`, and skips the others.
pub fn decode_datagram(datagram: &[u8]) -> Result<Vec<Record>, AsterixError> {
    let profiles = [(CATEGORY_TRACKS, RECORD), (CATEGORY_SERVICE, SERVICE_RECORD)];
    decode_records(datagram, &profiles, |category, fields| match category {
        CATEGORY_TRACKS => Ok(Record::Track(cat062::decode_record(fields)?.into())),
        _ => cat065::decode_record(fields).map(Record::Service),
    })
}

/// Like `decode_datagram`, for CAT048 and CAT034.
pub fn decode_cat048_datagram(datagram: &[u8]) -> Result<Vec<SensorRecord>, AsterixError> {
    let profiles = [
        (cat048::CATEGORY_TARGETS, cat048::TARGET_RECORD),
        (cat048::CATEGORY_SERVICE, cat048::SERVICE_RECORD),
    ];
    decode_records(datagram, &profiles, |category, fields| match category {
        cat048::CATEGORY_TARGETS => cat048::decode_target(fields),
        _ => cat048::decode_status(fields),
    })
}

/// Like `decode_datagram`, for CAT010.
pub fn decode_cat010_datagram(datagram: &[u8]) -> Result<Vec<SensorRecord>, AsterixError> {
    let profiles = [(cat010::CATEGORY, cat010::RECORD)];
    decode_records(datagram, &profiles, |_, fields| cat010::decode_record(fields))
}

/// Passes each record whose category is in `profiles` to `decode`, with that category.
pub(super) fn decode_records<T>(
    mut datagram: &[u8],
    profiles: &[(u8, &[Layout])],
    decode: impl Fn(u8, &Fields<'_>) -> Result<T, AsterixError>,
) -> Result<Vec<T>, AsterixError> {
    let mut records = Vec::new();
    loop {
        let &[category, high, low] = datagram.first_chunk().ok_or(AsterixError::BlockLength)?;
        let block = datagram.split_off(..usize::from(u16::from_be_bytes([high, low])));
        let content = block.and_then(|block| block.get(BLOCK_HEADER_BYTES..));
        let mut content = content.ok_or(AsterixError::BlockLength)?;
        let profile = profiles.iter().find(|profile| profile.0 == category);
        while let Some((_, layouts)) = profile.filter(|_| !content.is_empty()) {
            let fields = Fields::take(&mut content, layouts);
            let fields = fields.map_err(|number| AsterixError::Layout(category, number))?;
            records.push(decode(category, &fields)?);
        }
        if datagram.is_empty() {
            return Ok(records);
        }
    }
}
