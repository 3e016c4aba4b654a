//! Typed access to the fields of a sentence.

use std::ops::RangeInclusive;

use trackmesh_types::GeoPoint;

use super::{error::NmeaError, vector::convert_polar};

pub const NAUTICAL_MILE_M: f64 = 1852.0;
pub const KNOT_MPS: f64 = NAUTICAL_MILE_M / 3600.0;
pub const MAGNITUDE_RANGE: RangeInclusive<f64> = 0.0..=10_000.0;
const ANGLE_RANGE_DEG: RangeInclusive<f64> = 0.0..=360.0;
const EAST_WEST_SIGNS: [(&str, f64); 2] = [("E", 1.0), ("W", -1.0)];
const NORTH_SOUTH_SIGNS: [(&str, f64); 2] = [("N", 1.0), ("S", -1.0)];

/// The fields of a sentence. Index 0 is its address.
pub struct Fields<'a>(pub Vec<&'a str>);

impl Fields<'_> {
    pub fn get_text(&self, index: usize) -> &str {
        self.0.get(index).copied().unwrap_or_default()
    }

    pub fn build_error(&self, index: usize) -> NmeaError {
        let text = self.get_text(index).chars().take(20).collect();
        NmeaError::Field { address: self.get_text(0).escape_debug().collect(), index, text }
    }

    pub fn parse_choice<T: Copy>(
        &self,
        index: usize,
        choices: &[(&str, T)],
    ) -> Result<T, NmeaError> {
        let choice = choices.iter().find(|(text, _)| *text == self.get_text(index));
        choice.map(|&(_, value)| value).ok_or_else(|| self.build_error(index))
    }

    pub fn require_number(
        &self,
        index: usize,
        range: RangeInclusive<f64>,
    ) -> Result<f64, NmeaError> {
        let number = self.get_text(index).parse().ok().filter(|number| range.contains(number));
        number.ok_or_else(|| self.build_error(index))
    }

    pub fn parse_number(
        &self,
        index: usize,
        range: RangeInclusive<f64>,
    ) -> Result<Option<f64>, NmeaError> {
        (!self.get_text(index).is_empty()).then(|| self.require_number(index, range)).transpose()
    }

    pub fn parse_angle(&self, index: usize) -> Result<Option<f64>, NmeaError> {
        self.parse_number(index, ANGLE_RANGE_DEG)
    }

    /// Parses the two fields `x.x,E` of a deviation or a variation. East is positive.
    pub fn parse_correction(&self, index: usize) -> Result<Option<f64>, NmeaError> {
        let apply_sign = |angle| Ok(angle * self.parse_choice(index + 1, &EAST_WEST_SIGNS)?);
        self.parse_angle(index)?.map(apply_sign).transpose()
    }

    /// Returns the unit of distance in metres. That of speed is one such unit per hour.
    pub fn parse_unit_m(&self, index: usize) -> Result<f64, NmeaError> {
        self.parse_choice(index, &[("N", NAUTICAL_MILE_M), ("K", 1e3), ("S", 1609.344)])
    }

    /// Receivers leave the course empty while the speed is too low to measure it.
    pub fn parse_velocity(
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
    pub fn parse_position(&self, index: usize) -> Result<GeoPoint, NmeaError> {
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
    pub fn parse_time_of_day(&self, index: usize) -> Option<f64> {
        let number = self.require_number(index, 0.0..=f64::MAX).ok()?;
        let (hours, minutes) = ((number / 1e4).floor(), (number / 100.0).floor() % 100.0);
        let seconds = number % 100.0;
        let is_time = hours < 24.0 && minutes < 60.0 && seconds < 61.0;
        is_time.then_some(hours * 3600.0 + minutes * 60.0 + seconds)
    }
}
