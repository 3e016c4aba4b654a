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
    sensor_record::{ReportedPosition, SensorRecord, SensorStatus, TargetReport},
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
const HEIGHT_110: usize = 19;

// Flags of I048/020 and I048/170.
const TYP: Flag = (0, 0xe0);
/// Set in each TYP that has a reply of a transponder.
const SECONDARY_TYP: Flag = (0, 0xc0);
const SIM_OR_RAB: Flag = (0, 0x12);
const TST: Flag = (1, 0x80);
const CNF: Flag = (0, 0x80);
const TRE: Flag = (1, 0x80);
const GHO: Flag = (1, 0x40);

// Field reference numbers of CAT034, and the subfield of I034/050 with its flags.
const SYSTEM_STATUS_050: usize = 6;
const SITE_120: usize = 11;
const COMMON_STATUS: usize = 1;
const NOGO: Flag = (0, 0x80);
const RDPR: Flag = (0, 0x20);

pub const TRACK_NUMBER_MASK: u16 = 0x0fff;

pub fn decode_target(fields: &Fields<'_>) -> Result<SensorRecord, AsterixError> {
    let [descriptor, status] =
        [DESCRIPTOR_020, STATUS_170].map(|number| fields.get_slice(number).unwrap_or_default());
    // The projection of I048/042 is specific to each radar, so it is the second choice.
    let polar = (fields.get_slice(POLAR_POSITION_040))
        .map(|bytes| read_polar(bytes, NAUTICAL_MILE_M / 256.0))
        .map(|[range_m, azimuth_deg]| ReportedPosition::Polar { range_m, azimuth_deg });
    let cartesian = (fields.get_slice(CARTESIAN_POSITION_042))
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
        velocity_mps: fields.get_slice(VELOCITY_200).map(read_ground_vector_mps),
        // A flight level is more precise than the height of a 3D radar.
        altitude: read_altitude(FLIGHT_LEVEL_090, AltitudeKind::Barometric)
            .or(read_altitude(HEIGHT_110, AltitudeKind::Geometric)),
        description: Description {
            callsign: Description::clean_text(&callsign),
            squawk: fields.get_array(MODE_3A_070).and_then(read_squawk),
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
    let site = (fields.get_slice(SITE_120))
        .map(|bytes| (read_geo_point(&bytes[2..], 23), read_signed(&bytes[..2])));
    Ok(SensorRecord::Status(SensorStatus {
        source: decode_source(CATEGORY_SERVICE, fields)?,
        is_nogo: common_status.map(|bytes| has_flag(bytes, NOGO)),
        is_reset: common_status.map(|bytes| has_flag(bytes, RDPR)),
        // A radar without a configured position states 0° N 0° E.
        site: site
            .filter(|(point, _)| point.is_valid() && [point.lat_deg, point.lon_deg] != [0.0; 2]),
    }))
}
