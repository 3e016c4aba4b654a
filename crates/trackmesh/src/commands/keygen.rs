//! `trackmesh keygen`.

use std::path::PathBuf;

use super::outcome::Outcome;

#[derive(clap::Args)]
pub struct Arguments {
    /// The key file to create. An existing file is never overwritten
    file: PathBuf,
}

pub fn run(arguments: Arguments) -> anyhow::Result<Outcome> {
    trackmesh_runtime::keys::create_key_file(&arguments.file)?;
    Ok(Outcome::Success)
}
