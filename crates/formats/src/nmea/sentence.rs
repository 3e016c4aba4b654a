//! Checks the framing of one sentence, and parses it.

use serde::{Deserialize, Serialize};
use trackmesh_types::GeoPoint;

use super::{
    error::NmeaError,
    fields::{Fields, KNOT_MPS, MAGNITUDE_RANGE},
    target_data::{PackedTarget, parse_packed_targets},
    vector::add_vectors,
};

/// Whether a bearing or a course of TTM is relative.
const REFERENCES: &[(&str, bool)] = &[("T", false), ("", false), ("R", true)];

#[derive(Clone, Debug, PartialEq)]
pub enum Sentence {
    Target(Target),
    /// `state` is set if the sentence has a valid one, at a range above 0.
    TargetLost {
        number: u16,
        state: Option<Target>,
    },
    /// TLL. `position` is `None` for a lost target.
    TargetPosition {
        number: u16,
        position: Option<GeoPoint>,
        time_of_day_s: Option<f64>,
    },
    /// TTM with status Q and a position. Its speed and course are 0.
    Acquisition(Target),
    /// TLL with status Q and a position.
    PositionAcquisition {
        number: u16,
        position: GeoPoint,
    },
    /// TTD.
    PackedTargets(Vec<PackedTarget>),
    /// A radar is running: RSD, HBT, or an acquisition without a position.
    RadarStatus,
    /// OSD: own ship as the radar sees it. `water_motion` is set if the radar is sea stabilized.
    OwnShip {
        navigation: Navigation,
        water_motion: Option<WaterMotion>,
    },
    Navigation(Navigation),
    Other,
}

/// A TTM sentence of a target that is being tracked.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Target {
    pub number: u16,
    pub range_m: f64,
    pub bearing_deg: f64,
    /// The bearing is measured from the heading of own ship.
    pub is_bearing_relative: bool,
    pub speed_mps: f64,
    pub course_deg: f64,
    /// The speed and the course are those of the motion relative to own ship.
    pub is_motion_relative: bool,
    /// Seconds since UTC midnight.
    pub time_of_day_s: Option<f64>,
}

/// What one sentence says about own ship.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Navigation {
    pub position: Option<GeoPoint>,
    /// Above mean sea level. Only an autopilot states it.
    pub altitude_m: Option<f64>,
    /// `position` and `velocity_mps` were entered by an operator.
    pub is_manual: bool,
    /// `position` is dead-reckoned by the receiver.
    pub is_estimated: bool,
    /// The time of the fix, in seconds since UTC midnight.
    pub time_of_day_s: Option<f64>,
    /// East and north, over ground.
    pub velocity_mps: Option<[f64; 2]>,
    /// Clockwise from true north.
    pub heading_deg: Option<f64>,
    /// Clockwise from magnetic north.
    pub magnetic_heading_deg: Option<f64>,
    /// The direction of magnetic north, clockwise from true north.
    pub variation_deg: Option<f64>,
}

/// The reference of the true vectors of a sea-stabilized radar, as east and north.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct WaterMotion {
    /// Own ship through the water.
    pub own_velocity_mps: Option<[f64; 2]>,
    /// The water over ground, from the set and the drift that an operator has entered.
    pub current_mps: Option<[f64; 2]>,
}

/// The names that a line gives its sender.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SenderNames {
    /// The `s:` parameter of an IEC 61162-450 tag block, or empty.
    pub source: String,
    pub talker: String,
}

/// Returns the tag blocks of `line`, and what follows its start character.
pub(crate) fn split_line(line: &[u8]) -> Option<(&[u8], &[u8])> {
    let start = line.iter().position(|byte| b"$!".contains(byte))?;
    Some((&line[..start], line[start + 1..].trim_ascii_end()))
}

