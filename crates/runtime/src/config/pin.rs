//! The file in which an operator pins the epoch of a root. It lies beside the configuration, so that
//! neither a lost data disk nor a regenerated configuration changes it.

use std::{
    fs::{self, File, Permissions},
    io::{self, Write},
    os::unix::fs::PermissionsExt,
    path::Path,
};

use anyhow::Context;
use serde::{Deserialize, Serialize};
use trackmesh_replication::EpochPin;
use trackmesh_types::EpochId;

use super::Config;
use crate::keys::read_text_file;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct PinFile {
    epoch: EpochId,
    #[serde(default)]
    earlier_epochs: Vec<EpochId>,
}

fn replace_file(path: &Path, text: &str) -> io::Result<()> {
    let temporary_path = path.with_added_extension("tmp");
    let mut file = File::create(&temporary_path)?;
    // The superuser writes it, and the user of the replica reads it.
    file.set_permissions(Permissions::from_mode(0o644))?;
    file.write_all(text.as_bytes())?;
    file.sync_all()?;
    fs::rename(&temporary_path, path)?;
    File::open(std::path::absolute(path)?.parent().unwrap_or(path))?.sync_all()
}

impl Config {
    /// Returns `None` if `epoch_file` does not exist, which pins `EpochId::RELEASED`.
    pub fn read_pin(&self) -> anyhow::Result<Option<EpochPin>> {
        let read = || {
            if !self.epoch_file.try_exists()? {
                return Ok(None);
            }
            let PinFile { epoch, earlier_epochs } =
                toml::from_str(&read_text_file(&self.epoch_file)?)?;
            anyhow::Ok(Some(EpochPin { epoch, earlier_epochs }))
        };
        read().with_context(|| format!("cannot read epoch_file {}", self.epoch_file.display()))
    }

    pub fn write_pin(&self, pin: &EpochPin) -> anyhow::Result<()> {
        let file = PinFile { epoch: pin.epoch, earlier_epochs: pin.earlier_epochs.clone() };
        let text = format!("# Written by `trackmesh root join`.\n{}", toml::to_string(&file)?);
        replace_file(&self.epoch_file, &text)
            .with_context(|| format!("cannot write epoch_file {}", self.epoch_file.display()))
    }
}
