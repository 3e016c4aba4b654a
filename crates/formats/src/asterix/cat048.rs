//! CAT048 target reports of a monoradar, and its CAT034 service messages. The items that are read
//! have the same layout in every edition.

use trackmesh_types::Description;

use super::{
    cat062::{Altitude, AltitudeKind},
    common::{AsterixError, decode_source},
    identity::decode_text,
    layout::{
        Fields,
        Layout::{self, Compound, Explicit, Extended, Fixed, Repetitive, Spare},
    },
    sensor_record::{ReportedPosition, SensorRecord, SensorStatus, SiteStatement, TargetReport},
    values::*,
};
use crate::nmea::NAUTICAL_MILE_M;

pub const CATEGORY_TARGETS: u8 = 48;
pub const CATEGORY_SERVICE: u8 = 34;

#[rustfmt::skip]
pub const TARGET_RECORD: &[Layout] = &[
    // 010, 140, 020, 040, 070, 090, 130
    Fixed(2), Fixed(3), Extended(1), Fixed(4), Fixed(2), Fixed(2), Compound(&[Fixed(1); 7]),
    // 220, 240, 250, 161, 042, 200, 170
    Fixed(3), Fixed(6), Repetitive(8), Fixed(2), Fixed(4), Fixed(4), Extended(1),
    // 210, 030, 080, 100, 110, 120, 230
    Fixed(4), Extended(1), Fixed(2), Fixed(4), Fixed(2), Compound(&[Fixed(2), Repetitive(6)]), Fixed(2),
    // 260, 055, 050, 065, 060, SP, RE
    Fixed(7), Fixed(1), Fixed(2), Fixed(1), Fixed(2), Explicit, Explicit,
];

#[rustfmt::skip]
pub const SERVICE_RECORD: &[Layout] = &[
    // 010, 000, 030, 020, 041, 050, 060
    Fixed(2), Fixed(1), Fixed(3), Fixed(1), Fixed(2), Compound(SYSTEM_STATUS), Compound(MODES),
    // 070, 100, 110, 120, 090, RE, SP
    Repetitive(2), Fixed(8), Fixed(1), Fixed(8), Fixed(2), Explicit, Explicit,
];
const SYSTEM_STATUS: &[Layout] = &[Fixed(1), Spare, Spare, Fixed(1), Fixed(1), Fixed(2)];
const MODES: &[Layout] = &[Fixed(1), Spare, Spare, Fixed(1), Fixed(1), Fixed(1)];

/// The reserved expansion field, up to ERR: MD5, M5N, M4E, RPC, ERR.
#[rustfmt::skip]
const EXPANSION: &[Layout] = &[
    Compound(MODE_5), Compound(MODE_5), Extended(1),
    Compound(&[Fixed(1), Fixed(2), Fixed(2), Fixed(2)]), Fixed(3),
];
const MODE_5: &[Layout] =
    &[Fixed(1), Fixed(4), Fixed(6), Fixed(2), Fixed(2), Fixed(1), Fixed(1), Fixed(1)];
/// The bits of `EXPANSION` in its field specification, which has 8 items and no extension.
const EXPANSION_MASK: u8 = 0xf8;
const EXTENDED_RANGE: usize = 5;
const RANGE_UNIT_M: f64 = NAUTICAL_MILE_M / 256.0;

// Field reference numbers of CAT048.
const TIME_140: usize = 2;
const DESCRIPTOR_020: usize = 3;
const POLAR_POSITION_040: usize = 4;
const MODE_3A_070: usize = 5;
const FLIGHT_LEVEL_090: usize = 6;
const IDENTIFICATION_240: usize = 9;
const NUMBER_161: usize = 11;
const CARTESIAN_POSITION_042: usize = 12;
const VELOCITY_200: usize = 13;
const STATUS_170: usize = 14;
const WARNINGS_030: usize = 16;
const HEIGHT_110: usize = 19;
const RESERVED_EXPANSION: usize = 28;

/// The codes of I048/030 for a Mode C altitude that is abnormal for its track, or undecodable.
const ALTITUDE_WARNINGS: [u8; 2] = [12, 18];

// Flags of I048/020 and I048/170.
const TYP: Flag = (0, 0xe0);
/// Set in each TYP that has a reply of a transponder.
const SECONDARY_TYP: Flag = (0, 0xc0);
const SIM_OR_RAB: Flag = (0, 0x12);
const TST: Flag = (1, 0x80);
const ERR: Flag = (1, 0x40);
const ME: Flag = (1, 0x10);
const CNF: Flag = (0, 0x80);
const TRE: Flag = (1, 0x80);
const GHO: Flag = (1, 0x40);
const TCC: Flag = (1, 0x10);

// Field reference numbers of CAT034, and the subfield of I034/050 with its flags.
const MESSAGE_TYPE_000: usize = 2;
const NORTH_MARKER_TYPE: u8 = 1;
const SYSTEM_STATUS_050: usize = 6;
const SITE_120: usize = 11;
const COMMON_STATUS: usize = 1;
const NOGO: Flag = (0, 0x80);
const RDPR: Flag = (0, 0x20);