pub fn read_sender_names(line: &[u8]) -> SenderNames {
    let (tags, body) = split_line(line).unwrap_or_default();
    let mut parameters = tags.split(|byte| b"\\,*".contains(byte));
    let source = parameters.find_map(|parameter| parameter.strip_prefix(b"s:"));
    let to_text = |bytes: Option<&[u8]>| {
        String::from_utf8_lossy(bytes.unwrap_or_default()).to_ascii_uppercase()
    };
    SenderNames { source: to_text(source), talker: to_text(body.get(..2)) }
}

fn has_formatter(line: &[u8], expected: &[u8; 3]) -> bool {
    let formatter = split_line(line).and_then(|(_, body)| body.get(2..5));
    formatter.is_some_and(|formatter| formatter.eq_ignore_ascii_case(expected))
}

/// Returns whether `line` has the address of a target, however invalid the rest is.
pub fn is_target_line(line: &[u8]) -> bool {
    [b"TTM", b"TLL", b"TTD"].iter().any(|formatter| has_formatter(line, formatter))
}

/// Returns the number of an intact TTM with status T, however invalid its other fields are.
pub fn read_tracked_number(line: &[u8]) -> Option<u16> {
    let body =
        str::from_utf8(check_framing(line).ok().filter(|_| has_formatter(line, b"TTM"))?).ok()?;
    let fields = Fields(body.split(',').map(str::trim).collect());
    fields.get_text(1).parse().ok().filter(|_| fields.get_text(12).eq_ignore_ascii_case("T"))
}

/// Parses one line. What precedes its tag blocks or its start character is skipped.
pub fn parse_sentence(line: &[u8]) -> Result<Sentence, NmeaError> {
    let text = String::from_utf8_lossy(check_framing(line)?);
    let body = text.to_ascii_uppercase();
    let fields = Fields(body.split(',').map(str::trim).collect());
    let address = fields.get_text(0);
    // An address that starts with P is proprietary, and can end like a standard one: PGRMC.
    let formatter = address.get(2..).filter(|_| !address.starts_with('P')).unwrap_or_default();
    match formatter {
        "TTM" => parse_target(&fields),
        "TLL" => parse_target_position(&fields),
        "TTD" => {
            parse_packed_targets(&Fields(text.split(',').collect())).map(Sentence::PackedTargets)
        }
        "RSD" => Ok(Sentence::RadarStatus),
        "HBT" if address == "RAHBT" && fields.get_text(2) == "A" => Ok(Sentence::RadarStatus),
        "OSD" => parse_own_ship(&fields),
        _ => {
            Ok(parse_navigation(formatter, &fields)?.map_or(Sentence::Other, Sentence::Navigation))
        }
    }
}

fn compute_checksum(body: &[u8]) -> u8 {
    body.iter().fold(0, |sum, byte| sum ^ byte)
}

pub(crate) fn format_sentence(start: char, body: &str) -> String {
    format!("{start}{body}*{:02X}\r\n", compute_checksum(body.as_bytes()))
}

/// Checks the tag blocks at the end of `prefix`. A damaged one would name another sender.
pub(crate) fn check_tag_blocks(mut prefix: &[u8], needs_checksum: bool) -> Result<(), NmeaError> {
    while let Some(rest) = prefix.strip_suffix(b"\\") {
        let start = rest.iter().rposition(|&byte| byte == b'\\').ok_or(NmeaError::TagBlock)?;
        let is_valid = match &rest[start + 1..] {
            [parameters @ .., b'*', high, low] => format!("{:02X}", compute_checksum(parameters))
                .as_bytes()
                .eq_ignore_ascii_case(&[*high, *low]),
            _ => !needs_checksum,
        };
        prefix = is_valid.then_some(&rest[..start]).ok_or(NmeaError::TagBlock)?;
    }
    Ok(())
}

