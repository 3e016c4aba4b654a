//! Own position from the GLOBAL_POSITION_INT messages of an autopilot, in MAVLink 1 or 2.

use std::collections::BTreeMap;

use trackmesh_types::GeoPoint;

use crate::nmea::Navigation;

const VERSION_1_MAGIC: u8 = 0xfe;
const VERSION_2_MAGIC: u8 = 0xfd;
const CHECKSUM_BYTES: usize = 2;
/// That of GPS2_RAW, the longest message that is read.
const MAX_PAYLOAD_BYTES: usize = 57;
/// That of MAVLink 2 without the signature, which is not verified.
const MAX_FRAME_BYTES: usize = 10 + MAX_PAYLOAD_BYTES + CHECKSUM_BYTES;
/// GPS_FIX_TYPE_2D_FIX.
const MIN_FIX_TYPE: u8 = 2;
/// The fix of a receiver that has been silent for longer does not outweigh another that has none.
const RECEIVER_TIMEOUT_MS: u32 = 5000;
/// A position has a resolution of 1 cm, so one that outlasts this much stated travel is frozen.
const MAX_FROZEN_DISTANCE_M: f64 = 30.0;
const MIN_FROZEN_SPEED_MPS: f64 = 1.0;
const MAX_HEADING_CDEG: u16 = 36_000;

#[derive(Clone, Copy, PartialEq)]
struct MessageType {
    id: u8,
    /// The checksum of the message definition, which ends the input of the checksum of a frame.
    crc_extra: u8,
    /// The index of `fix_type` in the payload.
    fix_type_index: Option<usize>,
}

const GLOBAL_POSITION_INT: MessageType =
    MessageType { id: 33, crc_extra: 104, fix_type_index: None };
const GPS_RAW_INT: MessageType = MessageType { id: 24, crc_extra: 24, fix_type_index: Some(28) };
const GPS2_RAW: MessageType = MessageType { id: 124, crc_extra: 87, fix_type_index: Some(32) };

struct Frame {
    system_id: u8,
    message_type: MessageType,
    /// With the trailing zeros that MAVLink 2 omits.
    payload: [u8; MAX_PAYLOAD_BYTES],
    length: usize,
}

/// An autopilot streams its last position also without a fix.
#[derive(Default)]
struct FixState {
    /// By receiver: whether its last message had a fix, and the `time_boot_ms` of the next position.
    receivers: [Option<(bool, Option<u32>)>; 2],
    /// The last position, and the `time_boot_ms` since which it has been stated with a speed.
    last_position: Option<(GeoPoint, u32)>,
}

impl FixState {
    /// Records the position of `navigation`, and returns whether it is current.
    fn check_position(&mut self, boot_time_ms: u32, navigation: &Navigation) -> bool {
        let speed_mps = navigation.velocity_mps.map_or(0.0, |[east, north]| east.hypot(north));
        let repeated = self.last_position.filter(|&(position, _)| {
            Some(position) == navigation.position && speed_mps >= MIN_FROZEN_SPEED_MPS
        });
        let start_ms = repeated.map_or(boot_time_ms, |(_, start_ms)| start_ms);
        self.last_position = navigation.position.map(|position| (position, start_ms));
        let distance_m = speed_mps * f64::from(boot_time_ms.saturating_sub(start_ms)) / 1e3;
        self.check_receivers(boot_time_ms) && distance_m <= MAX_FROZEN_DISTANCE_M
    }

