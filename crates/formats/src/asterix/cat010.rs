//! CAT010 target reports and service messages of a surface movement or coastal sensor.

use trackmesh_types::Description;

use super::{
    cat048::TRACK_NUMBER_MASK,
    cat062::{Altitude, AltitudeKind},
    common::{AsterixError, decode_source},
    identity::decode_text,
    layout::{
        Fields,
        Layout::{self, Explicit, Extended, Fixed, Repetitive, Spare},
    },
    sensor_record::{ReportedPosition, SensorRecord, SensorStatus, TargetReport},
    values::*,
};

pub const CATEGORY: u8 = 10;

#[rustfmt::skip]
pub const RECORD: &[Layout] = &[
    // 010, 000, 020, 140, 041, 040, 042
    Fixed(2), Fixed(1), Extended(1), Fixed(3), Fixed(8), Fixed(4), Fixed(4),
    // 200, 202, 161, 170, 060, 220, 245
    Fixed(4), Fixed(4), Fixed(2), Extended(1), Fixed(2), Fixed(3), Fixed(7),
    // 250, 300, 090, 091, 270, 550, 310
    Repetitive(8), Fixed(1), Fixed(2), Fixed(2), Extended(1), Fixed(1), Fixed(1),
    // 500, 280, 131, 210, spare, SP, RE
    Fixed(4), Repetitive(2), Fixed(1), Fixed(2), Spare, Explicit, Explicit,
];

// Field reference numbers.
const MESSAGE_TYPE_000: usize = 2;
const DESCRIPTOR_020: usize = 3;
const TIME_140: usize = 4;
const GEODETIC_POSITION_041: usize = 5;
const POLAR_POSITION_040: usize = 6;
const CARTESIAN_POSITION_042: usize = 7;
const POLAR_VELOCITY_200: usize = 8;
const CARTESIAN_VELOCITY_202: usize = 9;
const NUMBER_161: usize = 10;
const STATUS_170: usize = 11;
const MODE_3A_060: usize = 12;
const IDENTIFICATION_245: usize = 14;
const FLIGHT_LEVEL_090: usize = 17;
const HEIGHT_091: usize = 18;
const SYSTEM_STATUS_550: usize = 20;

const TARGET_REPORT_TYPE: u8 = 1;
/// The value of the two highest bits of I010/550.
const NOGO: u8 = 2;

/// The value of the three highest bits of I010/020.
const PRIMARY_RADAR_TYP: u8 = 3;
/// No ship is higher above the reference plane of a sensor.
const MAX_SHIP_HEIGHT_M: f64 = 30.0;

// Flags of I010/020 and I010/170.
const SIM_TST_OR_RAB: Flag = (1, 0xe0);
/// Set in each TOT of an aircraft or a helicopter.
const AIRCRAFT_TOT: Flag = (1, 0x02);
const CNF: Flag = (0, 0x80);
const TRE: Flag = (0, 0x40);
/// CST is 1 for a report between two scans, whose track has missed no detection.
const CST_WITHOUT_DETECTION: Flag = (0, 0x20);
const TCC: Flag = (0, 0x04);
const GHO: Flag = (2, 0x80);

pub fn decode_record(fields: &Fields<'_>) -> Result<SensorRecord, AsterixError> {
    let source = decode_source(CATEGORY, fields)?;
    let [message_type] =
        fields.get_array(MESSAGE_TYPE_000).ok_or(AsterixError::MissingItem(CATEGORY, "000"))?;
    if message_type != TARGET_REPORT_TYPE {
        let is_nogo = fields.get_array(SYSTEM_STATUS_550).map(|[status]| status >> 6 == NOGO);
        return Ok(SensorRecord::Status(SensorStatus { source, is_nogo, ..Default::default() }));
    }
    let [descriptor, status] =
        [DESCRIPTOR_020, STATUS_170].map(|number| fields.get_slice(number).unwrap_or_default());
    let get_pair = |number, unit| Some(split_pair(fields.get_slice(number)?, read_signed, unit));
    let geodetic = (fields.get_slice(GEODETIC_POSITION_041))
        .map(|bytes| read_geo_point(bytes, 31))
        .filter(|point| point.is_valid());
    let polar = (fields.get_slice(POLAR_POSITION_040).map(|bytes| read_polar(bytes, 1.0)))
        .map(|[range_m, azimuth_deg]| ReportedPosition::Polar { range_m, azimuth_deg });
    let cartesian = get_pair(CARTESIAN_POSITION_042, 1.0).map(ReportedPosition::Cartesian);
    let height_m = fields.get_slice(HEIGHT_091).map(|b| read_signed(b) * GEOMETRIC_ALTITUDE_UNIT_M);
    let callsign = fields.get_slice(IDENTIFICATION_245).map(|bytes| decode_text(&bytes[1..]));
    Ok(SensorRecord::Target(TargetReport {
        source,
        number: fields.get_array(NUMBER_161).map(|b| u16::from_be_bytes(b) & TRACK_NUMBER_MASK),
        time_of_day_s: fields.get_slice(TIME_140).map(read_time_of_day_s),
        position: geodetic.map(ReportedPosition::Geodetic).or(polar).or(cartesian),
        // Multilateration and ADS-B measure no slant range.
        is_in_radar_plane: descriptor.first().is_some_and(|byte| byte >> 5 == PRIMARY_RADAR_TYP)
            && !status.is_empty()
            && !has_flag(status, TCC),
        // Senders differ in the unit of I010/202, so it is the second choice.
        velocity_mps: (fields.get_slice(POLAR_VELOCITY_200).map(read_ground_vector_mps))
            .or(get_pair(CARTESIAN_VELOCITY_202, 0.25)),
        altitude: (fields.get_array(FLIGHT_LEVEL_090).and_then(read_flight_level_m))
            .map(|value_m| Altitude { kind: AltitudeKind::Barometric, value_m }),
        description: Description {
            callsign: Description::clean_text(&callsign.unwrap_or_default()),
            squawk: fields.get_array(MODE_3A_060).and_then(read_squawk),
            ..Description::default()
        },
        is_simulated: has_flag(descriptor, SIM_TST_OR_RAB),
        is_tentative: has_flag(status, CNF) || has_flag(status, GHO),
        is_last: has_flag(status, TRE),
        is_coasting: has_flag(status, CST_WITHOUT_DETECTION),
        is_aircraft: has_flag(descriptor, AIRCRAFT_TOT) || height_m > Some(MAX_SHIP_HEIGHT_M),
    }))
}
