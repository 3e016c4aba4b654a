//! Reads the numbers and flags of items.

use trackmesh_types::GeoPoint;

use crate::nmea::{NAUTICAL_MILE_M, convert_polar};

pub const TIME_UNIT_S: f64 = 1.0 / 128.0;
pub const GEOMETRIC_ALTITUDE_UNIT_M: f64 = 6.25 * 0.3048;
pub const FLIGHT_LEVEL_UNIT_M: f64 = 25.0 * 0.3048;
const AZIMUTH_UNIT_DEG: f64 = 360.0 / 65536.0;
const GROUND_SPEED_UNIT_MPS: f64 = NAUTICAL_MILE_M / 16384.0;
/// The flags of a Mode 3/A or Mode C code that is not validated, or garbled.
const UNRELIABLE_CODE_MASK: u16 = 0xC000;
pub const SQUAWK_MASK: u16 = 0o7777;

/// The byte index and the mask of one or more bits of an item.
pub type Flag = (usize, u8);

pub fn has_flag(item: &[u8], (index, mask): Flag) -> bool {
    item.get(index).is_some_and(|byte| byte & mask != 0)
}

pub fn read_unsigned(bytes: &[u8]) -> f64 {
    bytes.iter().fold(0.0, |value, &byte| value * 256.0 + f64::from(byte))
}

pub fn read_signed(bytes: &[u8]) -> f64 {
    let (value, modulus) = (read_unsigned(bytes), 256f64.powi(bytes.len() as i32));
    if value >= modulus / 2.0 { value - modulus } else { value }
}

pub fn split_pair(bytes: &[u8], read: fn(&[u8]) -> f64, unit: f64) -> [f64; 2] {
    let (first, second) = bytes.split_at(bytes.len() / 2);
    [read(first) * unit, read(second) * unit]
}

pub fn read_time_of_day_s(bytes: &[u8]) -> f64 {
    read_unsigned(bytes) * TIME_UNIT_S
}

/// Reads a latitude and a longitude in units of 180 / 2^`exponent` degrees.
pub fn read_geo_point(bytes: &[u8], exponent: i32) -> GeoPoint {
    let [lat_deg, lon_deg] = split_pair(bytes, read_signed, 180.0 / 2f64.powi(exponent));
    GeoPoint { lat_deg, lon_deg }
}

/// Reads a magnitude in `unit`, and an azimuth, which it returns in degrees.
pub fn read_polar(bytes: &[u8], unit: f64) -> [f64; 2] {
    let [magnitude, azimuth] = split_pair(bytes, read_unsigned, 1.0);
    [magnitude * unit, azimuth * AZIMUTH_UNIT_DEG]
}

/// Reads a ground speed and a track angle, and returns the east and north components.
pub fn read_ground_vector_mps(bytes: &[u8]) -> [f64; 2] {
    let [speed_mps, course_deg] = read_polar(bytes, GROUND_SPEED_UNIT_MPS);
    convert_polar(speed_mps, course_deg)
}

/// Returns `None` for a Mode 3/A code that is not validated, or garbled.
pub fn read_squawk(bytes: [u8; 2]) -> Option<u16> {
    let code = u16::from_be_bytes(bytes);
    (code & UNRELIABLE_CODE_MASK == 0).then_some(code & SQUAWK_MASK)
}

/// Reads a signed height of 14 bits. Returns `None` if it is not validated, or garbled.
pub fn read_flight_level_m(bytes: [u8; 2]) -> Option<f64> {
    let code = u16::from_be_bytes(bytes);
    let level = ((code << 2) as i16) >> 2;
    (code & UNRELIABLE_CODE_MASK == 0).then(|| f64::from(level) * FLIGHT_LEVEL_UNIT_M)
}
