//! Applies the settings from shore to the configuration file of a radar.

use std::path::Path;

use anyhow::{Context, anyhow, ensure};
use serde::Deserialize;
use toml::{Table, Value};

use super::{Config, fleet::parse_key_value, load::parse_keywords};

/// None of them names a file or an address, or must be equal on all nodes.
const SETTABLE_KEYS: [&str; 7] = [
    "radio.rate_mbit_s",
    "radio.frame_overhead_us",
    "stale_limit_s",
    "spool_limit_mb",
    "alignment.*",
    "unit.*",
    "feed.sensor.*",
];

/// A value that all of these refuse is valid on no radar.
const SAMPLE_FEEDS: [&str; 3] = [
    "format = 'ttm', input = 'udp://127.0.0.1:1', sensor = { range_km = 10, scan_period_s = 3 }",
    "format = 'cat062', input = 'udp://127.0.0.1:1', sensor = { range_km = 10, scan_period_s = 3, position = [0, 0] }",
    "format = 'native', listen = '127.0.0.1:1'",
];

fn check_key(key: &str) -> anyhow::Result<()> {
    let is_match = |pattern: &str| match pattern.strip_suffix('*') {
        Some(prefix) => key.starts_with(prefix),
        None => key == pattern,
    };
    let keys = SETTABLE_KEYS.join(", ");
    ensure!(
        SETTABLE_KEYS.into_iter().any(is_match),
        "{key:?} cannot be set from shore; expected one of {keys}"
    );
    Ok(())
}

/// Returns the dotted path that `name` stands for, as in the header of a fleet file.
pub fn parse_setting_key(name: &str) -> anyhow::Result<String> {
    let key = parse_key_value(name.trim(), "0").map_or(name.to_owned(), |(key, _)| key);
    check_key(&key).map(|()| key)
}

/// Converts each `KEY=VALUE` to a dotted path and a TOML value, and checks them together.
pub fn parse_settings(assignments: &[String]) -> anyhow::Result<Vec<(String, String)>> {
    let parse_assignment = |text: &String| {
        let (name, value) =
            text.split_once('=').with_context(|| format!("{text:?} is not KEY=VALUE"))?;
        let (key, value) = parse_key_value(&parse_setting_key(name)?, value.trim())
            .map_err(|cause| anyhow!("{text:?}: {cause}"))?;
        Ok((key, value.to_string()))
    };
    let values = assignments.iter().map(parse_assignment).collect::<anyhow::Result<Vec<_>>>()?;
    let results = SAMPLE_FEEDS.map(|feed| {
        let text = format!(
            "id = 1\nkey_file = ''\ndata_directory = ''\nfeed = {{ {feed} }}\n\
             radio = {{ subnet = '198.18.0.0/16', rate_mbit_s = 1 }}\n\
             unit = {{ domain = 'surface', name = 'sample' }}"
        );
        let pairs = values.iter().map(|(key, value)| (&key[..], &value[..]));
        Config::parse_with_overrides(&text, Path::new(""), pairs)
    });
    results
        .into_iter()
        .reduce(|first, next| first.or_else(|error| next.or(Err(error))))
        .transpose()?;
    Ok(values)
}

impl Config {
    /// Each of `overrides` is a dotted path and a TOML value.
    pub(crate) fn parse_with_overrides<'a>(
        text: &str,
        directory: &Path,
        overrides: impl Iterator<Item = (&'a str, &'a str)>,
    ) -> anyhow::Result<Self> {
        let mut table = Table::deserialize(toml::Deserializer::from(parse_keywords(text)?))?;
        for (key, value) in overrides {
            check_key(key)?;
            let value = value.parse().with_context(|| format!("{key} has no TOML value"))?;
            set_value(&mut table, key, value).with_context(|| format!("{key} is not a key"))?;
        }
        let config = Self::deserialize(table);
        config
            .map_err(|error| anyhow!("{}", error.to_string().trim().replace('\n', " ")))?
            .resolve(directory)
    }
}

fn set_value(table: &mut Table, path: &str, value: Value) -> Option<()> {
    let Some((name, rest)) = path.split_once('.') else {
        table.insert(path.to_owned(), value);
        return Some(());
    };
    set_value(table.entry(name).or_insert(Table::new().into()).as_table_mut()?, rest, value)
}
