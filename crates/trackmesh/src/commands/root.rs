//! `trackmesh root`.

use std::path::PathBuf;

use trackmesh_runtime::{config::Config, deployment};
use trackmesh_types::Role;

use super::Outcome;

#[derive(clap::Args)]
pub struct Arguments {
    /// The configuration file of this root
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

pub fn run(arguments: Arguments) -> anyhow::Result<Outcome> {
    deployment::run_node(&Config::load(&arguments.config, Role::Root)?)?;
    Ok(Outcome::Success)
}
