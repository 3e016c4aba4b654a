//! Reads scenario files, and stores a resolved scenario in a run directory.

use std::{
    fs::{self, File},
    io::{self, Read},
    path::Path,
    sync::Arc,
};

use serde::Deserialize;
use toml::de::{DeTable, DeValue};
use trackmesh_formats::toml_document::{count_lines, parse_document};

use crate::{
    Replay, Scenario,
    error::ScenarioError,
    shipped::SHIPPED_SCENARIOS,
    validate::{InvalidKey, validate_scenario},
};

const SAVED_FILE_NAME: &str = "scenario.toml";
const MAX_SCENARIO_BYTES: u64 = 4 << 20;
const MAX_REPLAY_BYTES: u64 = 512 << 20;

impl Scenario {
    /// Loads the file `name_or_path` if it exists, and else the shipped scenario of that name.
    pub fn load(name_or_path: impl AsRef<Path>) -> Result<Self, ScenarioError> {
        let path = name_or_path.as_ref();
        if path.exists() && !path.is_dir() {
            return Self::load_file(path);
        }
        let name = path.to_string_lossy();
        match SHIPPED_SCENARIOS.iter().find(|(shipped, _)| shipped.eq_ignore_ascii_case(&name)) {
            Some((_, text)) => Self::parse(text, path),
            None => Err(ScenarioError::NotFound { name: name.into_owned() }),
        }
    }

    /// Loads the scenario that [`Scenario::save`] wrote to `directory`.
    pub fn load_saved(directory: impl AsRef<Path>) -> Result<Self, ScenarioError> {
        Self::load_file(&directory.as_ref().join(SAVED_FILE_NAME))
    }

    fn load_file(path: &Path) -> Result<Self, ScenarioError> {
        let text = read_text(path, MAX_SCENARIO_BYTES)
            .map_err(|cause| ScenarioError::Io { path: path.to_owned(), cause })?;
        Self::parse(&text, path)
    }

    /// Parses and validates `text`. `path` names it in errors, and locates its replay files.
    pub fn parse(text: &str, path: &Path) -> Result<Self, ScenarioError> {
        let locate_key = |InvalidKey { key, message }| {
            let line = count_lines(text, find_key_offset(text, &key));
            ScenarioError::InvalidKey { path: path.to_owned(), line, key, message }
        };
        let mut scenario = deserialize_scenario(text, path)?;
        check_array_lengths(text)
            .and_then(|()| validate_scenario(&scenario))
            .map_err(locate_key)?;
        let origin = scenario.get_origin();
        for (index, group) in scenario.targets.iter_mut().enumerate() {
            let (Some(file), Some(columns)) = (&group.file, &group.columns) else { continue };
            let replay_path = path.parent().unwrap_or(Path::new("")).join(file);
            let replay_text = read_text(&replay_path, MAX_REPLAY_BYTES).map_err(|cause| {
                let message = format!("cannot read {}: {cause}", replay_path.display());
                locate_key(InvalidKey { key: format!("targets[{index}].file"), message })
            })?;
            let replay = Replay::parse(replay_text, &replay_path, columns, group.domain, origin)?;
            group.replay = Some(Arc::new(replay));
        }
        Ok(scenario)
    }

    /// Writes `scenario.toml`, with every default spelled out, and copies of the replay files.
    pub fn save(&self, directory: impl AsRef<Path>) -> Result<(), ScenarioError> {
        let write_file = |name: &str, text: &str| {
            let path = directory.as_ref().join(name);
            fs::write(&path, text).map_err(|cause| ScenarioError::Io { path, cause })
        };
        let mut resolved = self.clone();
        for (index, group) in resolved.targets.iter_mut().enumerate() {
            let Some(replay) = &group.replay else { continue };
            let name = format!("replay-{index}.csv");
            write_file(&name, &replay.text)?;
            group.file = Some(name.into());
        }
        write_file(SAVED_FILE_NAME, &resolved.to_toml())
    }

