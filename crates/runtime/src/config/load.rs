//! Reads a configuration file, and resolves its paths.

use std::path::Path;

use anyhow::{Context, anyhow, ensure};
use serde::Deserialize;
use toml::{
    Spanned,
    de::{DeTable, DeValue},
};
use trackmesh_formats::toml_document::parse_document;
use trackmesh_types::Role;

use super::{Config, check};
use crate::{feed::FeedConfig, keys::read_text_file};

impl Config {
    /// Reads and checks the configuration of a node that must have `role`.
    pub fn load(path: &Path, role: Role) -> anyhow::Result<Self> {
        let config = Self::load_any_role(path)?;
        let path = path.display();
        match role {
            Role::Radar => ensure!(config.feed.is_some(), "{path}: a radar needs a [feed] table"),
            Role::Root => ensure!(config.feed.is_none(), "{path}: a root has no [feed] table"),
        }
        Ok(config)
    }

    /// Reads and checks a configuration. Its paths are relative to the directory of the file.
    pub fn load_any_role(path: &Path) -> anyhow::Result<Self> {
        let load = || Self::parse(&read_text_file(path)?, path.parent().unwrap_or(path));
        let mut config = load().with_context(|| path.display().to_string())?;
        config.epoch_file = match config.epoch_file.as_os_str().is_empty() {
            true => path.with_extension("epoch"),
            false => path.with_file_name(&config.epoch_file),
        };
        Ok(config)
    }

    pub(super) fn parse(text: &str, directory: &Path) -> anyhow::Result<Self> {
        let document = parse_keywords(text)?;
        let config =
            Self::deserialize(toml::Deserializer::from(document.clone())).map_err(|error| {
                let mut error = FeedConfig::find_key_error(document).unwrap_or(error);
                error.set_input(Some(text));
                error
            });
        config?.resolve(directory)
    }

    /// Checks the rules, and makes the paths start at `directory`.
    pub(super) fn resolve(mut self, directory: &Path) -> anyhow::Result<Self> {
        check::check_config(&self)?;
        let api = &mut self.api;
        api.set_default_tls_files(self.id);
        let optional_paths = [
            &mut self.unit_key_file,
            &mut self.fleet_key_file,
            &mut api.token_file,
            &mut api.write_token_file,
            &mut api.user_key_file,
            &mut api.tls_certificate_file,
            &mut api.tls_key_file,
            &mut api.coastline_file,
        ];
        let optional_paths =
            optional_paths.into_iter().flatten().chain(api.crew_token_files.values_mut());
        let paths = [&mut self.key_file, &mut self.data_directory];
        for path in paths.into_iter().chain(optional_paths) {
            *path = directory.join(&path);
        }
        Ok(self)
    }
}

/// Parses TOML, and converts the values of `KEYWORD_KEYS` to lower case.
pub(super) fn parse_keywords(text: &str) -> anyhow::Result<Spanned<DeTable<'_>>> {
    let mut document =
        parse_document(text).map_err(|(line, message)| anyhow!("line {line}: {message}"))?;
    lowercase_keywords(document.get_mut());
    Ok(document)
}

/// The keys, in any table, whose value is a keyword in any letter case.
pub(super) const KEYWORD_KEYS: [&str; 6] =
    ["clustering", "format", "navigation_format", "domain", "clock", "relative_course_from"];

fn lowercase_keywords(table: &mut DeTable<'_>) {
    for (key, value) in table.iter_mut() {
        match value.get_mut() {
            DeValue::Table(inner) => lowercase_keywords(inner),
            DeValue::Array(items) => {
                for item in items.iter_mut() {
                    if let DeValue::Table(inner) = item.get_mut() {
                        lowercase_keywords(inner);
                    }
                }
            }
            DeValue::String(text) if KEYWORD_KEYS.contains(&key.get_ref().as_ref()) => {
                *text = text.to_lowercase().into();
            }
            _ => {}
        }
    }
}
