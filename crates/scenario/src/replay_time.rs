//! The time column of a trajectory file: Unix seconds, spreadsheet serial dates or text.

use std::{collections::BTreeMap, ops::Range};

use jiff::{Timestamp, civil::DateTime, tz::Offset};
use trackmesh_formats::csv_table::parse_number;
use trackmesh_types::SECONDS_PER_DAY;

/// Spellings other than ISO 8601 in which the day and the month cannot be confused.
const DATE_TIME_FORMATS: [&str; 4] = [
    "%Y/%m/%d %H:%M:%S%.f",
    "%d.%m.%Y %H:%M:%S%.f",
    "%d-%b-%Y %H:%M:%S%.f",
    "%d %b %Y %H:%M:%S%.f",
];
/// Day first and month first, and the clock formats that follow them.
const SLASHED_DATE_FORMATS: [&str; 2] = ["%d/%m/%Y", "%m/%d/%Y"];
const CLOCK_FORMATS: [&str; 2] = ["%H:%M:%S%.f", "%I:%M:%S%.f %p"];
/// The year 5138. A larger number is in milliseconds or a finer unit.
const MAX_UNIX_SECONDS: f64 = 1e11;
/// The years 1954 to 2119 in a spreadsheet's days, which is also part of the first day in seconds.
const SERIAL_RANGE: Range<f64> = 20_000.0..80_000.0;
/// The serial date of 1970-01-01.
const UNIX_EPOCH_SERIAL: f64 = 25_569.0;
/// As days, a longer step is a gap of 13 minutes, which no path crosses. As seconds, a shorter one
/// is over 100 rows a second.
const MAX_SERIAL_STEP: f64 = 0.009;
/// If no target exists for this long, the numbers are more likely days than seconds.
const MIN_SPAN_S: f64 = 5.0;

#[derive(Clone, Copy)]
pub(crate) enum Time {
    /// Seconds or days, which only the whole column tells apart.
    Number(f64),
    Date(Timestamp),
    /// The readings under `SLASHED_DATE_FORMATS`, of which the whole column must allow only one.
    SlashedDate([Option<Timestamp>; 2]),
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum NumberUnit {
    Seconds,
    SerialDays,
}

impl Time {
    /// `date_order` is the result of [`infer_date_order`].
    pub fn to_unix_us(
        self,
        unit: NumberUnit,
        date_order: Option<usize>,
    ) -> Result<i64, &'static str> {
        match (self, unit) {
            (Self::Date(timestamp), _) => Ok(timestamp.as_microsecond()),
            (Self::SlashedDate(readings), _) => {
                let timestamp = readings[date_order.ok_or(
                    "holds dates whose day and month are ambiguous; format it as yyyy-mm-dd hh:mm:ss",
                )?];
                (timestamp.map(Timestamp::as_microsecond))
                    .ok_or("holds dates with the day first and dates with the month first")
            }
            (Self::Number(seconds), NumberUnit::Seconds) => Ok((seconds * 1e6).round() as i64),
            // A spreadsheet's times have a resolution of one millisecond.
            (Self::Number(days), NumberUnit::SerialDays) => {
                Ok(((days - UNIX_EPOCH_SERIAL) * SECONDS_PER_DAY * 1e3).round() as i64 * 1000)
            }
        }
    }
}

/// Returns the index of the reading of slashed dates that a day above 12 proves.
pub(crate) fn infer_date_order(mut times: impl Iterator<Item = Time>) -> Option<usize> {
    times.find_map(|time| match time {
        Time::SlashedDate([Some(_), None]) => Some(0),
        Time::SlashedDate([None, Some(_)]) => Some(1),
        _ => None,
    })
}

/// Finds the unit of the numbers among `times`, which pairs each time with its target's ID.
pub(crate) fn infer_number_unit<'a>(
    times: impl Iterator<Item = (&'a str, Time)>,
) -> Result<NumberUnit, &'static str> {
    let (mut serials_by_id, mut has_date, mut has_seconds) = (BTreeMap::new(), false, false);
    for (id, time) in times {
        match time {
            Time::Number(number) if SERIAL_RANGE.contains(&number) => {
                serials_by_id.entry(id).or_insert(Vec::new()).push(number);
            }
            Time::Number(number) if number < SERIAL_RANGE.end * 1e3 => has_seconds = true,
            _ => has_date = true,
        }
    }
    if serials_by_id.is_empty() || has_seconds {
        return Ok(NumberUnit::Seconds);
    }
    if has_date {
        return Err("mixes spreadsheet serial dates with other times; give it one format");
    }
    let (mut steps, mut max_span) = (Vec::new(), 0f64);
    for serials in serials_by_id.values_mut() {
        serials.sort_by(f64::total_cmp);
        serials.dedup();
        steps.extend(serials.windows(2).map(|pair| pair[1] - pair[0]));
        max_span = max_span.max(serials[serials.len() - 1] - serials[0]);
    }
    steps.sort_by(f64::total_cmp);
    let is_rounded = |serial: &f64| (serial * 1e4 - (serial * 1e4).round()).abs() < 1e-5;
    let has_whole_seconds = !serials_by_id.values().flatten().all(is_rounded);
    // As days all are whole seconds, which is no chance if as seconds they are finer than milliseconds.
    let is_multiple = |serial: f64, scale: f64, tolerance: f64| {
        (serial * scale - (serial * scale).round()).abs() < tolerance
    };
    let mut serials = serials_by_id.values().flatten();
    let are_days = serials.clone().all(|&serial| is_multiple(serial, SECONDS_PER_DAY, 0.05))
        && !serials.all(|&serial| is_multiple(serial, 1e3, 1e-5));
    match steps.get(steps.len() / 2) {
        Some(&step) if step < MAX_SERIAL_STEP && has_whole_seconds => Ok(NumberUnit::SerialDays),
        Some(&step) if step >= MAX_SERIAL_STEP && max_span >= MIN_SPAN_S && !are_days => {
            Ok(NumberUnit::Seconds)
        }
        _ => Err("may hold spreadsheet serial dates, too coarse to replay; format it as \
                  yyyy-mm-dd hh:mm:ss"),
    }
}

pub(crate) fn parse_time(text: &str) -> Result<Time, &'static str> {
    if let Ok(seconds) = parse_number(text) {
        if seconds.abs() > MAX_UNIX_SECONDS {
            return Err("too large for Unix seconds; convert milliseconds to seconds");
        }
        return Ok(Time::Number(seconds));
    }
    let text = text.trim_end_matches("UTC").trim_end().replace(" +", "+").replace(" -", "-");
    let to_utc = |time| Offset::UTC.to_timestamp(time).ok();
    // `%Y` also matches the two digits of a day or of a short year.
    let parse_format = |format: &str| {
        DateTime::strptime(format, &text).ok().filter(|time| time.year() >= 1000).and_then(to_utc)
    };
    let parse_slashed_date = || {
        let readings = SLASHED_DATE_FORMATS.map(|date| {
            CLOCK_FORMATS.iter().find_map(|clock| parse_format(&format!("{date} {clock}")))
        });
        (readings != [None; 2]).then_some(Time::SlashedDate(readings))
    };
    let timestamp = (text.parse().ok())
        .or_else(|| text.parse().ok().and_then(to_utc))
        .or_else(|| DATE_TIME_FORMATS.into_iter().find_map(parse_format));
    (timestamp.map(Time::Date).or_else(parse_slashed_date))
        .ok_or("expected Unix seconds or an ISO 8601 time such as 2024-01-31 13:02:11")
}
