//! The time column of a trajectory file: Unix seconds, spreadsheet serial dates or text.

use std::{collections::BTreeMap, ops::Range};

use jiff::{Timestamp, civil::DateTime, tz::Offset};
use trackmesh_formats::csv_table::parse_number;

/// Spellings other than ISO 8601 in which the day and the month cannot be confused.
const DATE_TIME_FORMATS: [&str; 4] = [
    "%Y/%m/%d %H:%M:%S%.f",
    "%d.%m.%Y %H:%M:%S%.f",
    "%d-%b-%Y %H:%M:%S%.f",
    "%d %b %Y %H:%M:%S%.f",
];
/// The year 5138. A larger number is in milliseconds or a finer unit.
const MAX_UNIX_SECONDS: f64 = 1e11;
/// The years 1954 to 2119 in a spreadsheet's days, which is also part of the first day in seconds.
const SERIAL_RANGE: Range<f64> = 20_000.0..80_000.0;
/// The serial date of 1970-01-01.
const UNIX_EPOCH_SERIAL: f64 = 25_569.0;
const SECONDS_PER_DAY: f64 = 86_400.0;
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
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum NumberUnit {
    Seconds,
    SerialDays,
}

impl Time {
    pub fn to_unix_us(self, unit: NumberUnit) -> i64 {
        match (self, unit) {
            (Self::Date(timestamp), _) => timestamp.as_microsecond(),
            (Self::Number(seconds), NumberUnit::Seconds) => (seconds * 1e6).round() as i64,
            // A spreadsheet's times have a resolution of one millisecond.
            (Self::Number(days), NumberUnit::SerialDays) => {
                ((days - UNIX_EPOCH_SERIAL) * SECONDS_PER_DAY * 1e3).round() as i64 * 1000
            }
        }
    }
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
            Time::Number(_) | Time::Date(_) => has_date = true,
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
    match steps.get(steps.len() / 2) {
        Some(&step) if step < MAX_SERIAL_STEP && has_whole_seconds => Ok(NumberUnit::SerialDays),
        Some(&step) if step >= MAX_SERIAL_STEP && max_span >= MIN_SPAN_S => Ok(NumberUnit::Seconds),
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
    let parse_civil_time = || {
        let parse_format = |format: &&str| DateTime::strptime(format, &text).ok();
        let time = text.parse().ok().or_else(|| DATE_TIME_FORMATS.iter().find_map(parse_format))?;
        Offset::UTC.to_timestamp(time).ok()
    };
    let timestamp = text.parse::<Timestamp>().ok().or_else(parse_civil_time);
    timestamp.map(Time::Date).ok_or(
        "expected Unix seconds or an ISO 8601 time such as 2024-01-31 13:02:11 \
         (a date such as 01/02/2024 is ambiguous)",
    )
}
