//! The `trackmesh` program: argument parsing and wiring.
//!
//! Exit codes: 0 on success, 1 if a check failed, 2 on bad input or if the command could not run.

mod commands;

use std::process::ExitCode;

use clap::{Parser, ValueEnum};
use tracing_subscriber::{
    filter::{LevelFilter, Targets},
    prelude::*,
};

use crate::commands::{Command, Outcome};

/// With 100,000 tracks, the root leader spent a quarter of its time in glibc's allocator.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
#[command(version, about)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// The least severe log messages to print: error, warn, info, debug or trace
    /// [default: info, and error in a simulation]
    #[arg(long, global = true, help_heading = "Logging")]
    log_level: Option<LevelFilter>,
    /// Other levels for some modules, such as trackmesh_mesh=debug,trackmesh_node::sink=trace
    #[arg(long, global = true, value_name = "MODULE=LEVEL,...", help_heading = "Logging")]
    log_filter: Option<Targets>,
    /// The format of the log on standard error
    #[arg(long, global = true, default_value = "text", help_heading = "Logging")]
    log_format: LogFormat,
}

#[derive(Clone, Copy, ValueEnum)]
enum LogFormat {
    Text,
    Json,
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let level = arguments.log_level.unwrap_or(match arguments.command {
        Command::Simulate(_) | Command::Search(_) => LevelFilter::ERROR,
        _ => LevelFilter::INFO,
    });
    let filter = arguments.log_filter.unwrap_or_default().with_default(level);
    let max_level = filter.iter().map(|(_, level)| level).fold(level, LevelFilter::max);
    let log = tracing_subscriber::fmt()
        .with_writer(std::io::stderr)
        .with_max_level(max_level)
        .with_target(false)
        .log_internal_errors(false);
    match arguments.log_format {
        LogFormat::Text => log.finish().with(filter).init(),
        LogFormat::Json => log.json().flatten_event(true).finish().with(filter).init(),
    }
    match arguments.command.run() {
        Ok(Outcome::Success) => ExitCode::SUCCESS,
        Ok(Outcome::CheckFailed) => ExitCode::from(1),
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::from(2)
        }
    }
}
