//! TTD: up to four tracked targets in one sentence, in the 6-bit encoding of IEC 61162-1.

use super::{
    error::NmeaError,
    fields::{Fields, KNOT_MPS, NAUTICAL_MILE_M},
};

const PAYLOAD_INDEX: usize = 4;
/// The characters of one structure of protocol version 0, which has 90 bits.
const STRUCTURE_LENGTH: usize = 15;
/// Those of version 1, which has 42 bits and holds the closest approach.
const APPROACH_STRUCTURE_LENGTH: usize = 7;
/// The value of a 12-bit field that is not available. As the heading, it marks a radar target.
const UNAVAILABLE: u16 = 4095;
const UNAVAILABLE_DISTANCE: u16 = 16383;
const MAX_ANGLE: u16 = 3600;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum PackedTarget {
    Tracked {
        number: u16,
        range_m: f64,
        /// Clockwise from true north.
        bearing_deg: f64,
        /// The speed in metres per second and the course in degrees, unless they are through the water.
        motion: Option<[f64; 2]>,
        is_motion_relative: bool,
    },
    /// The radar tracks it, but states no position.
    Unlocated {
        number: u16,
    },
    Lost {
        number: u16,
    },
    /// The rest of the sentence, from a structure that is cut off or of an unknown version.
    Undecodable,
}

/// Returns the radar targets that are tracked or have ended. `fields` keep the case of their letters.
pub(super) fn parse_packed_targets(fields: &Fields<'_>) -> Result<Vec<PackedTarget>, NmeaError> {
    let decode_character = |character| match character {
        b'0'..=b'W' => Some(character - b'0'),
        b'`'..=b'w' => Some(character - b'0' - 8),
        _ => None,
    };
    let codes: Option<Vec<_>> =
        fields.get_text(PAYLOAD_INDEX).bytes().map(decode_character).collect();
    let codes = codes.ok_or_else(|| fields.build_error(PAYLOAD_INDEX))?;
    let (mut rest, mut targets) = (&codes[..], Vec::new());
    // A last character can pad the payload to whole bytes.
    while rest.len() > 1 {
        match rest[0] >> 4 {
            0 if let Some(structure) = rest.split_off(..STRUCTURE_LENGTH) => {
                targets.extend(parse_structure(structure));
            }
            1 if rest.split_off(..APPROACH_STRUCTURE_LENGTH).is_some() => {}
            _ => {
                targets.push(PackedTarget::Undecodable);
                break;
            }
        }
    }
    Ok(targets)
}

fn parse_structure(codes: &[u8]) -> Option<PackedTarget> {
    let bits = codes.iter().fold(0, |bits, &code| bits << 6 | u128::from(code));
    let mut remaining_bits = 6 * STRUCTURE_LENGTH;
    let [
        _,
        number,
        bearing,
        speed,
        course,
        heading,
        status,
        is_test,
        distance,
        is_relative,
        is_through_water,
    ] = [2, 10, 12, 12, 12, 12, 3, 1, 14, 1, 1].map(|width| {
        remaining_bits -= width;
        (bits >> remaining_bits) as u16 & ((1 << width) - 1)
    });
    // Any other heading marks an AIS target, which no radar has measured. Its numbers can overlap.
    if heading != UNAVAILABLE || is_test == 1 {
        return None;
    }
    let has_motion =
        speed != UNAVAILABLE && course <= MAX_ANGLE && (is_relative == 1 || is_through_water == 0);
    match status {
        // Not tracking, or lost.
        0 | 2 => Some(PackedTarget::Lost { number }),
        // Acquiring, or reserved.
        1 | 3 => None,
        _ if bearing > MAX_ANGLE || distance == UNAVAILABLE_DISTANCE => {
            Some(PackedTarget::Unlocated { number })
        }
        _ => Some(PackedTarget::Tracked {
            number,
            range_m: f64::from(distance) / 100.0 * NAUTICAL_MILE_M,
            bearing_deg: f64::from(bearing) / 10.0,
            motion: has_motion
                .then(|| [f64::from(speed) / 10.0 * KNOT_MPS, f64::from(course) / 10.0]),
            is_motion_relative: is_relative == 1,
        }),
    }
}
