//! `trackmesh truth`.

use std::{ops::RangeInclusive, path::PathBuf};

use clap::builder::{PossibleValuesParser, TypedValueParser};
use trackmesh_types::Cycle;
use trackmesh_verify::{Table, write_table};

use super::{outcome::Outcome, output::write_stdout};

#[derive(clap::Args)]
pub struct Arguments {
    /// The run directory, or one for each host
    #[arg(required = true, value_name = "DIR")]
    directories: Vec<PathBuf>,
    /// The table to write to standard output
    #[arg(long, ignore_case = true)]
    #[arg(value_parser = PossibleValuesParser::new(Table::NAMES).try_map(|name| name.parse::<Table>()))]
    table: Table,
    /// A..B with both ends included, A.., ..B or one cycle. Small numbers count from the run's start
    #[arg(long, value_name = "A..B", default_value = "..", value_parser = parse_cycles)]
    cycles: RangeInclusive<Cycle>,
    /// A TOML file of the faults that were injected from outside the launcher
    #[arg(long, value_name = "FILE")]
    faults: Option<PathBuf>,
}

fn parse_cycles(text: &str) -> anyhow::Result<RangeInclusive<Cycle>> {
    let (first, last) = text.split_once("..").unwrap_or((text, text));
    let parse_bound = |bound: &str, default| match bound.trim() {
        "" => Ok(Cycle(default)),
        number => number.parse().map(Cycle),
    };
    let (first, last) = (parse_bound(first, 0)?, parse_bound(last, u64::MAX)?);
    anyhow::ensure!(first <= last, "the first cycle {first} is after the last cycle {last}");
    Ok(first..=last)
}

pub fn run(arguments: Arguments) -> anyhow::Result<Outcome> {
    let Arguments { directories, table, cycles, faults } = arguments;
    write_stdout(|mut output| {
        Ok(write_table(&directories, faults.as_deref(), table, cycles, &mut output)?)
    })?;
    Ok(Outcome::Success)
}
