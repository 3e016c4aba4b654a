//! The files of the fleet key and of the unit keys.

use std::path::Path;

use anyhow::{Context, bail, ensure};
use hex::FromHex;
use trackmesh_fleet::{Credentials, FleetKey, UnitKey};
use trackmesh_types::NodeId;

use crate::{
    config::Config,
    keys::{create_private_file, read_key_file, read_text_file},
};

/// Reads a file that `trackmesh keygen` has written.
pub fn read_fleet_key(path: &Path) -> anyhow::Result<FleetKey> {
    let keys = read_key_file(path)?;
    ensure!(keys.secondary.is_none(), "{} has 2 keys; a fleet key file has 1", path.display());
    Ok(FleetKey(keys.primary.0))
}

/// Writes a new file that only its owner can read.
pub fn create_unit_key_file(path: &Path, key: &UnitKey) -> anyhow::Result<()> {
    let UnitKey { id, private_key, certificate, authority } = key;
    let fields = [&private_key[..], certificate, authority].map(hex::encode).join("\n");
    create_private_file(path, &format!("trackmesh-unit-key {id}\n{fields}\n"))
}

/// Errors never quote the file, because they reach the log.
pub fn read_unit_key(path: &Path) -> anyhow::Result<UnitKey> {
    let read = || {
        let text = read_text_file(path)?;
        let ["trackmesh-unit-key", id, private_key, certificate, authority] =
            text.split_whitespace().collect::<Vec<_>>()[..]
        else {
            bail!("it is not a file that `trackmesh certificate` has written");
        };
        let parse = || {
            Some(UnitKey {
                id: NodeId(id.parse().ok()?),
                private_key: FromHex::from_hex(private_key).ok()?,
                certificate: FromHex::from_hex(certificate).ok()?,
                authority: FromHex::from_hex(authority).ok()?,
            })
        };
        parse().filter(UnitKey::is_valid).context("it is damaged")
    };
    read().with_context(|| format!("cannot read unit key file {}", path.display()))
}

pub fn load_credentials(config: &Config) -> anyhow::Result<Credentials> {
    if let Some(path) = &config.unit_key_file {
        let key = read_unit_key(path)?;
        let (path, id) = (path.display(), config.id);
        ensure!(key.id == id, "{path} is the key of unit {}, but id is {id}", key.id);
        return Ok(Credentials::Radar(key));
    }
    let Some(path) = &config.fleet_key_file else { return Ok(Credentials::NetworkKeyOnly) };
    let fleet_key = read_fleet_key(path)?;
    ensure!(
        read_key_file(&config.key_file)?.into_iter().all(|key| key.0 != fleet_key.0),
        "fleet_key_file holds a key of key_file, which every radar has"
    );
    Ok(match config.authenticate_roots {
        true => Credentials::AuthenticatedRoot(fleet_key),
        false => Credentials::Root(fleet_key),
    })
}
