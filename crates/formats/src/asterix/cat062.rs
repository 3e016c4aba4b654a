//! The items of a CAT062 record that Trackmesh reads and writes.

use std::sync::Arc;

use trackmesh_types::{Covariance, GeoPoint, Identity, METRES_PER_DEGREE};

use super::{
    common::{AsterixError, CATEGORY_TRACKS, DataSource, decode_source},
    identity::{self, AIRCRAFT_DATA_380, IDENTIFICATION_245, MODE_3A_060, SPECIAL_PURPOSE},
    layout::{ACCURACIES, AGES, Fields, join_fields},
    values::*,
};

// Field reference numbers of a record.
const SOURCE_010: usize = 1;
const TIME_070: usize = 4;
const POSITION_105: usize = 5;
const CARTESIAN_POSITION_100: usize = 6;
const VELOCITY_185: usize = 7;
const NUMBER_040: usize = 12;
const STATUS_080: usize = 13;
const AGES_290: usize = 14;
const FLIGHT_LEVEL_136: usize = 17;
const GEOMETRIC_ALTITUDE_130: usize = 18;
const BAROMETRIC_ALTITUDE_135: usize = 19;
const ACCURACIES_500: usize = 27;

// Subfield numbers of I062/290 and I062/500.
const TRACK_AGE: usize = 1;
const PRIMARY_RADAR_AGE: usize = 2;
const SECONDARY_RADAR_AGE: usize = 3;
const MODE_S_AGE: usize = 4;
const ADS_B_AGE: usize = 6;
const POSITION_SIGMAS: usize = 1;
const POSITION_COVARIANCE: usize = 2;
const GEODETIC_SIGMAS: usize = 3;
const GEOMETRIC_ALTITUDE_SIGMA: usize = 4;
const BAROMETRIC_ALTITUDE_SIGMA: usize = 5;
const VELOCITY_SIGMAS: usize = 6;

// The flags of I062/080.
const MON: Flag = (0, 0x80);
const MRH: Flag = (0, 0x20);
const CNF: Flag = (0, 0x02);
const SIM: Flag = (1, 0x80);
const TSE: Flag = (1, 0x40);
const TSB: Flag = (1, 0x20);
const CST: Flag = (3, 0x80);
const PSR: Flag = (3, 0x40);
const SSR: Flag = (3, 0x20);
const MDS: Flag = (3, 0x10);
const ADS: Flag = (3, 0x08);
const FPLT: Flag = (4, 0x02);
const SFC: Flag = (5, 0x10);
/// The source of I062/130, in the first byte.
const SRC_MASK: u8 = 0x1c;