    pub fn to_toml(&self) -> String {
        toml::to_string(self).expect("every field of a scenario has a TOML representation")
    }

    /// Returns one line for each replay file of which rows were skipped.
    pub fn list_warnings(&self) -> Vec<String> {
        let describe_group = |group: &crate::TargetGroup| {
            let (replay, file) = (group.replay.as_ref()?, group.file.as_ref()?);
            let (repeated, impossible) = (replay.repeated_row_count, replay.impossible_row_count);
            (repeated + impossible > 0).then(|| {
                format!(
                    "{}: skipped {repeated} rows that repeat a time and {impossible} rows with an \
                     impossible position or speed",
                    file.display()
                )
            })
        };
        self.targets.iter().filter_map(describe_group).collect()
    }
}

fn read_text(path: &Path, max_bytes: u64) -> io::Result<String> {
    let mut bytes = Vec::new();
    File::open(path)?.take(max_bytes + 1).read_to_end(&mut bytes)?;
    if bytes.len() as u64 > max_bytes {
        return Err(io::Error::other(format!("the file is larger than {} MiB", max_bytes >> 20)));
    }
    Ok(encoding_rs::UTF_8.decode(&bytes).0.into_owned())
}

/// The TOML parser drops the surplus elements of an array such as `[63,2, 4,6]`. A `Value` refuses them.
fn check_array_lengths(text: &str) -> Result<(), InvalidKey> {
    let Ok(mut document) = parse_document(text) else { return Ok(()) };
    lowercase_keywords(document.get_mut());
    let Ok(value) = toml::Value::deserialize(toml::Deserializer::from(document)) else {
        return Ok(());
    };
    serde_path_to_error::deserialize::<_, Scenario>(value).map(drop).map_err(|error| InvalidKey {
        key: error.path().to_string(),
        message: error.inner().message().to_owned(),
    })
}

fn deserialize_scenario(text: &str, path: &Path) -> Result<Scenario, ScenarioError> {
    let find_line =
        |error: &toml::de::Error| count_lines(text, error.span().map_or(0, |s| s.start));
    let mut document = parse_document(text).map_err(|(line, message)| {
        ScenarioError::InvalidLine { path: path.to_owned(), line, message }
    })?;
    lowercase_keywords(document.get_mut());
    serde_path_to_error::deserialize(toml::Deserializer::from(document)).map_err(|error| {
        ScenarioError::InvalidKey {
            path: path.to_owned(),
            line: find_line(error.inner()),
            key: error.path().to_string(),
            message: error.inner().message().to_owned(),
        }
    })
}

/// Every string in an array of tables is a keyword such as `truck`, except in `file` and `columns`.
fn lowercase_keywords(document: &mut DeTable) {
    for (_, value) in document.iter_mut() {
        let DeValue::Array(entries) = value.get_mut() else { continue };
        for entry in entries.iter_mut() {
            let DeValue::Table(table) = entry.get_mut() else { continue };
            for (_, value) in table.iter_mut().filter(|(key, _)| key.get_ref() != "file") {
                lowercase_value(value.get_mut());
            }
        }
    }
}

fn lowercase_value(value: &mut DeValue) {
    match value {
        DeValue::String(keyword) => *keyword = keyword.to_lowercase().into(),
        DeValue::Array(items) => items.iter_mut().for_each(|item| lowercase_value(item.get_mut())),
        _ => {}
    }
}

/// Returns the byte offset of a key such as `radars[2].count`, or of its innermost table.
fn find_key_offset(text: &str, key: &str) -> usize {
    let Ok(document) = DeTable::parse(text) else { return 0 };
    let mut segments = key.split(['.', '[', ']']).filter(|segment| !segment.is_empty());
    let Some(mut value) = segments.next().and_then(|name| document.get_ref().get(name)) else {
        return 0;
    };
    for segment in segments {
        let child = match segment.parse::<usize>() {
            Ok(index) => value.get_ref().get(index),
            Err(_) => value.get_ref().get(segment),
        };
        value = child.unwrap_or(value);
    }
    value.span().start
}
