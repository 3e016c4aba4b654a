//! The hidden subcommand with which `up` starts its generator and its nodes.

use super::outcome::Outcome;

#[derive(clap::Args)]
pub struct Arguments {
    spec_json: String,
}

pub fn run(arguments: Arguments) -> anyhow::Result<Outcome> {
    trackmesh_harness::run_child(&arguments.spec_json)?;
    Ok(Outcome::Success)
}