/// Returns the bytes between the start character and the checksum, which is optional.
fn check_framing(line: &[u8]) -> Result<&[u8], NmeaError> {
    let (prefix, text) = split_line(line).ok_or(NmeaError::Framing)?;
    check_tag_blocks(prefix, text.contains(&b'*'))?;
    let [body @ .., b'*', high, low] = text else {
        let is_sentence = text.is_ascii() && text.contains(&b',') && !text.contains(&b'*');
        return if is_sentence { Ok(text) } else { Err(NmeaError::Framing) };
    };
    let [Some(high), Some(low)] = [high, low].map(|&digit| char::from(digit).to_digit(16)) else {
        return Err(NmeaError::Framing);
    };
    let (stated, computed) = ((high << 4 | low) as u8, compute_checksum(body));
    if stated == computed { Ok(body) } else { Err(NmeaError::Checksum { stated, computed }) }
}

fn parse_navigation(formatter: &str, fields: &Fields<'_>) -> Result<Option<Navigation>, NmeaError> {
    // The mode indicator is absent before NMEA 2.3. N is not valid, and S is simulated.
    let is_mode_valid = |index| !matches!(fields.get_text(index), "N" | "S");
    let parse_fix = |position_index, time_index| {
        let position = Some(fields.parse_position(position_index)?);
        let time_of_day_s = fields.parse_time_of_day(time_index);
        Ok(Navigation { position, time_of_day_s, ..Navigation::default() })
    };
    let mut navigation = Navigation::default();
    match formatter {
        "RMC" if fields.get_text(2) == "A" && is_mode_valid(12) => {
            navigation = parse_fix(3, 1)?;
            navigation.velocity_mps = fields.parse_velocity(7, 8, KNOT_MPS)?;
            // Receivers without a magnetic model write such things as `0.0,`.
            navigation.variation_deg = fields.parse_correction(10).unwrap_or_default();
        }
        "GGA" if !matches!(fields.get_text(6), "" | "0" | "8") => navigation = parse_fix(2, 1)?,
        // GNS has one mode indicator for each satellite system.
        "GNS" if fields.get_text(6).contains(|mode| !matches!(mode, 'N' | 'S')) => {
            navigation = parse_fix(2, 1)?;
        }
        "GLL" if fields.get_text(6) == "A" && is_mode_valid(7) => navigation = parse_fix(1, 5)?,
        "VTG" if fields.get_text(2) == "T" && is_mode_valid(9) => {
            navigation.velocity_mps = fields.parse_velocity(5, 1, KNOT_MPS)?;
        }
        "HDT" if fields.get_text(2) == "T" => navigation.heading_deg = fields.parse_angle(1)?,
        "THS" if matches!(fields.get_text(2), "A" | "E") => {
            navigation.heading_deg = fields.parse_angle(1)?;
        }
        "HDM" if fields.get_text(2) == "M" => {
            navigation.magnetic_heading_deg = fields.parse_angle(1)?;
        }
        "HDG" => {
            let deviation_deg = fields.parse_correction(2)?.unwrap_or(0.0);
            navigation.magnetic_heading_deg = fields.parse_angle(1)?.map(|h| h + deviation_deg);
            navigation.variation_deg = fields.parse_correction(4)?;
        }
        _ => return Ok(None),
    }
    navigation.is_manual = match formatter {
        "RMC" => fields.get_text(12) == "M",
        "GGA" => fields.get_text(6) == "7",
        "GNS" => fields.get_text(6).chars().all(|mode| matches!(mode, 'M' | 'N' | 'S')),
        "GLL" => fields.get_text(7) == "M",
        "VTG" => fields.get_text(9) == "M",
        _ => false,
    };
    navigation.is_estimated = match formatter {
        "RMC" => fields.get_text(12) == "E",
        "GGA" => fields.get_text(6) == "6",
        "GNS" => fields.get_text(6).chars().all(|mode| matches!(mode, 'E' | 'N')),
        "GLL" => fields.get_text(7) == "E",
        _ => false,
    };
    Ok(Some(navigation))
}

