//! `trackmesh verify`.

use std::path::PathBuf;

use trackmesh_verify::{VerifyOptions, verify_run};

use super::{outcome::Outcome, output::print_line};

#[derive(clap::Args)]
pub struct Arguments {
    /// The run directory, or one for each host. report.json is written into the first
    #[arg(required = true, value_name = "DIR")]
    directories: Vec<PathBuf>,
    /// A TOML file of the faults that were injected from outside the launcher
    #[arg(long, value_name = "FILE")]
    faults: Option<PathBuf>,
    /// How far the clocks of two hosts may differ, when a sync is compared with a receipt
    #[arg(long, value_name = "MS", default_value_t = 0)]
    clock_tolerance_ms: u16,
    /// The number of examples in report.json for each kind of violation
    #[arg(long, value_name = "N", default_value_t = VerifyOptions::default().example_limit)]
    examples: usize,
}

pub fn run(arguments: Arguments) -> anyhow::Result<Outcome> {
    let options = VerifyOptions {
        external_faults: arguments.faults,
        clock_tolerance_ms: arguments.clock_tolerance_ms.into(),
        example_limit: arguments.examples,
    };
    verify_and_print(&arguments.directories, &options)
}

pub fn verify_and_print(
    directories: &[PathBuf],
    options: &VerifyOptions,
) -> anyhow::Result<Outcome> {
    let report = verify_run(directories, options)?;
    print_line(report.format_summary().trim_end())?;
    Ok(if report.has_passed() { Outcome::Success } else { Outcome::CheckFailed })
}
