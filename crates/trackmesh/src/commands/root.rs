//! `trackmesh root`.

use std::path::PathBuf;

use anyhow::Context;
use trackmesh_runtime::{config::Config, deployment};
use trackmesh_types::Role;

use super::{outcome::Outcome, root_admin};

#[derive(clap::Args)]
pub struct Arguments {
    /// The configuration file of this root (required)
    #[arg(long, global = true, value_name = "FILE")]
    config: Option<PathBuf>,
    #[command(subcommand)]
    command: Option<root_admin::Command>,
}

impl Arguments {
    pub fn has_subcommand(&self) -> bool {
        self.command.is_some()
    }
}

pub fn run(arguments: Arguments) -> anyhow::Result<Outcome> {
    // clap cannot require an argument that subcommands share.
    let path = arguments.config.context("the argument --config <FILE> is required")?;
    match arguments.command {
        Some(command) => command.run(&Config::load(&path, Role::Root)?),
        None => deployment::run_node(&path, Role::Root).map(|()| Outcome::Success),
    }
}