fn parse_own_ship(fields: &Fields<'_>) -> Result<Sentence, NmeaError> {
    let heading_deg = fields.parse_angle(1)?.filter(|_| fields.get_text(2) == "A");
    let parse_velocity = |speed_index, course_index| match fields.parse_unit_m(9) {
        Ok(unit_m) => fields.parse_velocity(speed_index, course_index, unit_m / 3600.0),
        Err(_) => Ok(None),
    };
    let (own_velocity_mps, current_mps) = (parse_velocity(5, 3)?, parse_velocity(8, 7)?);
    // W is a water log and M a manual entry. B, P and R are over ground.
    let references = [4, 6].map(|index| fields.get_text(index));
    let is_through_water = references.iter().any(|reference| matches!(*reference, "W" | "M"));
    let velocity_mps = match references[1] {
        _ if is_through_water => own_velocity_mps.zip(current_mps).map(|(a, b)| add_vectors(a, b)),
        "B" | "P" | "R" => own_velocity_mps,
        _ => None,
    };
    Ok(Sentence::OwnShip {
        navigation: Navigation { heading_deg, velocity_mps, ..Navigation::default() },
        water_motion: is_through_water.then_some(WaterMotion { own_velocity_mps, current_mps }),
    })
}

fn parse_target(fields: &Fields<'_>) -> Result<Sentence, NmeaError> {
    let number = fields.get_text(1).parse().map_err(|_| fields.build_error(1))?;
    match fields.get_text(12) {
        "T" => parse_target_state(number, fields).map(Sentence::Target),
        "L" => {
            let state = parse_target_state(number, fields).ok();
            Ok(Sentence::TargetLost { number, state: state.filter(|state| state.range_m > 0.0) })
        }
        "Q" => {
            Ok(parse_target_plot(number, fields)
                .map_or(Sentence::RadarStatus, Sentence::Acquisition))
        }
        _ => Err(fields.build_error(12)),
    }
}

/// A plotter sends the position of its cursor or of a mark without a number or a status.
fn parse_target_position(fields: &Fields<'_>) -> Result<Sentence, NmeaError> {
    let position = match fields.get_text(8) {
        _ if fields.get_text(1).is_empty() => return Ok(Sentence::Other),
        "T" => Some(fields.parse_position(2)?),
        "L" => None,
        "Q" => {
            let plot = fields.get_text(1).parse().ok().zip(fields.parse_position(2).ok());
            return Ok(plot.map_or(Sentence::RadarStatus, |(number, position)| {
                Sentence::PositionAcquisition { number, position }
            }));
        }
        _ => return Ok(Sentence::Other),
    };
    let number = fields.get_text(1).parse().map_err(|_| fields.build_error(1))?;
    Ok(Sentence::TargetPosition { number, position, time_of_day_s: fields.parse_time_of_day(7) })
}

fn parse_target_state(number: u16, fields: &Fields<'_>) -> Result<Target, NmeaError> {
    let unit_m = fields.parse_unit_m(10)?;
    let speed = fields.require_number(5, MAGNITUDE_RANGE)?;
    let course_deg = fields.parse_angle(6)?.or((speed == 0.0).then_some(0.0));
    let plot = parse_target_plot(number, fields)?;
    Ok(Target {
        speed_mps: speed * unit_m / 3600.0,
        course_deg: course_deg.ok_or_else(|| fields.build_error(6))?,
        is_motion_relative: fields.parse_choice(7, REFERENCES)?,
        ..plot
    })
}

fn parse_target_plot(number: u16, fields: &Fields<'_>) -> Result<Target, NmeaError> {
    Ok(Target {
        number,
        range_m: fields.require_number(2, 0.0..=1000.0)? * fields.parse_unit_m(10)?,
        bearing_deg: fields.require_number(3, -180.0..=360.0)?,
        is_bearing_relative: fields.parse_choice(4, REFERENCES)?,
        speed_mps: 0.0,
        course_deg: 0.0,
        is_motion_relative: false,
        time_of_day_s: fields.parse_time_of_day(14),
    })
}
