//! Maps the columns of a fleet file to configuration keys, and its cells to their values.
//!
//! The keys come from the `Deserialize` implementations, so a new key is a column at once.

use anyhow::ensure;
use serde_aux::serde_introspection::serde_introspect;
use toml::Value;
use trackmesh_formats::csv_table::{
    Header, check_encoding, is_same_name, parse_number, parse_ungrouped_number,
};
use trackmesh_ingest::unit::UnitConfig;

use crate::config::{ApiConfig, BackboneConfig, Config, RadioConfig, load::KEYWORD_KEYS};

/// The columns that `build_node` interprets. The first name is the documented one.
pub const ID: &[&str] = &["id"];
pub const ROLE: &[&str] = &["role"];
pub const NAME: &[&str] = &["name"];
pub const LATITUDE: &[&str] = &["lat", "latitude"];
pub const LONGITUDE: &[&str] = &["lon", "longitude", "long", "lng"];
pub const BACKBONE: &[&str] = &["backbone"];
pub const INPUT: &[&str] = &["input"];
pub const AIS_INPUT: &[&str] = &["ais_input"];
pub const ADS_B_INPUT: &[&str] = &["adsb_input"];
const INTERPRETED_COLUMNS: &[&[&str]] =
    &[ID, ROLE, NAME, LATITUDE, LONGITUDE, BACKBONE, INPUT, AIS_INPUT, ADS_B_INPUT];

#[derive(Clone, Copy)]
enum Kind {
    Text,
    /// Text whose case does not matter.
    Keyword,
    /// Text that may be quoted, or may look like a number.
    Name,
    Number,
    /// The spelling of the cell decides the type.
    Inferred,
}

/// The keys whose column may have only the last part of the path as its name.
const SHORT_KEYS: [(&str, Kind); 12] = [
    ("clustering", Kind::Keyword),
    ("feed.format", Kind::Keyword),
    ("feed.navigation", Kind::Text),
    ("feed.navigation_format", Kind::Keyword),
    ("feed.sensor.range_km", Kind::Number),
    ("feed.sensor.scan_period_s", Kind::Number),
    ("feed.sensor.heading_deg", Kind::Number),
    ("feed.sensor.domain", Kind::Keyword),
    ("feed.sensor.clock", Kind::Keyword),
    ("feed.sensor.errors.range_sigma_m", Kind::Number),
    ("feed.sensor.errors.bearing_sigma_deg", Kind::Number),
    ("feed.sensor.errors.velocity_sigma_mps", Kind::Number),
];

/// A column that sets one key.
pub struct KeyColumn {
    pub name: String,
    /// The dotted path of the key.
    pub path: String,
    kind: Kind,
}

/// Returns the columns that set keys, and the names of the unknown columns.
pub fn classify_columns(header: &Header) -> anyhow::Result<(Vec<KeyColumn>, Vec<String>)> {
    let mut remaining: Vec<_> = header.list_names().filter(|name| !name.is_empty()).collect();
    for names in INTERPRETED_COLUMNS {
        let is_match = |field: &mut &str| names.iter().any(|name| is_same_name(field, name));
        let match_count = remaining.extract_if(.., is_match).count();
        ensure!(match_count <= 1, "the header has column `{}` {match_count} times", names[0]);
    }
    let (mut key_columns, mut ignored_names) = (Vec::<KeyColumn>::new(), Vec::new());
    for name in remaining {
        let Some(column) = KeyColumn::from_name(name) else {
            ignored_names.push(name.to_owned());
            continue;
        };
        let is_new = key_columns.iter().all(|other| other.path != column.path);
        ensure!(is_new, "the header has more than one column for the key `{}`", column.path);
        key_columns.push(column);
    }
    Ok((key_columns, ignored_names))
}

impl KeyColumn {
    fn from_name(name: &str) -> Option<Self> {
        let short_key = SHORT_KEYS.into_iter().find(|(path, _)| {
            let last_part = path.rsplit('.').next().unwrap_or(path);
            is_same_name(name, path) || is_same_name(name, last_part)
        });
        if let Some((path, kind)) = short_key {
            return Some(Self { name: name.into(), path: path.into(), kind });
        }
        let path = find_key_path(name)?;
        let is_text = ["_file", "_directory", ".name"].iter().any(|end| path.ends_with(end));
        let is_keyword = path.rsplit('.').next().is_some_and(|key| KEYWORD_KEYS.contains(&key));
        let kind = match (is_text, is_keyword) {
            (true, _) => Kind::Text,
            (_, true) => Kind::Keyword,
            _ if path.ends_with("sender") => Kind::Name,
            _ => Kind::Inferred,
        };
        Some(Self { name: name.into(), path, kind })
    }

    pub fn parse_value(&self, text: &str) -> Result<Value, &'static str> {
        let text = check_encoding(text)?;
        match self.kind {
            Kind::Text => Ok(text.into()),
            Kind::Keyword => Ok(text.to_lowercase().into()),
            Kind::Number => parse_ungrouped_number(text).map(Value::from),
            Kind::Name if !text.starts_with(['"', '\'']) => Ok(text.into()),
            Kind::Name | Kind::Inferred => infer_value(text),
        }
    }
}

/// Reads `text` like a cell of the column `name`. Returns the dotted path of the key, and the value.
pub fn parse_key_value(name: &str, text: &str) -> Result<(String, Value), &'static str> {
    let column = KeyColumn::from_name(name).ok_or("the key is unknown")?;
    column.parse_value(text).map(|value| (column.path, value))
}

/// A dotted name that starts with a table is always a key, so a misspelled one is an error.
fn find_key_path(name: &str) -> Option<String> {
    let top_level_keys = serde_introspect::<Config>();
    let tables = [
        ("", top_level_keys),
        ("api.", serde_introspect::<ApiConfig>()),
        ("radio.", serde_introspect::<RadioConfig>()),
        ("unit.", serde_introspect::<UnitConfig>()),
        ("backbone.", serde_introspect::<BackboneConfig>()),
    ];
    // These would take a descriptive column, such as the model of the radio, for a whole table.
    let is_descriptive =
        |path: &str| ["api", "radio", "feed", "position", "transponders", "unit"].contains(&path);
    let known_path = (tables.iter())
        .flat_map(|(prefix, keys)| keys.iter().map(move |key| format!("{prefix}{key}")))
        .find(|path| !is_descriptive(path) && is_same_name(name, path));
    let is_dotted_path = |path: &String| {
        (path.split_once('.'))
            .is_some_and(|(table, rest)| top_level_keys.contains(&table) && !rest.is_empty())
    };
    known_path.or_else(|| Some(name.to_lowercase()).filter(is_dotted_path))
}

fn infer_value(text: &str) -> Result<Value, &'static str> {
    let is_address = text.parse::<std::net::SocketAddr>().is_ok();
    if text.starts_with(['[', '{', '"', '\'']) && !is_address {
        return text.parse().or(Err("expected a TOML array, inline table or quoted string"));
    }
    if parse_number(text).is_err() {
        return Ok(text.to_lowercase().parse().map_or(text.into(), Value::Boolean));
    }
    let number = parse_ungrouped_number(text)?;
    // An integer is valid for a key of either numeric type.
    let integer = number as i64;
    Ok(if integer as f64 == number { integer.into() } else { number.into() })
}