pub const TRACK_NUMBER_MASK: u16 = 0x0fff;

fn decode_extended_range_m(fields: &Fields<'_>) -> Option<f64> {
    let [_, specification, items @ ..] = fields.get_slice(RESERVED_EXPANSION)? else { return None };
    let bytes = [&[specification & EXPANSION_MASK], items].concat();
    let expansion = Fields::take(&mut &bytes[..], EXPANSION).ok()?;
    Some(read_unsigned(expansion.get_slice(EXTENDED_RANGE)?) * RANGE_UNIT_M)
}

pub fn decode_target(fields: &Fields<'_>) -> Result<SensorRecord, AsterixError> {
    let [descriptor, status] =
        [DESCRIPTOR_020, STATUS_170].map(|number| fields.get_slice(number).unwrap_or_default());
    // The projection of I048/042 is specific to each radar, so it is the second choice.
    // With ERR, the target is beyond the range of both items.
    let is_saturated = has_flag(descriptor, ERR);
    let polar = fields.get_slice(POLAR_POSITION_040).and_then(|bytes| {
        let [range_m, azimuth_deg] = read_polar(bytes, RANGE_UNIT_M);
        let range_m = if is_saturated { decode_extended_range_m(fields)? } else { range_m };
        Some(ReportedPosition::Polar { range_m, azimuth_deg })
    });
    let warnings = fields.get_slice(WARNINGS_030).unwrap_or_default();
    let is_mode_c_valid = !warnings.iter().any(|byte| ALTITUDE_WARNINGS.contains(&(byte >> 1)));
    let cartesian = (fields.get_slice(CARTESIAN_POSITION_042).filter(|_| !is_saturated))
        .map(|bytes| split_pair(bytes, read_signed, NAUTICAL_MILE_M / 128.0));
    let read_altitude = |number, kind| {
        Some(Altitude { kind, value_m: read_flight_level_m(fields.get_array(number)?)? })
    };
    let callsign = fields.get_slice(IDENTIFICATION_240).map(decode_text).unwrap_or_default();
    Ok(SensorRecord::Target(TargetReport {
        source: decode_source(CATEGORY_TARGETS, fields)?,
        number: fields.get_array(NUMBER_161).map(|b| u16::from_be_bytes(b) & TRACK_NUMBER_MASK),
        time_of_day_s: fields.get_slice(TIME_140).map(read_time_of_day_s),
        position: polar.or(cartesian.map(ReportedPosition::Cartesian)),
        is_in_radar_plane: !status.is_empty() && !has_flag(status, TCC),
        velocity_mps: fields.get_slice(VELOCITY_200).map(read_ground_vector_mps),
        // A flight level is more precise than the height of a 3D radar.
        altitude: read_altitude(FLIGHT_LEVEL_090, AltitudeKind::Barometric)
            .filter(|_| is_mode_c_valid)
            .or(read_altitude(HEIGHT_110, AltitudeKind::Geometric)),
        description: Description {
            callsign: Description::clean_text(&callsign),
            squawk: fields.get_array(MODE_3A_070).and_then(read_squawk),
            has_military_emergency: has_flag(descriptor, ME),
            ..Description::default()
        },
        is_simulated: has_flag(descriptor, SIM_OR_RAB) || has_flag(descriptor, TST),
        is_tentative: has_flag(status, CNF) || has_flag(status, GHO),
        is_last: has_flag(status, TRE),
        is_coasting: !descriptor.is_empty() && !has_flag(descriptor, TYP),
        is_aircraft: has_flag(descriptor, SECONDARY_TYP),
    }))
}

pub fn decode_status(fields: &Fields<'_>) -> Result<SensorRecord, AsterixError> {
    let common_status = (fields.get_slice(SYSTEM_STATUS_050)).and_then(|mut bytes| {
        Fields::take(&mut bytes, SYSTEM_STATUS).ok()?.get_slice(COMMON_STATUS)
    });
    let site = fields.get_slice(SITE_120).map(|bytes| match read_geo_point(&bytes[2..], 23) {
        // A radar without a position states 0° N 0° E.
        position if position.is_valid() && [position.lat_deg, position.lon_deg] != [0.0; 2] => {
            SiteStatement::Valid { position, height_m: read_signed(&bytes[..2]) }
        }
        _ => SiteStatement::Invalid,
    });
    let is_north_marker = fields.get_array(MESSAGE_TYPE_000) == Some([NORTH_MARKER_TYPE]);
    Ok(SensorRecord::Status(SensorStatus {
        source: decode_source(CATEGORY_SERVICE, fields)?,
        is_nogo: common_status.map(|bytes| has_flag(bytes, NOGO)),
        is_reset: common_status.map(|bytes| has_flag(bytes, RDPR)),
        site: site.or(is_north_marker.then_some(SiteStatement::Omitted)),
    }))
}
