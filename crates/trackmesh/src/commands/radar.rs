//! `trackmesh radar`.

use std::path::PathBuf;

use trackmesh_runtime::{config::Config, deployment};
use trackmesh_types::Role;

use super::outcome::Outcome;

#[derive(clap::Args)]
pub struct Arguments {
    /// The configuration file of this radar
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

pub fn run(arguments: Arguments) -> anyhow::Result<Outcome> {
    deployment::run_node(&Config::load(&arguments.config, Role::Radar)?, &arguments.config)?;
    Ok(Outcome::Success)
}
