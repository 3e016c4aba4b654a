//! The `trackmesh` program: argument parsing and wiring.
//!
//! Exit codes: 0 on success, 1 if a check failed, 2 on bad input or if the command could not run.

mod commands;
mod logging;

use std::process::ExitCode;

use clap::Parser;
use commands::Outcome;
use tracing_subscriber::filter::LevelFilter;

use crate::{commands::Command, logging::LogArguments};

/// With 100,000 tracks, the root leader spent a quarter of its time in glibc's allocator.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
#[command(version, about)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    log: LogArguments,
}

fn main() -> ExitCode {
    let Arguments { command, log } = Arguments::parse();
    log.install_subscriber(match command {
        Command::Simulate(_) | Command::Search(_) => LevelFilter::ERROR,
        _ => LevelFilter::INFO,
    });
    match command.run(&log) {
        Ok(Outcome::Success) => ExitCode::SUCCESS,
        Ok(Outcome::CheckFailed) => ExitCode::from(1),
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::from(2)
        }
    }
}