    /// Returns whether a receiver has a recent fix, or none has stated that it lacks one.
    fn check_receivers(&mut self, boot_time_ms: u32) -> bool {
        let (mut has_recent_fix, mut lacks_fix) = (false, false);
        for (has_fix, time_ms) in self.receivers.iter_mut().flatten() {
            let age_ms = boot_time_ms.abs_diff(*time_ms.get_or_insert(boot_time_ms));
            has_recent_fix |= *has_fix && age_ms <= RECEIVER_TIMEOUT_MS;
            lacks_fix |= !*has_fix;
        }
        has_recent_fix || !lacks_fix
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct VehiclePosition {
    pub system_id: u8,
    pub navigation: Navigation,
}

/// Searches a byte stream for position and GNSS frames. The checksum of any other frame needs its message
/// definition, so its length is not trusted.
#[derive(Default)]
pub struct MavlinkScanner {
    /// The end of the stream, which can be the start of a frame.
    tail: Vec<u8>,
    /// By system ID.
    fix_states: BTreeMap<u8, FixState>,
}

impl MavlinkScanner {
    /// Returns the positions whose frames `bytes` completes.
    pub fn add_bytes(&mut self, bytes: &[u8]) -> Vec<VehiclePosition> {
        self.tail.extend(bytes);
        let (mut positions, mut start, mut last_frame_end) = (Vec::new(), 0, 0);
        while start < self.tail.len() {
            match split_frame(&self.tail[start..]) {
                Some(frame) => {
                    positions.extend(self.apply_frame(&frame));
                    start += frame.length;
                    last_frame_end = start;
                }
                None => start += 1,
            }
        }
        self.tail.drain(..last_frame_end.max(self.tail.len().saturating_sub(MAX_FRAME_BYTES)));
        positions
    }

    /// Without a fix, a position frame states only the heading.
    fn apply_frame(&mut self, frame: &Frame) -> Option<VehiclePosition> {
        let &Frame { system_id, message_type, ref payload, .. } = frame;
        let state = self.fix_states.entry(system_id).or_default();
        if let Some(index) = message_type.fix_type_index {
            let has_fix = payload[index] >= MIN_FIX_TYPE;
            state.receivers[usize::from(message_type == GPS2_RAW)] = Some((has_fix, None));
            return None;
        }
        let mut navigation = decode_position(payload)?;
        if !state.check_position(u32::from_le_bytes(payload.as_chunks().0[0]), &navigation) {
            (navigation.position, navigation.velocity_mps) = (None, None);
        }
        Some(VehiclePosition { system_id, navigation })
    }
}

/// Returns the frame at the start of `bytes`, if it is of a message that is read.
fn split_frame(bytes: &[u8]) -> Option<Frame> {
    let (length, system_id, id, header_bytes) = match *bytes {
        [VERSION_1_MAGIC, length, _, system_id, _, id, ..] => (length, system_id, id, 6),
        [VERSION_2_MAGIC, length, _, _, _, system_id, _, id, 0, 0, ..] => {
            (length, system_id, id, 10)
        }
        _ => return None,
    };
    let message_type =
        [GLOBAL_POSITION_INT, GPS_RAW_INT, GPS2_RAW].into_iter().find(|it| it.id == id)?;
    let (mut payload, end) = ([0; MAX_PAYLOAD_BYTES], header_bytes + usize::from(length));
    payload.get_mut(..length.into())?.copy_from_slice(bytes.get(header_bytes..end)?);
    let checksum = u16::from_le_bytes(*bytes[end..].first_chunk()?);
    (checksum == compute_frame_checksum(&bytes[1..end], message_type.crc_extra)).then_some(Frame {
        system_id,
        message_type,
        payload,
        length: end + CHECKSUM_BYTES,
    })
}

/// CRC-16/MCRF4XX of a position frame, from its second byte to the end of its payload.
pub fn compute_checksum(bytes: &[u8]) -> u16 {
    compute_frame_checksum(bytes, GLOBAL_POSITION_INT.crc_extra)
}

fn compute_frame_checksum(bytes: &[u8], crc_extra: u8) -> u16 {
    bytes.iter().chain([&crc_extra]).fold(0xffff, |crc, &byte| {
        (0..8).fold(crc ^ u16::from(byte), |crc, _| (crc >> 1) ^ ((crc & 1) * 0x8408))
    })
}

/// Returns `None` for 0° N 0° E, which an autopilot sends until its first fix.
fn decode_position(payload: &[u8]) -> Option<Navigation> {
    let [lat_deg, lon_deg] =
        [1, 2].map(|index| f64::from(i32::from_le_bytes(payload.as_chunks().0[index])) / 1e7);
    let [north, east, heading] = [10, 11, 13].map(|index| payload.as_chunks().0[index]);
    let (position, heading_cdeg) = (GeoPoint { lat_deg, lon_deg }, u16::from_le_bytes(heading));
    let navigation = Navigation {
        position: Some(position),
        altitude_m: Some(f64::from(i32::from_le_bytes(payload.as_chunks().0[3])) / 1e3),
        velocity_mps: Some([east, north].map(|bytes| f64::from(i16::from_le_bytes(bytes)) / 100.0)),
        heading_deg: (heading_cdeg <= MAX_HEADING_CDEG).then(|| f64::from(heading_cdeg) / 100.0),
        ..Navigation::default()
    };
    (position.is_valid() && [lat_deg, lon_deg] != [0.0; 2]).then_some(navigation)
}
