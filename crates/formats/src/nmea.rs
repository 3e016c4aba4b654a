//! NMEA 0183: tracked targets, and the position, motion and heading of own ship.

use std::ops::RangeInclusive;

use trackmesh_types::GeoPoint;

const NAUTICAL_MILE_M: f64 = 1852.0;
const KNOT_MPS: f64 = NAUTICAL_MILE_M / 3600.0;
const ANGLE_RANGE_DEG: RangeInclusive<f64> = 0.0..=360.0;
const MAGNITUDE_RANGE: RangeInclusive<f64> = 0.0..=10_000.0;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum NmeaError {
    #[error("a line is not an NMEA sentence of the form $...*hh")]
    Framing,
    #[error("an NMEA sentence has checksum {stated:02X}; expected {computed:02X}")]
    Checksum { stated: u8, computed: u8 },
    #[error("field {index} of {address} holds {text:?}, which is missing or invalid")]
    Field { address: String, index: usize, text: String },
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Sentence {
    Target(Target),
    TargetLost {
        number: u16,
    },
    Navigation(Navigation),
    /// A valid sentence without usable data, such as that of a target that is being acquired.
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
    /// East and north, over ground.
    pub velocity_mps: Option<[f64; 2]>,
    /// Clockwise from true north.
    pub heading_deg: Option<f64>,
}

/// Returns `[east, north]` for a direction that is clockwise from north.
pub fn convert_polar(length: f64, direction_deg: f64) -> [f64; 2] {
    let (sin, cos) = direction_deg.to_radians().sin_cos();
    [length * sin, length * cos]
}

/// Parses one line. Anything before the start character, such as a tag block, is skipped.
pub fn parse_sentence(line: &[u8]) -> Result<Sentence, NmeaError> {
    let body = String::from_utf8_lossy(check_framing(line)?);
    let fields = Fields(body.split(',').map(str::trim).collect());
    let address = fields.get_text(0);
    // An address that starts with P is proprietary, and can end like a standard one: PGRMC.
    let formatter = address.get(2..).filter(|_| !address.starts_with('P')).unwrap_or_default();
    // The mode indicator is absent before NMEA 2.3. N is not valid, and S is simulated.
    let is_mode_valid = |index| !matches!(fields.get_text(index), "N" | "S");
    let mut navigation = Navigation::default();
    match formatter {
        "TTM" => return parse_target(&fields),
        "RMC" if fields.get_text(2) == "A" && is_mode_valid(12) => {
            navigation.position = Some(fields.parse_position(3)?);
            navigation.velocity_mps = fields.parse_velocity(7, 8, KNOT_MPS)?;
        }
        "GGA" if !matches!(fields.get_text(6), "" | "0" | "8") => {
            navigation.position = Some(fields.parse_position(2)?);
        }
        "GLL" if fields.get_text(6) == "A" && is_mode_valid(7) => {
            navigation.position = Some(fields.parse_position(1)?);
        }
        "VTG" if fields.get_text(2) == "T" && is_mode_valid(9) => {
            navigation.velocity_mps = fields.parse_velocity(5, 1, KNOT_MPS)?;
        }
        "HDT" if fields.get_text(2) == "T" => navigation.heading_deg = fields.parse_angle(1)?,
        "THS" if matches!(fields.get_text(2), "A" | "E") => {
            navigation.heading_deg = fields.parse_angle(1)?;
        }
        "OSD" if fields.get_text(2) == "A" => navigation.heading_deg = fields.parse_angle(1)?,
        "HDG" => navigation.heading_deg = parse_magnetic_heading(&fields)?,
        _ => return Ok(Sentence::Other),
    }
    Ok(Sentence::Navigation(navigation))
}

/// Returns the bytes between the start character and the checksum.
fn check_framing(line: &[u8]) -> Result<&[u8], NmeaError> {
    let start = line.iter().position(|byte| b"$!".contains(byte)).ok_or(NmeaError::Framing)?;
    let [body @ .., b'*', high, low] = line[start + 1..].trim_ascii_end() else {
        return Err(NmeaError::Framing);
    };
    let [Some(high), Some(low)] = [high, low].map(|&digit| char::from(digit).to_digit(16)) else {
        return Err(NmeaError::Framing);
    };
    let (stated, computed) = ((high << 4 | low) as u8, body.iter().fold(0, |sum, byte| sum ^ byte));
    if stated == computed { Ok(body) } else { Err(NmeaError::Checksum { stated, computed }) }
}

fn parse_target(fields: &Fields<'_>) -> Result<Sentence, NmeaError> {
    let number = fields.get_text(1).parse().map_err(|_| fields.build_error(1))?;
    match fields.get_text(12) {
        "T" => {}
        "L" => return Ok(Sentence::TargetLost { number }),
        "Q" => return Ok(Sentence::Other),
        _ => return Err(fields.build_error(12)),
    }
    let unit_m = fields.parse_choice(10, &[("N", NAUTICAL_MILE_M), ("K", 1e3), ("S", 1609.344)])?;
    let is_relative = |index| fields.parse_choice(index, &[("T", false), ("R", true)]);
    let speed = fields.require_number(5, MAGNITUDE_RANGE)?;
    let course_deg = fields.parse_angle(6)?.or((speed == 0.0).then_some(0.0));
    Ok(Sentence::Target(Target {
        number,
        range_m: fields.require_number(2, 0.0..=1000.0)? * unit_m,
        bearing_deg: fields.require_number(3, ANGLE_RANGE_DEG)?,
        is_bearing_relative: is_relative(4)?,
        speed_mps: speed * unit_m / 3600.0,
        course_deg: course_deg.ok_or_else(|| fields.build_error(6))?,
        is_motion_relative: is_relative(7)?,
        time_of_day_s: fields.parse_time_of_day(14)?,
    }))
}

/// Returns `None` if the sentence lacks the variation, without which the heading is not true.
fn parse_magnetic_heading(fields: &Fields<'_>) -> Result<Option<f64>, NmeaError> {
    let parse_correction = |index| {
        let apply_sign = |angle| Ok(angle * fields.parse_choice(index + 1, &EAST_WEST_SIGNS)?);
        fields.parse_angle(index)?.map(apply_sign).transpose()
    };
    let deviation_deg: f64 = parse_correction(2)?.unwrap_or(0.0);
    let angles_deg = fields.parse_angle(1)?.zip(parse_correction(4)?);
    Ok(angles_deg.map(|(heading, variation)| heading + deviation_deg + variation))
}

const EAST_WEST_SIGNS: [(&str, f64); 2] = [("E", 1.0), ("W", -1.0)];
const NORTH_SOUTH_SIGNS: [(&str, f64); 2] = [("N", 1.0), ("S", -1.0)];

/// The fields of a sentence. Index 0 is its address.
struct Fields<'a>(Vec<&'a str>);