const ANGLE_UNIT_DEG: f64 = 180.0 / (1 << 25) as f64;
const LENGTH_UNIT_M: f64 = 0.5;
const SPEED_UNIT_MPS: f64 = 0.25;
const AGE_UNIT_S: f64 = 0.25;
/// The value of an age that is this large or larger.
pub const MAX_AGE_S: f64 = 63.75;
const ALTITUDE_RANGE_M: [f64; 2] = [-1500.0 * 0.3048, 150_000.0 * 0.3048];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TrackStatus {
    pub is_single_sensor: bool,
    pub is_tentative: bool,
    pub is_simulated: bool,
    pub is_first: bool,
    pub is_last: bool,
    pub is_coasting: bool,
    pub is_surface: bool,
    /// Only decoded.
    pub is_from_flight_plan: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AltitudeKind {
    /// I062/130 from GNSS.
    Gnss,
    /// I062/130 from another measurement, or with no stated source.
    Geometric,
    /// I062/130 from a default, a table of speeds or the coverage of the sensors.
    Assumed,
    /// I062/135 or I062/136.
    Barometric,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Altitude {
    pub kind: AltitudeKind,
    pub value_m: f64,
}

impl Altitude {
    /// Trackers without a height finder fill I062/130 with 0.
    pub fn is_measured(self) -> bool {
        match self.kind {
            AltitudeKind::Assumed => false,
            AltitudeKind::Geometric => self.value_m != 0.0,
            AltitudeKind::Gnss | AltitudeKind::Barometric => true,
        }
    }
}

/// One CAT062 record.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct SystemTrack {
    pub source: DataSource,
    pub number: u16,
    pub status: TrackStatus,
    /// Seconds since UTC midnight.
    pub time_of_day_s: Option<f64>,
    pub position: Option<GeoPoint>,
    /// East and north of the reference point of the sender. Only decoded.
    pub cartesian_position_m: Option<[f64; 2]>,
    pub velocity_mps: Option<[f64; 2]>,
    pub altitude: Option<Altitude>,
    /// The time since the track began. Only encoded.
    pub track_age_s: Option<f64>,
    /// The time from the newest plot to `time_of_day_s`. It is encoded as that of a primary radar,
    /// or as that of ADS-B for a self-reported position.
    pub observation_age_s: Option<f64>,
    /// Every stated age is saturated, but none is that of a primary radar. It is not encoded.
    pub has_only_expired_secondary_ages: bool,
    /// The sensor of `observation_age_s` is overdue, but neither the track nor a primary radar is.
    /// If the tracker has a primary radar, it has a newer plot. Only decoded.
    pub may_have_newer_primary_plot: bool,
    /// The record has a PSR age or flag. Only decoded.
    pub shows_primary_radar: bool,
    /// Only the diagonal is encoded.
    pub position_covariance: Option<Covariance>,
    /// Only decoded.
    pub velocity_sigma_mps: Option<f64>,
    /// Only decoded.
    pub altitude_sigma_m: Option<f64>,
    /// The numbers of the tracks whose target this may be. Only encoded.
    pub possibly_numbers: Vec<u16>,
    /// Only the callsign and the squawk are decoded.
    pub identity: Option<Arc<Identity>>,
}

pub(super) fn decode_record(fields: &Fields<'_>) -> Result<SystemTrack, AsterixError> {
    let source = decode_source(CATEGORY_TRACKS, fields)?;
    let number =
        fields.get_array(NUMBER_040).ok_or(AsterixError::MissingItem(CATEGORY_TRACKS, "040"))?;
    let get_pair = |number, unit| Some(split_pair(fields.get_slice(number)?, read_signed, unit));
    let position = get_pair(POSITION_105, ANGLE_UNIT_DEG)
        .map(|[lat_deg, lon_deg]| GeoPoint { lat_deg, lon_deg });
    let accuracies = (fields.get_slice(ACCURACIES_500))
        .and_then(|mut bytes| Fields::take(&mut bytes, ACCURACIES).ok());
    let get_accuracy = |number| accuracies.as_ref()?.get_slice(number);
    // Senders write a standard deviation of zero for an unknown one.
    let is_known = |sigma: &f64| *sigma > 0.0;
    let altitude = decode_altitude(fields);
    let (altitude_sigma_number, altitude_unit_m) = match altitude.map(|altitude| altitude.kind) {
        Some(AltitudeKind::Barometric) => (BAROMETRIC_ALTITUDE_SIGMA, FLIGHT_LEVEL_UNIT_M),
        _ => (GEOMETRIC_ALTITUDE_SIGMA, GEOMETRIC_ALTITUDE_UNIT_M),
    };
    let description = Some(identity::decode_description(fields)).filter(|d| !d.is_empty());
    Ok(SystemTrack {
        source,
        number: u16::from_be_bytes(number),
        status: decode_status(fields.get_slice(STATUS_080).unwrap_or_default()),
        time_of_day_s: fields.get_slice(TIME_070).map(read_time_of_day_s),
        position,
        cartesian_position_m: get_pair(CARTESIAN_POSITION_100, LENGTH_UNIT_M),
        velocity_mps: get_pair(VELOCITY_185, SPEED_UNIT_MPS),
        altitude,
        track_age_s: None,
        possibly_numbers: Vec::new(),
        observation_age_s: decode_observation_age_s(fields),
        has_only_expired_secondary_ages: decode_observation_age_s(fields) == Some(MAX_AGE_S)
            && decode_ages(fields).is_some_and(|ages| ages.get_slice(PRIMARY_RADAR_AGE).is_none()),
        may_have_newer_primary_plot: decode_ages(fields)
            .is_some_and(|ages| is_only_secondary_overdue(fields, &ages)),
        shows_primary_radar: has_flag(fields.get_slice(STATUS_080).unwrap_or_default(), PSR)
            || decode_ages(fields)
                .is_some_and(|ages| decode_age_s(&ages, PRIMARY_RADAR_AGE).is_some()),
        position_covariance: accuracies.as_ref().and_then(|a| decode_covariance(a, position)),
        velocity_sigma_mps: get_accuracy(VELOCITY_SIGMAS)
            .map(|bytes| split_pair(bytes, read_unsigned, SPEED_UNIT_MPS))
            .map(|[east, north]| east.max(north))
            .filter(is_known),
        altitude_sigma_m: get_accuracy(altitude_sigma_number)
            .map(|bytes| read_unsigned(bytes) * altitude_unit_m)
            .filter(is_known),
        identity: description.map(|description| Identity { transponder: None, description }.into()),
    })
}

fn decode_status(bytes: &[u8]) -> TrackStatus {
    let is_set = |flag| has_flag(bytes, flag);
    TrackStatus {
        is_single_sensor: is_set(MON),
        is_tentative: is_set(CNF),
        is_simulated: is_set(SIM),
        is_first: is_set(TSB),
        is_last: is_set(TSE),
        is_coasting: is_set(CST),
        is_surface: is_set(SFC),
        is_from_flight_plan: is_set(FPLT),
    }
}

fn decode_ages<'a>(fields: &Fields<'a>) -> Option<Fields<'a>> {
    Fields::take(&mut fields.get_slice(AGES_290)?, AGES).ok()
}

