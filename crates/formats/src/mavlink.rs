//! Own position from the GLOBAL_POSITION_INT messages of an autopilot, in MAVLink 1 or 2.

use trackmesh_types::GeoPoint;

use crate::nmea::Navigation;

const VERSION_1_MAGIC: u8 = 0xfe;
const VERSION_2_MAGIC: u8 = 0xfd;
const MESSAGE_ID: u8 = 33;
/// The checksum of the message definition, which ends the input of the checksum of a frame.
const CRC_EXTRA: u8 = 104;
const PAYLOAD_BYTES: usize = 28;
const CHECKSUM_BYTES: usize = 2;
/// That of MAVLink 2 without the signature, which is not verified.
const MAX_FRAME_BYTES: usize = 10 + PAYLOAD_BYTES + CHECKSUM_BYTES;
const MAX_HEADING_CDEG: u16 = 36_000;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct VehiclePosition {
    pub system_id: u8,
    pub navigation: Navigation,
}

/// Searches a byte stream for position frames. The checksum of any other frame needs its message
/// definition, so its length is not trusted.
#[derive(Default)]
pub struct MavlinkScanner {
    /// The end of the stream, which can be the start of a frame.
    tail: Vec<u8>,
}

impl MavlinkScanner {
    /// Returns the positions whose frames `bytes` completes.
    pub fn add_bytes(&mut self, bytes: &[u8]) -> Vec<VehiclePosition> {
        self.tail.extend(bytes);
        let (mut positions, mut start, mut last_frame_end) = (Vec::new(), 0, 0);
        while start < self.tail.len() {
            match split_frame(&self.tail[start..]) {
                Some((system_id, payload, length)) => {
                    positions.extend(decode_payload(system_id, payload));
                    start += length;
                    last_frame_end = start;
                }
                None => start += 1,
            }
        }
        self.tail.drain(..last_frame_end.max(self.tail.len().saturating_sub(MAX_FRAME_BYTES)));
        positions
    }
}

/// Returns the system ID, the payload and the length of a position frame at the start of `bytes`.
fn split_frame(bytes: &[u8]) -> Option<(u8, &[u8], usize)> {
    let (length, system_id, header_bytes) = match *bytes {
        [VERSION_1_MAGIC, length, _, system_id, _, MESSAGE_ID, ..] => (length, system_id, 6),
        [VERSION_2_MAGIC, length, _, _, _, system_id, _, MESSAGE_ID, 0, 0, ..] => {
            (length, system_id, 10)
        }
        _ => return None,
    };
    let end = header_bytes + Some(usize::from(length)).filter(|&length| length <= PAYLOAD_BYTES)?;
    let checksum = u16::from_le_bytes(*bytes.get(end..)?.first_chunk()?);
    (checksum == compute_checksum(&bytes[1..end]))
        .then(|| (system_id, &bytes[header_bytes..end], end + CHECKSUM_BYTES))
}

/// CRC-16/MCRF4XX of a position frame, from its second byte to the end of its payload.
pub fn compute_checksum(bytes: &[u8]) -> u16 {
    bytes.iter().chain([&CRC_EXTRA]).fold(0xffff, |crc, &byte| {
        (0..8).fold(crc ^ u16::from(byte), |crc, _| (crc >> 1) ^ ((crc & 1) * 0x8408))
    })
}

/// Returns `None` for 0° N 0° E, which an autopilot sends until its first fix.
fn decode_payload(system_id: u8, truncated: &[u8]) -> Option<VehiclePosition> {
    // MAVLink 2 omits the trailing zeros.
    let mut payload = [0; PAYLOAD_BYTES];
    payload[..truncated.len()].copy_from_slice(truncated);
    let [lat_deg, lon_deg] =
        [1, 2].map(|index| f64::from(i32::from_le_bytes(payload.as_chunks().0[index])) / 1e7);
    let [north, east, heading] = [10, 11, 13].map(|index| payload.as_chunks().0[index]);
    let (position, heading_cdeg) = (GeoPoint { lat_deg, lon_deg }, u16::from_le_bytes(heading));
    let navigation = Navigation {
        position: Some(position),
        velocity_mps: Some([east, north].map(|bytes| f64::from(i16::from_le_bytes(bytes)) / 100.0)),
        heading_deg: (heading_cdeg <= MAX_HEADING_CDEG).then(|| f64::from(heading_cdeg) / 100.0),
        ..Navigation::default()
    };
    (position.is_valid() && [lat_deg, lon_deg] != [0.0; 2])
        .then_some(VehiclePosition { system_id, navigation })
}
