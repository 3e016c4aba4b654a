//! Splits a frame body into its packets and records.

use smallvec::SmallVec;

use super::{
    packet_record::{Hop, starts_with_packet, take_packet, take_value},
    records::{PacketHeader, RECORD_KIND_COUNT, Record},
};

/// The content of a frame, or of a series of segments.
#[derive(Debug, Default)]
pub struct Body<'a> {
    pub packets: SmallVec<[(PacketHeader, &'a [u8]); 2]>,
    pub records: SmallVec<[Record<'a>; 2]>,
    pub byte_count: usize,
}

/// Skips the records of later builds. Returns `None` if `bytes` is malformed.
pub fn parse_body(mut bytes: &[u8], hop: Hop) -> Option<Body<'_>> {
    let mut body = Body { byte_count: bytes.len(), ..Body::default() };
    while starts_with_packet(bytes) {
        body.packets.push(take_packet(&mut bytes, hop)?);
    }
    while let Some(&tag) = bytes.first() {
        if tag < RECORD_KIND_COUNT {
            body.records.push(take_value(&mut bytes)?);
        } else if starts_with_packet(bytes) {
            return None;
        } else {
            take_value::<(u8, &[u8])>(&mut bytes)?;
        }
    }
    Some(body)
}

#[cfg(test)]
mod tests;
