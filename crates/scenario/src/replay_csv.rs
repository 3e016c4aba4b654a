//! Reads the rows of a trajectory file as spreadsheets and loggers save them.

use jiff::{Timestamp, civil::DateTime, tz::Offset};
use trackmesh_formats::csv_table::{self, LineError, parse_number};
use trackmesh_types::GeoPoint;

use crate::ReplayColumns;

/// Spellings other than ISO 8601 in which the day and the month cannot be confused.
const DATE_TIME_FORMATS: [&str; 4] = [
    "%Y/%m/%d %H:%M:%S%.f",
    "%d.%m.%Y %H:%M:%S%.f",
    "%d-%b-%Y %H:%M:%S%.f",
    "%d %b %Y %H:%M:%S%.f",
];
/// The year 5138. A larger number is in milliseconds or a finer unit.
const MAX_UNIX_SECONDS: f64 = 1e11;

pub(crate) struct Row {
    pub id: String,
    pub time_us: i64,
    pub point: GeoPoint,
    pub altitude_m: Option<f64>,
}

/// The name and the index of each column, in the order id, time, lat, lon, alt_m.
struct Header<'a> {
    names: Vec<&'a str>,
    indices: Vec<usize>,
}

pub(crate) fn read_rows(text: &str, columns: &ReplayColumns) -> Result<Vec<Row>, LineError> {
    let required = [&columns.id, &columns.time, &columns.lat, &columns.lon];
    let names: Vec<&str> = required.into_iter().chain(&columns.alt_m).map(|s| s.trim()).collect();
    let (header, records) = csv_table::read_table(text, &names)?;
    let indices = names.iter().filter_map(|name| header.find_column(name)).collect();
    let header = Header { names: names.clone(), indices };
    let parse_record = |record: csv_table::Row| {
        header.parse_row(&record).map_err(|message| (record.line, message))
    };
    records.map(|record| parse_record(record?)).collect()
}

impl Header<'_> {
    fn parse_row(&self, record: &csv_table::Row) -> Result<Row, String> {
        let id = self.parse_field(record, 0, |text| match text {
            "" => Err("the ID is empty"),
            _ => Ok(text.to_lowercase()),
        })?;
        let time_us = self.parse_field(record, 1, parse_time_us)?;
        let lat_deg = self.parse_field(record, 2, parse_coordinate)?;
        let lon_deg = self.parse_field(record, 3, parse_coordinate)?;
        let altitude_m = match self.indices.len() {
            5 => self.parse_field(record, 4, parse_altitude)?,
            _ => None,
        };
        Ok(Row { id, time_us, point: GeoPoint { lat_deg, lon_deg }, altitude_m })
    }

    fn parse_field<T>(
        &self,
        record: &csv_table::Row,
        column: usize,
        parse: impl Fn(&str) -> Result<T, &'static str>,
    ) -> Result<T, String> {
        let text = record.get_field(self.indices[column]);
        parse(text)
            .map_err(|cause| format!("column `{}` holds {text:?}: {cause}", self.names[column]))
    }
}

/// An empty field gives an invalid position, so that its row is skipped and counted.
fn parse_coordinate(text: &str) -> Result<f64, &'static str> {
    if text.is_empty() { Ok(f64::NAN) } else { parse_number(text) }
}

fn parse_altitude(text: &str) -> Result<Option<f64>, &'static str> {
    if text.is_empty() {
        return Ok(None);
    }
    if text.split_once(',').is_some_and(|(whole, fraction)| whole.len() < 4 && fraction.len() == 3)
    {
        return Err("the comma may separate thousands or decimals; write the number without it");
    }
    let altitude_m = parse_number(text)?;
    if altitude_m.abs() > 1e6 {
        return Err("expected an altitude in metres");
    }
    Ok(Some(altitude_m))
}

fn parse_time_us(text: &str) -> Result<i64, &'static str> {
    if let Ok(seconds) = parse_number(text) {
        if seconds.abs() > MAX_UNIX_SECONDS {
            return Err("too large for Unix seconds; convert milliseconds to seconds");
        }
        return Ok((seconds * 1e6).round() as i64);
    }
    let text = text.trim_end_matches("UTC").trim_end().replace(" +", "+").replace(" -", "-");
    let parse_civil_time = || {
        let parse_format = |format: &&str| DateTime::strptime(format, &text).ok();
        let time = text.parse().ok().or_else(|| DATE_TIME_FORMATS.iter().find_map(parse_format))?;
        Offset::UTC.to_timestamp(time).ok()
    };
    let timestamp = text.parse::<Timestamp>().ok().or_else(parse_civil_time);
    timestamp.map(Timestamp::as_microsecond).ok_or(
        "expected Unix seconds or an ISO 8601 time such as 2024-01-31 13:02:11 \
         (a date such as 01/02/2024 is ambiguous)",
    )
}
