//! Reads the rows of a trajectory file as spreadsheets and loggers save them.

use serde::{Deserialize, Serialize};
use trackmesh_formats::csv_table::{
    self, LineError, check_encoding, parse_number, parse_ungrouped_number,
};
use trackmesh_types::GeoPoint;

use crate::replay_time::{Time, infer_date_order, infer_number_unit, parse_time};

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
        let (row, time) = header.parse_row(&record).map_err(|message| (record.line, message))?;
        Ok((record.line, row, time))
    };
    let rows: Vec<_> = records.map(|record| parse_record(record?)).collect::<Result<_, _>>()?;
    let describe = |line, cause| (line, format!("column `{}` {cause}", names[1]));
    let unit = infer_number_unit(rows.iter().map(|(_, row, time)| (row.id.as_str(), *time)))
        .map_err(|cause| describe(rows[0].0, cause))?;
    let date_order = infer_date_order(rows.iter().map(|&(.., time)| time));
    let set_time = |(line, row, time): (usize, Row, Time)| {
        let time_us = time.to_unix_us(unit, date_order).map_err(|cause| describe(line, cause))?;
        Ok(Row { time_us, ..row })
    };
    rows.into_iter().map(set_time).collect()
}

impl Header<'_> {
    /// Leaves `time_us` at 0, because the unit of the time depends on the other rows.
    fn parse_row(&self, record: &csv_table::Row) -> Result<(Row, Time), String> {
        let id = self.parse_field(record, 0, parse_id)?;
        let time = self.parse_field(record, 1, parse_time)?;
        let lat_deg = self.parse_field(record, 2, parse_coordinate)?;
        let lon_deg = self.parse_field(record, 3, parse_coordinate)?;
        let altitude_m = match self.indices.len() {
            5 => self.parse_field(record, 4, parse_altitude)?,
            _ => None,
        };
        Ok((Row { id, time_us: 0, point: GeoPoint { lat_deg, lon_deg }, altitude_m }, time))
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

/// Removes what a spreadsheet adds to a numeric ID: spaces between thousands, and `.0`.
fn parse_id(text: &str) -> Result<String, &'static str> {
    let id = check_encoding(text)?.to_lowercase();
    if id.is_empty() {
        return Err("the ID is empty");
    }
    if id.contains("e+") && parse_number(&id).is_ok() {
        return Err("a spreadsheet has rounded this ID; format the column as text");
    }
    let digits = id.strip_suffix(".0").or(id.strip_suffix(",0")).unwrap_or(&id);
    let is_digits = |group: &str| group.bytes().all(|byte| byte.is_ascii_digit());
    let is_grouped = digits.split(' ').skip(1).all(|group| group.len() == 3);
    Ok(if is_grouped && digits.split(' ').all(is_digits) { digits.replace(' ', "") } else { id })
}

/// An empty field gives an invalid position, so that its row is skipped and counted.
fn parse_coordinate(text: &str) -> Result<f64, &'static str> {
    if text.is_empty() { Ok(f64::NAN) } else { parse_number(text) }
}

fn parse_altitude(text: &str) -> Result<Option<f64>, &'static str> {
    if text.is_empty() {
        return Ok(None);
    }
    let altitude_m = parse_ungrouped_number(text)?;
    if altitude_m.abs() > 1e6 {
        return Err("expected an altitude in metres");
    }
    Ok(Some(altitude_m))
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReplayColumns {
    pub id: String,
    pub time: String,
    pub lat: String,
    pub lon: String,
    pub alt_m: Option<String>,
}
