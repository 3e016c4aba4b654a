//! `trackmesh compare`.

mod figures;
mod plot;

use std::{
    fs,
    io::{Write, stdout},
    path::{Path, PathBuf},
    process::{Command, Stdio},
};

use anyhow::{Context, ensure};
use tabwriter::{Alignment, TabWriter};

use self::figures::{FIGURES, PolicyRun};
use super::{
    outcome::Outcome,
    output::print_line,
    run_arguments::{build_default_directory, parse_policy},
};

#[derive(clap::Args)]
pub struct Arguments {
    /// A scenario file, or the name of a shipped scenario
    scenario: PathBuf,
    /// The directory for comparison.svg and one run of each policy [default: a new one in runs/]
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
    /// Run real processes, as `up` does, instead of simulating
    #[arg(long)]
    processes: bool,
    /// The policies to compare; there are also nu-ftg-least-loaded and nu-ftg-split
    #[arg(
        long,
        value_name = "POLICY,...",
        value_delimiter = ',',
        default_value = "balanced,nu-ftg,heed,leach",
        value_parser = |name: &str| parse_policy(name).map(|_| name.to_owned())
    )]
    policies: Vec<String>,
    /// Replaces the seed of the scenario
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// Replaces the duration of the scenario
    #[arg(long, value_name = "N")]
    duration_s: Option<u32>,
}

/// Succeeds whatever promises the policies break, since the baselines are expected to break some.
pub fn run(arguments: Arguments) -> anyhow::Result<Outcome> {
    let default_directory = || build_default_directory(&arguments.scenario);
    let output_directory = arguments.out.clone().unwrap_or_else(default_directory);
    let mut runs = Vec::new();
    for policy in &arguments.policies {
        print_diagnostic!("Running {policy}");
        runs.push(run_policy(&arguments, policy, &output_directory.join(policy))?);
    }
    print_table(&runs)?;
    let mode = if arguments.processes { "real processes" } else { "simulated: no computing time" };
    let title = format!("{} ({mode})", arguments.scenario.display());
    let path = output_directory.join("comparison.svg");
    plot::write_plot(&path, &title, &runs)
        .with_context(|| format!("cannot write {}", path.display()))?;
    let channel = trackmesh_scenario::Scenario::load(&arguments.scenario)?.radio.channel;
    print_line(format_args!("\n{title}. {}", channel.get_description()))?;
    print_line(format_args!("Plot: {}", path.display()))?;
    Ok(Outcome::Success)
}

/// Runs one policy in a child process, exactly as a user would, and reads its report.
fn run_policy(
    arguments: &Arguments,
    policy: &str,
    run_directory: &Path,
) -> anyhow::Result<PolicyRun> {
    let subcommand = if arguments.processes { "up" } else { "simulate" };
    let mut command = Command::new(std::env::current_exe()?);
    command.args([subcommand, "--clustering", policy, "--out"]).arg(run_directory);
    command.args(arguments.seed.map(|seed| format!("--seed={seed}")));
    command.args(arguments.duration_s.map(|duration_s| format!("--duration-s={duration_s}")));
    let status = command.arg("--").arg(&arguments.scenario).stdout(Stdio::null()).status()?;
    ensure!(matches!(status.code(), Some(0 | 1)), "`{subcommand}` with {policy} failed: {status}");
    let path = run_directory.join(trackmesh_verify::recording::REPORT_FILE);
    let bytes = fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(PolicyRun { policy: policy.to_owned(), report: serde_json::from_slice(&bytes)? })
}

fn print_table(runs: &[PolicyRun]) -> anyhow::Result<()> {
    let mut table = TabWriter::new(stdout()).alignment(Alignment::Right);
    let mut write_row = |label: &str, format_cell: &dyn Fn(&PolicyRun) -> String| {
        let cells: Vec<_> = runs.iter().map(format_cell).collect();
        writeln!(table, "{label:<30}\t{}\t", cells.join("\t"))
    };
    write_row("", &|run| run.policy.clone())?;
    for figure in FIGURES {
        write_row(figure.label, &|run| figure.format_value(run))?;
    }
    write_row("promises broken", &|run| run.count_broken_promises().to_string())?;
    Ok(table.flush()?)
}
