//! `trackmesh radar`.

use std::path::PathBuf;

use trackmesh_runtime::deployment;
use trackmesh_types::Role;

use super::outcome::Outcome;

#[derive(clap::Args)]
pub struct Arguments {
    /// The configuration file of this radar
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

pub fn run(arguments: Arguments) -> anyhow::Result<Outcome> {
    deployment::run_node(&arguments.config, Role::Radar)?;
    Ok(Outcome::Success)
}
