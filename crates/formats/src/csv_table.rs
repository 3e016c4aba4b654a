//! CSV files as spreadsheets save them: any common separator, title rows and empty rows.

use std::io::Read;

use csv::{ReaderBuilder, StringRecord};

const DELIMITERS: [u8; 4] = *b",;\t|";
/// Title rows may precede the header.
const MAX_HEADER_ROW: usize = 100;

/// A soft hyphen, zero-width spaces and direction marks, which text from a web page carries along.
const INVISIBLE_CHARACTERS: [char; 6] =
    ['\u{ad}', '\u{200b}', '\u{200e}', '\u{200f}', '\u{2060}', '\u{feff}'];

/// A line number and what is wrong there.
pub type LineError = (usize, String);

/// The names of the columns, and the delimiter.
pub struct Header(StringRecord, u8);

impl Header {
    /// Ignores case, spaces and punctuation, so `Latitude (degrees)` matches `latitude_degrees`.
    pub fn find_column(&self, name: &str) -> Option<usize> {
        self.0.iter().position(|field| is_same_name(field, name))
    }

    /// Returns whether a point in `rows` may separate thousands: they have a decimal comma, or
    /// semicolons and no certain decimal point.
    pub fn may_group_with_points(&self, rows: &[Row]) -> bool {
        let fields =
            || rows.iter().flat_map(|row| &row.record).filter(|it| parse_number(it).is_ok());
        fields().any(|field| field.rfind(',') > field.rfind('.'))
            || (self.1 == b';' && !fields().any(|it| it.contains('.') && !may_be_grouped(it, '.')))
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
    /// Returns the field, which is empty if the row is too short. It is trimmed, and each run of
    /// white space, no-break spaces included, is one space.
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
        builder.delimiter(delimiter).has_headers(false).flexible(true);
        // With a final line end, a quote that is never closed always encloses a line end.
        let reader = builder.from_reader(text.as_bytes().chain(&b"\n"[..]));
        // Reading from a `str` into flexible records cannot fail.
        let mut records = reader.into_records().map_while(Result::ok);
        let Some(header) = records.by_ref().take(MAX_HEADER_ROW).find(is_header) else { continue };
        let expected = header.len();
        let mut line_counter = LineCounter { text, byte_offset: 0, line: 1 };
        let header_line = line_counter.find_line(&header);
        check_quotes(text, &header, delimiter, expected).map_err(|error| (header_line, error))?;
        let columns = list_columns(&header);
        let to_row = move |record: StringRecord| {
            let (line, found) = (line_counter.find_line(&record), record.len());
            check_quotes(text, &record, delimiter, expected).map_err(|error| (line, error))?;
            let record = normalize_fields(&record);
            if is_header(&record) && list_columns(&record) != columns {
                let message = format!(
                    "this header has other columns than the header in line {header_line}; \
                     give both the same columns in the same order"
                );
                return Err((line, message));
            }
            if record.iter().skip(expected).any(|field| !field.is_empty()) {
                let message = format!("the row has {found} fields, but the header has {expected}");
                return Err((line, message));
            }
            Ok(Row { line, record })
        };
        let is_data = move |row: &Result<Row, LineError>| {
            row.as_ref().map_or(true, |Row { record, .. }| {
                record.iter().any(|field| !field.is_empty()) && !is_header(record)
            })
        };
        return Ok((
            Header(normalize_fields(&header), delimiter),
            records.map(to_row).filter(is_data),
        ));
    }
    Err((1, format!("no header row has all of the columns {}", required_names.join(", "))))
}

/// Returns the index and the normalized name of each named column.
fn list_columns(header: &StringRecord) -> Vec<(usize, String)> {
    let names = header.iter().map(|field| normalize_name(field).collect::<String>());
    names.enumerate().filter(|(_, name)| !name.is_empty()).collect()
}

/// The `csv` crate accepts any quoting, so a stray quote would turn the rows after it into text.
/// A field may span lines only if it is quoted as RFC 4180 says, and could not hold a whole row.
fn check_quotes(
    text: &str,
    record: &StringRecord,
    delimiter: u8,
    column_count: usize,
) -> Result<(), String> {
    let Some(position) = record.position() else { return Ok(()) };
    let remaining_text = text.get(position.byte() as usize..).unwrap_or(text);
    for (index, field) in record.iter().enumerate().filter(|(_, f)| f.contains(['\r', '\n'])) {
        let is_closed = remaining_text.contains(&format!("\"{}\"", field.replace('"', "\"\"")));
        if !is_closed || field.split(char::from(delimiter)).count() >= column_count {
            let message = format!(
                "the quote that opens field {} is not closed in its row; close it or remove it",
                index + 1
            );
            return Err(message);
        }
    }
    Ok(())
}

fn normalize_fields(record: &StringRecord) -> StringRecord {
    let mut normalized = StringRecord::with_capacity(record.as_slice().len(), record.len());
    for field in record {
        if field.bytes().all(|byte| byte.is_ascii_graphic()) {
            normalized.push_field(field);
        } else {
            let visible = field.replace(INVISIBLE_CHARACTERS, "");
            normalized.push_field(&visible.split_whitespace().collect::<Vec<_>>().join(" "));
        }
    }
    normalized
}

/// Refuses text in which decoding has replaced a byte, because different bytes then look equal.
pub fn check_encoding(text: &str) -> Result<&str, &'static str> {
    if text.contains(char::REPLACEMENT_CHARACTER) {
        return Err("it is not UTF-8; save the file as CSV UTF-8");
    }
    Ok(text)
}

/// Returns whether `text` is a number in which `separator` may separate thousands or decimals.
pub fn may_be_grouped(text: &str, separator: char) -> bool {
    text.split_once(separator).is_some_and(|(_, digits)| digits.len() == 3)
        && parse_number(text).is_ok_and(|number| (1.0..1000.0).contains(&number.abs()))
}

