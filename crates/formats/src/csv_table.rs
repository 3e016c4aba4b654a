//! CSV files as spreadsheets save them: any common separator, title rows and empty rows.

use csv::{ReaderBuilder, StringRecord, Trim};

const DELIMITERS: [u8; 4] = *b",;\t|";
/// Title rows may precede the header.
const MAX_HEADER_ROW: usize = 100;

/// A line number and what is wrong there.
pub type LineError = (usize, String);

pub struct Header(StringRecord);

impl Header {
    /// Ignores case, spaces and punctuation, so `Latitude (degrees)` matches `latitude_degrees`.
    pub fn find_column(&self, name: &str) -> Option<usize> {
        self.0.iter().position(|field| is_same_name(field, name))
    }

    pub fn list_names(&self) -> impl Iterator<Item = &str> {
        self.0.iter()
    }
}

pub struct Row {
    pub line: usize,
    record: StringRecord,
}

impl Row {
    /// Returns the trimmed field, which is empty if the row is too short.
    pub fn get_field(&self, index: usize) -> &str {
        self.record.get(index).unwrap_or("")
    }
}

/// Finds the first row that has all of `required_names`, and returns it with the data rows.
pub fn read_table<'a>(
    text: &'a str,
    required_names: &'a [&str],
) -> Result<(Header, impl Iterator<Item = Result<Row, LineError>>), LineError> {
    let is_header = |record: &StringRecord| {
        required_names.iter().all(|name| record.iter().any(|field| is_same_name(field, name)))
    };
    for delimiter in DELIMITERS {
        let mut builder = ReaderBuilder::new();
        builder.delimiter(delimiter).has_headers(false).flexible(true).trim(Trim::All);
        // Reading from a `str` into flexible records cannot fail.
        let mut records = builder.from_reader(text.as_bytes()).into_records().map_while(Result::ok);
        let Some(header) = records.by_ref().take(MAX_HEADER_ROW).find(is_header) else { continue };
        let expected = header.len();
        let to_row = move |record: StringRecord| {
            let (line, found) = (find_line(text, &record), record.len());
            if record.iter().skip(expected).any(|field| !field.is_empty()) {
                let message = format!("the row has {found} fields, but the header has {expected}");
                return Err((line, message));
            }
            Ok(Row { line, record })
        };
        let is_data = move |record: &StringRecord| {
            record.iter().any(|field| !field.is_empty()) && !is_header(record)
        };
        return Ok((Header(header), records.filter(is_data).map(to_row)));
    }
    Err((1, format!("no header row has all of the columns {}", required_names.join(", "))))
}

/// Accepts a decimal comma and a typographic minus sign.
pub fn parse_number(text: &str) -> Result<f64, &'static str> {
    let number = text.replace(',', ".").replace('\u{2212}', "-").parse::<f64>();
    number.ok().filter(|number| number.is_finite()).ok_or("expected a decimal number")
}

/// Compares two column names without case, spaces and punctuation.
pub fn is_same_name(first: &str, second: &str) -> bool {
    normalize_name(first).eq(normalize_name(second))
}

fn normalize_name(name: &str) -> impl Iterator<Item = char> {
    name.chars().filter(|c| c.is_alphanumeric()).flat_map(char::to_lowercase)
}

/// The position of a record is that of the empty lines and line ends before it.
fn find_line(text: &str, record: &StringRecord) -> usize {
    let Some(position) = record.position() else { return 1 };
    let line_ends = text.bytes().skip(position.byte() as usize).take_while(|b| b"\r\n".contains(b));
    position.line() as usize + line_ends.filter(|&byte| byte == b'\n').count()
}