fn decode_age_s(ages: &Fields<'_>, number: usize) -> Option<f64> {
    Some((read_unsigned(ages.get_slice(number)?) * AGE_UNIT_S).min(MAX_AGE_S))
}

/// Returns the smallest age of any kind of sensor. `MAX_AGE_S` means that age or more.
fn decode_observation_age_s(fields: &Fields<'_>) -> Option<f64> {
    let ages = decode_ages(fields)?;
    (PRIMARY_RADAR_AGE..=AGES.len())
        .filter_map(|number| decode_age_s(&ages, number))
        .min_by(f64::total_cmp)
}

fn is_only_secondary_overdue(fields: &Fields<'_>, ages: &Fields<'_>) -> bool {
    let status = fields.get_slice(STATUS_080).unwrap_or_default();
    let is_overdue = |(number, flag)| {
        has_flag(status, flag) && decode_age_s(ages, number) == decode_observation_age_s(fields)
    };
    [(SECONDARY_RADAR_AGE, SSR), (MODE_S_AGE, MDS), (ADS_B_AGE, ADS)].into_iter().any(is_overdue)
        && !has_flag(status, CST)
        && !has_flag(status, PSR)
        && decode_age_s(ages, PRIMARY_RADAR_AGE).is_none()
}

/// Prefers a measured geometric altitude, and then a barometric one.
fn decode_altitude(fields: &Fields<'_>) -> Option<Altitude> {
    let get_value = |number, unit| Some(read_signed(fields.get_slice(number)?) * unit);
    // The top bit of I062/135 is the QNH flag.
    let barometric_m = (fields.get_array(BAROMETRIC_ALTITUDE_135))
        .map(|bytes| f64::from((i16::from_be_bytes(bytes) << 1) >> 1) * FLIGHT_LEVEL_UNIT_M);
    let barometric = (barometric_m.or(get_value(FLIGHT_LEVEL_136, FLIGHT_LEVEL_UNIT_M)))
        .map(|value_m| Altitude { kind: AltitudeKind::Barometric, value_m });
    let kind = match fields.get_slice(STATUS_080).map(|bytes| (bytes[0] & SRC_MASK) >> 2) {
        Some(1) => AltitudeKind::Gnss,
        Some(4..=6) => AltitudeKind::Assumed,
        _ => AltitudeKind::Geometric,
    };
    let geometric = get_value(GEOMETRIC_ALTITUDE_130, GEOMETRIC_ALTITUDE_UNIT_M)
        .map(|value_m| Altitude { kind, value_m });
    geometric.filter(|altitude| altitude.is_measured()).or(barometric).or(geometric)
}

fn decode_covariance(accuracies: &Fields<'_>, position: Option<GeoPoint>) -> Option<Covariance> {
    let get_pair =
        |number, unit| Some(split_pair(accuracies.get_slice(number)?, read_unsigned, unit));
    let [east_m, north_m] = get_pair(POSITION_SIGMAS, LENGTH_UNIT_M).or_else(|| {
        let [north_m, east_m] = get_pair(GEODETIC_SIGMAS, ANGLE_UNIT_DEG * METRES_PER_DEGREE)?;
        Some([east_m * position?.lat_deg.to_radians().cos(), north_m])
    })?;
    if east_m <= 0.0 || north_m <= 0.0 {
        return None;
    }
    // The subfield is the signed square root. Its rounding can make the matrix indefinite.
    let root_m = accuracies.get_slice(POSITION_COVARIANCE).map_or(0.0, read_signed) * LENGTH_UNIT_M;
    let xy = (root_m * root_m.abs()).clamp(-east_m * north_m, east_m * north_m);
    Some(Covariance { xx: east_m * east_m, xy, yy: north_m * north_m })
}

