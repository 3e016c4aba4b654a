//! Starts the program again in the same process.

use std::{env, os::unix::process::CommandExt, process::Command};

use anyhow::Context;

/// Adds `variables` to the environment. Returns only on an error.
pub fn restart_program(variables: &[(&str, String)]) -> anyhow::Result<()> {
    let mut arguments = env::args_os();
    let mut command = Command::new(arguments.next().context("the program has no name")?);
    Err(command.args(arguments).envs(variables.iter().cloned()).exec().into())
}