impl Fields<'_> {
    fn get_text(&self, index: usize) -> &str {
        self.0.get(index).copied().unwrap_or_default()
    }

    fn build_error(&self, index: usize) -> NmeaError {
        let text = self.get_text(index).chars().take(20).collect();
        NmeaError::Field { address: self.get_text(0).escape_debug().collect(), index, text }
    }

    fn parse_choice<T: Copy>(&self, index: usize, choices: &[(&str, T)]) -> Result<T, NmeaError> {
        let choice = choices.iter().find(|(text, _)| *text == self.get_text(index));
        choice.map(|&(_, value)| value).ok_or_else(|| self.build_error(index))
    }

    fn require_number(&self, index: usize, range: RangeInclusive<f64>) -> Result<f64, NmeaError> {
        let number = self.get_text(index).parse().ok().filter(|number| range.contains(number));
        number.ok_or_else(|| self.build_error(index))
    }

    fn parse_number(
        &self,
        index: usize,
        range: RangeInclusive<f64>,
    ) -> Result<Option<f64>, NmeaError> {
        (!self.get_text(index).is_empty()).then(|| self.require_number(index, range)).transpose()
    }

    fn parse_angle(&self, index: usize) -> Result<Option<f64>, NmeaError> {
        self.parse_number(index, ANGLE_RANGE_DEG)
    }

    /// Receivers leave the course empty while the speed is too low to measure it.
    fn parse_velocity(
        &self,
        speed_index: usize,
        course_index: usize,
        unit_mps: f64,
    ) -> Result<Option<[f64; 2]>, NmeaError> {
        let Some(speed) = self.parse_number(speed_index, MAGNITUDE_RANGE)? else { return Ok(None) };
        let velocity = self.parse_angle(course_index)?.map(|c| convert_polar(speed * unit_mps, c));
        Ok(velocity.or((speed < 1.0).then_some([0.0; 2])))
    }

    /// Parses the four fields `ddmm.mm,N,dddmm.mm,E`.
    fn parse_position(&self, index: usize) -> Result<GeoPoint, NmeaError> {
        let parse_degrees = |index, max_deg: f64, signs| {
            let number = self.require_number(index, 0.0..=max_deg * 100.0)?;
            let (degrees, minutes) = ((number / 100.0).floor(), number % 100.0);
            if minutes > 60.0 {
                return Err(self.build_error(index));
            }
            Ok((degrees + minutes / 60.0) * self.parse_choice::<f64>(index + 1, signs)?)
        };
        Ok(GeoPoint {
            lat_deg: parse_degrees(index, 90.0, &NORTH_SOUTH_SIGNS)?,
            lon_deg: parse_degrees(index + 2, 180.0, &EAST_WEST_SIGNS)?,
        })
    }

    /// Parses `hhmmss.ss`. Some radars put a counter there, so other values count as no time.
    fn parse_time_of_day(&self, index: usize) -> Result<Option<f64>, NmeaError> {
        let Some(number) = self.parse_number(index, 0.0..=f64::MAX)? else { return Ok(None) };
        let (hours, minutes) = ((number / 1e4).floor(), (number / 100.0).floor() % 100.0);
        let seconds = number % 100.0;
        let is_time = hours < 24.0 && minutes < 60.0 && seconds < 61.0;
        Ok(is_time.then_some(hours * 3600.0 + minutes * 60.0 + seconds))
    }
}
