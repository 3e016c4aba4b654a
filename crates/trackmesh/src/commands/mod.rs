//! One module for each subcommand. Each has an `Arguments` type and a `run` function.

mod keygen;

use clap::Subcommand;

#[derive(Subcommand)]
pub enum Command {
    /// Write a new network key to a file
    Keygen(keygen::Arguments),
}

/// The result of a command that was able to run.
pub enum Outcome {
    Success,
    /// A promise was broken, or another check failed.
    #[allow(dead_code)]
    CheckFailed,
}

impl Command {
    pub fn run(self) -> anyhow::Result<Outcome> {
        match self {
            Self::Keygen(arguments) => keygen::run(arguments),
        }
    }
}
