//! Writes the fleet key and the unit keys that configurations name, for `fleet` and `certificate`.

use std::{collections::BTreeMap, path::Path};

use anyhow::ensure;
use trackmesh_runtime::{
    config::{Config, fleet::FLEET_KEY_FILE, resolve_path},
    keys::create_key_file,
    unit_keys::{create_unit_key_file, read_fleet_key, read_unit_key},
};

use super::output::print_line;

pub fn names_unit_keys(config: &Config) -> bool {
    config.unit_key_file.is_some() || config.fleet_key_file.is_some()
}

/// Takes the fleet key that a root of `configs` names, or else that in `directory`. It is created
/// only for a root, because a radar with a key of a second fleet key could never join.
pub fn issue_unit_keys(configs: &[Config], directory: &Path) -> anyhow::Result<()> {
    if !configs.iter().any(names_unit_keys) {
        return Ok(());
    }
    let root_path = configs.iter().find_map(|config| config.fleet_key_file.clone());
    let fleet_path = root_path.clone().unwrap_or(directory.join(FLEET_KEY_FILE));
    let unit_files =
        Vec::from_iter(configs.iter().filter_map(|it| Some((it.unit_key_file.as_ref()?, it.id))));
    let mut ids_by_path = BTreeMap::new();
    for &(path, id) in &unit_files {
        let other_id = ids_by_path.insert(resolve_path(path), id);
        ensure!(other_id.is_none(), "two configurations name {}", path.display());
    }
    if !fleet_path.exists() {
        ensure!(
            root_path.is_some() && !unit_files.iter().any(|(path, _)| path.exists()),
            "{} does not exist; copy the fleet key of the roots there",
            fleet_path.display()
        );
        create_key_file(&fleet_path)?;
        print_line(format!(
            "wrote {} for the roots; keep it off the radars",
            fleet_path.display()
        ))?;
    }
    let fleet_key = read_fleet_key(&fleet_path)?;
    let (kept_files, new_files): (Vec<_>, Vec<_>) =
        unit_files.into_iter().partition(|it| it.0.exists());
    for &(path, id) in &kept_files {
        ensure!(
            read_unit_key(path)? == fleet_key.issue_unit_key(id),
            "{} is not the key of unit {id} under {}; delete it to get that",
            path.display(),
            fleet_path.display()
        );
    }
    for &(path, id) in &new_files {
        create_unit_key_file(path, &fleet_key.issue_unit_key(id))?;
    }
    print_line(format!("wrote {} unit keys, and kept {}", new_files.len(), kept_files.len()))
}
