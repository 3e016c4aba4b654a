//! ADS-B as BaseStation text: comma-separated `MSG` lines, each with some fields of one aircraft.

use std::ops::RangeInclusive;

use jiff::{civil::DateTime, tz::Offset};
use trackmesh_types::{Description, Distress, Domain, Fix, TransponderId, UnixTime};

use super::{
    error::TransponderError,
    position::convert_position,
    transmission::{DistressStatement, ReceiverStamp, Transmission},
};
use crate::nmea::{KNOT_MPS, convert_polar};

// The indexes of the fields.
const MESSAGE_TYPE: usize = 1;
pub(super) const ADDRESS: usize = 4;
const GENERATED_DATE: usize = 6;
const LOGGED_DATE: usize = 8;
pub(super) const CALLSIGN: usize = 10;
pub(super) const ALTITUDE_FT: usize = 11;
pub(super) const SPEED_KN: usize = 12;
pub(super) const COURSE_DEG: usize = 13;
pub(super) const LATITUDE: usize = 14;
pub(super) const LONGITUDE: usize = 15;
pub(super) const SQUAWK: usize = 17;
const EMERGENCY: usize = 19;
const ON_GROUND: usize = 21;
pub(super) const FIELD_COUNT: usize = 22;

pub(super) const FOOT_M: f64 = 0.3048;
/// The lines that are no transmissions of an aircraft. `MLAT` is a position that others computed.
const OTHER_LINE_KINDS: [&str; 6] = ["SEL", "ID", "AIR", "STA", "CLK", "MLAT"];
const SURFACE_POSITION_TYPE: &str = "2";
const MAX_ADDRESS: u32 = 0xFF_FFFF;
/// An aircraft sends two positions a second, of which a node reports one.
const INTERVAL_S: u8 = 1;

struct Fields<'a>(Vec<&'a str>);

impl Fields<'_> {
    fn get_text(&self, index: usize) -> &str {
        self.0.get(index).copied().unwrap_or_default()
    }

    /// Returns `None` for an empty field.
    fn parse_field<T>(
        &self,
        index: usize,
        parse: impl FnOnce(&str) -> Option<T>,
    ) -> Result<Option<T>, TransponderError> {
        let text = self.get_text(index);
        let error =
            || TransponderError::BaseStationField { index, text: Description::clean_text(text) };
        (!text.is_empty()).then(|| parse(text).ok_or_else(error)).transpose()
    }

    fn is_set(&self, index: usize) -> bool {
        matches!(self.get_text(index), "-1" | "1")
    }

    /// Parses the date at `index` and the time after it. Other spellings count as no time.
    fn parse_time(&self, index: usize) -> Option<UnixTime> {
        let text =
            format!("{}T{}", self.get_text(index).replace('/', "-"), self.get_text(index + 1));
        Some(UnixTime(
            Offset::UTC.to_timestamp(text.parse::<DateTime>().ok()?).ok()?.as_microsecond(),
        ))
    }

    /// Some decoders append `H` to an altitude from GNSS.
    fn parse_number(
        &self,
        index: usize,
        range: RangeInclusive<f64>,
    ) -> Result<Option<f64>, TransponderError> {
        let parse = |text: &str| text.trim_end_matches('H').parse().ok();
        self.parse_field(index, |text| parse(text).filter(|number| range.contains(number)))
    }
}

/// Returns `None` for a line that is no message of an aircraft. `line` includes its line end, if it
/// has one.
pub fn decode_base_station_line(line: &str) -> Result<Option<Transmission>, TransponderError> {
    let fields = Fields(line.split(',').take(FIELD_COUNT).map(str::trim).collect());
    let kind = fields.get_text(0).to_ascii_uppercase();
    // `~` marks an address that is not an aircraft's own, as in a rebroadcast radar track.
    if OTHER_LINE_KINDS.contains(&&*kind) || fields.get_text(ADDRESS).starts_with('~') {
        return Ok(None);
    }
    if kind != "MSG" {
        return Err(TransponderError::NotBaseStation);
    }
    let last_index = fields.0.len() - 1;
    let has_open_field = !line.ends_with(['\r', '\n', ',']);
    if has_open_field && last_index <= SQUAWK {
        return Err(TransponderError::TruncatedLine { index: last_index });
    }
    let parse_address =
        |text: &str| u32::from_str_radix(text, 16).ok().filter(|&a| a <= MAX_ADDRESS);
    // Decoders send keep-alive lines, and replies without an address, as address 0.
    let Some(address @ 1..) = fields.parse_field(ADDRESS, parse_address)? else {
        return Ok(None);
    };
    let parse_squawk = |text: &str| u16::from_str_radix(text, 8).ok().filter(|&c| c <= 0o7777);
    let description = Description {
        callsign: Description::clean_text(fields.get_text(CALLSIGN).trim_end_matches(['@', '_'])),
        squawk: fields.parse_field(SQUAWK, parse_squawk)?,
        ..Description::default()
    };
    let speed_kn = fields.parse_number(SPEED_KN, 0.0..=4096.0)?;
    let velocity_dm_s = speed_kn.zip(fields.parse_number(COURSE_DEG, 0.0..=360.0)?).map(
        |(speed_kn, course_deg)| {
            Fix::quantize_velocity(convert_polar(speed_kn * KNOT_MPS, course_deg))
        },
    );
    let altitude_ft = fields.parse_number(ALTITUDE_FT, -2000.0..=130_000.0)?;
    let lat_deg = fields.parse_number(LATITUDE, -90.0..=90.0)?;
    let point = lat_deg.zip(fields.parse_number(LONGITUDE, -180.0..=180.0)?);
    let fix = point.and_then(|(lat, lon)| convert_position(lat, lon)).map(|position| Fix {
        domain: Domain::Air,
        position,
        velocity_dm_s,
        altitude_m: altitude_ft.map(|feet| (feet * FOOT_M).round() as i32),
        interval_s: INTERVAL_S,
        is_inoperative: false,
        is_age_unknown: false,
        is_on_ground: fields.is_set(ON_GROUND)
            || fields.get_text(MESSAGE_TYPE) == SURFACE_POSITION_TYPE,
        is_altitude_geometric: fields.get_text(ALTITUDE_FT).ends_with('H'),
        distress: None,
    });
    // Some decoders write 0 into each line without a squawk, whatever the state of the aircraft.
    let distress = match fields.is_set(EMERGENCY) {
        true => Some(DistressStatement::Declared(Distress::Active)),
        false => description
            .squawk
            .filter(|_| fields.get_text(EMERGENCY) == "0")
            .map(|_| DistressStatement::Revoked),
    };
    let time = fields.parse_time(GENERATED_DATE).or_else(|| fields.parse_time(LOGGED_DATE));
    let (id, stamp) = (TransponderId::Icao(address), time.map(ReceiverStamp::Local));
    // Any whole message shows that the transponder is heard.
    let is_usable = fix.is_some()
        || velocity_dm_s.is_some()
        || distress.is_some()
        || !description.is_empty()
        || fields.0.len() == FIELD_COUNT;
    Ok(is_usable.then_some(Transmission { id, stamp, fix, velocity_dm_s, description, distress }))
}