pub(super) fn encode_time(time_of_day_s: f64) -> Vec<u8> {
    ((time_of_day_s / TIME_UNIT_S) as u32).to_be_bytes()[1..].to_vec()
}

/// Every value saturates at the range of its field.
pub(super) fn encode_record(track: &SystemTrack) -> Vec<u8> {
    let encode_angle = |degrees: f64| ((degrees / ANGLE_UNIT_DEG).round() as i32).to_be_bytes();
    let encode_position = |point: GeoPoint| {
        // The range of the longitude excludes 180.
        let lon_deg = if point.lon_deg >= 180.0 { -180.0 } else { point.lon_deg };
        [point.lat_deg, lon_deg].map(encode_angle).concat()
    };
    let encode_speed = |speed_mps: f64| ((speed_mps / SPEED_UNIT_MPS).round() as i16).to_be_bytes();
    let encode_altitude = |is_barometric: bool, unit_m: f64, mask: u16| {
        let altitude =
            track.altitude.filter(|a| (a.kind == AltitudeKind::Barometric) == is_barometric)?;
        let value_m = altitude.value_m.clamp(ALTITUDE_RANGE_M[0], ALTITUDE_RANGE_M[1]);
        Some(((value_m / unit_m).round() as i16 as u16 & mask).to_be_bytes().to_vec())
    };
    let geometric_altitude = encode_altitude(false, GEOMETRIC_ALTITUDE_UNIT_M, 0xffff);
    let identity = track.identity.as_deref();
    let sensor_age = if identity.is_some_and(Identity::is_self_reported) {
        ADS_B_AGE
    } else {
        PRIMARY_RADAR_AGE
    };
    let ages = [(TRACK_AGE, track.track_age_s), (sensor_age, track.observation_age_s)]
        .map(|(number, age_s)| (number, age_s.map(|age_s| vec![(age_s / AGE_UNIT_S) as u8])));
    let encode_sigma =
        |variance: f64| ((variance.sqrt() / LENGTH_UNIT_M).ceil() as u16).to_be_bytes();
    let encode_accuracies = |Covariance { xx, yy, .. }| {
        join_fields(&[(POSITION_SIGMAS, Some([xx, yy].map(encode_sigma).concat()))])
    };
    join_fields(&[
        (SOURCE_010, Some(vec![track.source.sac, track.source.sic])),
        (TIME_070, track.time_of_day_s.map(encode_time)),
        (POSITION_105, track.position.map(encode_position)),
        (VELOCITY_185, track.velocity_mps.map(|velocity| velocity.map(encode_speed).concat())),
        (MODE_3A_060, identity.and_then(identity::encode_mode_3a)),
        (IDENTIFICATION_245, identity.and_then(identity::encode_identification)),
        (AIRCRAFT_DATA_380, identity.and_then(identity::encode_aircraft_data)),
        (NUMBER_040, Some(track.number.to_be_bytes().to_vec())),
        (STATUS_080, Some(encode_status(track.status, geometric_altitude.is_some()))),
        (AGES_290, ages.iter().any(|age| age.1.is_some()).then(|| join_fields(&ages))),
        (GEOMETRIC_ALTITUDE_130, geometric_altitude),
        // The top bit is the QNH flag.
        (BAROMETRIC_ALTITUDE_135, encode_altitude(true, FLIGHT_LEVEL_UNIT_M, 0x7fff)),
        (ACCURACIES_500, track.position_covariance.map(encode_accuracies)),
        (SPECIAL_PURPOSE, identity::encode_special_purpose(identity, &track.possibly_numbers)),
    ])
}

fn encode_status(status: TrackStatus, is_altitude_geometric: bool) -> Vec<u8> {
    let flags = [
        (MON, status.is_single_sensor),
        (MRH, is_altitude_geometric),
        (CNF, status.is_tentative),
        (SIM, status.is_simulated),
        (TSE, status.is_last),
        (TSB, status.is_first),
        (CST, status.is_coasting),
        (SFC, status.is_surface),
    ];
    let mut bytes = vec![0];
    for ((index, mask), _) in flags.into_iter().filter(|&(_, is_set)| is_set) {
        bytes.resize(index + 1, 0);
        bytes[index] |= mask;
    }
    bytes.iter_mut().rev().skip(1).for_each(|byte| *byte |= 1);
    bytes
}