/// Refuses a number such as `1,200`, which may be 1.2 or 1200.
pub fn parse_ungrouped_number(text: &str) -> Result<f64, &'static str> {
    let number = parse_number(text)?;
    if may_be_grouped(text, ',') {
        return Err("the comma may separate thousands or decimals; write the number without it");
    }
    Ok(number)
}

/// Accepts a decimal comma, a typographic minus sign, and thousands separators that differ from
/// the decimal separator.
pub fn parse_number(text: &str) -> Result<f64, &'static str> {
    let text = text.replace('\u{2212}', "-");
    let number =
        remove_thousands_separators(&text).unwrap_or(text).replace(',', ".").parse::<f64>();
    number.ok().filter(|number| number.is_finite()).ok_or("expected a decimal number")
}

fn remove_thousands_separators(text: &str) -> Option<String> {
    let (whole, fraction) = text.split_at(text.rfind(['.', ',']).unwrap_or(text.len()));
    let separator = whole.chars().find(|c| " .,'".contains(*c) && !fraction.starts_with(*c))?;
    let (first_group, other_groups) = whole.split_once(separator)?;
    let is_grouped = (1..=3).contains(&first_group.trim_start_matches('-').len())
        && other_groups.split(separator).all(|group| group.len() == 3);
    is_grouped.then(|| whole.replace(separator, "") + fraction)
}

/// Compares two column names without case, spaces and punctuation.
pub fn is_same_name(first: &str, second: &str) -> bool {
    normalize_name(first).eq(normalize_name(second))
}

fn normalize_name(name: &str) -> impl Iterator<Item = char> {
    name.chars().filter(|c| c.is_alphanumeric()).flat_map(char::to_lowercase)
}

/// Counts LF, CRLF and CR. The `csv` crate ends a record at each, but counts only LF.
struct LineCounter<'a> {
    text: &'a str,
    byte_offset: usize,
    line: usize,
}

impl LineCounter<'_> {
    /// `record` must not precede that of the previous call.
    fn find_line(&mut self, record: &StringRecord) -> usize {
        // The position of a record is that of the empty lines and line ends before it.
        let record_offset = record.position().map_or(0, |position| position.byte() as usize);
        loop {
            match self.text.as_bytes()[self.byte_offset..] {
                [b'\r', b'\n', ..] => {}
                [b'\r' | b'\n', ..] => self.line += 1,
                [_, ..] if self.byte_offset < record_offset => {}
                _ => return self.line,
            }
            self.byte_offset += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_names(text: &str) -> Result<Vec<String>, LineError> {
        let (_, rows) = read_table(text, &["id", "name"])?;
        rows.map(|row| Ok(row?.get_field(1).to_owned())).collect()
    }

    #[test]
    fn a_quote_that_hides_fields_or_rows_is_refused_with_its_line() {
        let cases = [
            ("id,name,x\n1,a,0\n2,\"b,0\n3,c,0\n", 3),
            ("id,name,x\n1,a,0\n2,\"b,0", 3),
            ("id,name,x\r\n1,\"a\r\n2,\"b\",0\r\n", 2),
            ("id;name;x\n1;\"a;0\n2;b\";0\n", 2),
            ("id,name,\"x\n1,a,0\n", 1),
            ("id,name,x\n1,a,0\n\"\n", 3),
        ];
        for (text, expected_line) in cases {
            let (line, message) = read_names(text).unwrap_err();
            assert_eq!((line, message.contains("is not closed")), (expected_line, true), "{text}");
        }
    }

    #[test]
    fn a_repeated_header_is_skipped_only_if_it_has_the_same_columns() {
        for header in ["id,name,x", "ID, Name ,X,,"] {
            assert_eq!(read_names(&format!("id,name,x,\n1,a\n{header}\n2,b")).unwrap(), ["a", "b"]);
        }
        for header in ["name,id,x", "id,name,y", "id,name", "id,name,x,y"] {
            let (line, message) =
                read_names(&format!("id,name,x,\n1,a\n{header}\n2,b")).unwrap_err();
            assert_eq!((line, message.contains("header in line 1")), (3, true), "{header}");
        }
    }

    #[test]
    fn every_kind_of_line_end_gives_the_same_line_numbers() {
        for line_end in ["\n", "\r\n", "\r"] {
            let text = "\ntitle\nid,name\n1,\"a\nb\"\n\n2,c\n3,d,e\n4,\"f".replace('\n', line_end);
            let (_, rows) = read_table(&text, &["id", "name"]).unwrap();
            let lines: Vec<_> = rows.map(|row| row.map(|r| r.line).map_err(|e| e.0)).collect();
            assert_eq!(lines, [Ok(4), Ok(7), Err(8), Err(9)], "{line_end:?}");
        }
    }

    #[test]
    fn thousands_separators_are_read_only_where_they_are_unambiguous() {
        for text in ["-1,200.5", "-1.200,5", "-1 200,5", "\u{2212}1'200.5", "-1200,500"] {
            assert_eq!(parse_ungrouped_number(text), Ok(-1200.5), "{text}");
        }
        for text in ["1,200", "1,200,5", "63 05.5", "1.200.500"] {
            assert!(parse_ungrouped_number(text).is_err(), "{text}");
        }
    }

    #[test]
    fn closed_quotes_and_every_kind_of_space_give_the_same_text() {
        let text =
            "id,name,x\n1,\"M \"\"V\"\",\r\n1\",0\n2,\u{a0}M\u{202f} \"V\"\u{200b},0\n3,12\" gun";
        assert_eq!(read_names(text).unwrap(), ["M \"V\", 1", "M \"V\"", "12\" gun"]);
    }
}
