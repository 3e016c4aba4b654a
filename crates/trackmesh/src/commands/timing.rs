//! `trackmesh timing`.

use std::path::PathBuf;

use anyhow::Context;
use trackmesh_scenario::Scenario;
use trackmesh_verify::{Timing, recording::Manifest};

use super::{outcome::Outcome, output::print_line};

#[derive(clap::Args)]
pub struct Arguments {
    /// The run directory, or one for each host
    #[arg(required = true, value_name = "DIR")]
    directories: Vec<PathBuf>,
    /// Print when the last node finished each phase of each cycle, the warm-up included
    #[arg(long)]
    each_cycle: bool,
}

pub fn run(Arguments { directories, each_cycle }: Arguments) -> anyhow::Result<Outcome> {
    let Manifest { first_cycle, .. } = Manifest::read(&directories[0])
        .with_context(|| format!("cannot read the run in {}", directories[0].display()))?;
    let scenario = Scenario::load_saved(&directories[0])?;
    let first_step = if each_cycle { 0 } else { scenario.warmup_s };
    let cycles = first_cycle + first_step.into()..first_cycle + scenario.duration_s.into();
    let timing = Timing::read(&directories, cycles)?;
    let text = match each_cycle {
        true => timing.format_cycles(first_cycle),
        false => format!(
            "Milliseconds from the start of a cycle, as the median over the cycles:\n\n{}\n\
             Mean milliseconds of one node in one phase:\n\n{}",
            timing.format_phases(),
            timing.format_activity()
        ),
    };
    print_line(text.trim_end())?;
    Ok(Outcome::Success)
}
