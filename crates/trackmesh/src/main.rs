//! The `trackmesh` program: argument parsing and wiring.
//!
//! Exit codes: 0 on success, 1 if a check failed, 2 on bad input or if the command could not run.

/// Unlike `eprintln!`, this does not panic if standard error takes no write.
macro_rules! print_diagnostic {
    ($($argument:tt)*) => {{
        use std::io::Write as _;
        let _ = writeln!(std::io::stderr(), $($argument)*);
    }};
}

mod commands;
mod log_queue;
mod logging;

use std::process::ExitCode;

use clap::Parser;
use commands::Outcome;
use tracing_subscriber::filter::LevelFilter;

use crate::{commands::Command, log_queue::LogQueue, logging::LogArguments};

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
    match run_command(Arguments::parse()) {
        Ok(Outcome::Success) => ExitCode::SUCCESS,
        Ok(Outcome::CheckFailed) => ExitCode::from(1),
        Err(error) => {
            print_diagnostic!("error: {error:#}");
            ExitCode::from(2)
        }
    }
}

fn run_command(Arguments { command, log }: Arguments) -> anyhow::Result<Outcome> {
    let default_level = match command {
        Command::Simulate(_) | Command::Search(_) => LevelFilter::ERROR,
        _ => LevelFilter::INFO,
    };
    let is_node = match &command {
        Command::Root(arguments) => !arguments.has_subcommand(),
        command => matches!(command, Command::Radar(_)),
    };
    let log_queue = is_node.then(LogQueue::spawn_thread).transpose()?;
    log.install_subscriber(default_level, log_queue.as_ref());
    command.run(&log)
}
