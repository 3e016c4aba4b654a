//! `trackmesh roster`. `docs/roster.md` describes it.

use std::{io::Write, path::PathBuf};

use anyhow::Context;
use tabwriter::TabWriter;
use trackmesh_runtime::{
    admin::{RosterReport, fetch_roster, send_edit},
    config::Config,
};
use trackmesh_types::{Duty, Edit, GeoPoint, NodeId, RadarCoverage, Role, RosterAction};

use super::{
    outcome::Outcome,
    output::{print_line, write_stdout},
};

/// Keeps a request within the limit of the admin socket.
const MAX_RADAR_COUNT: usize = 600;

#[derive(clap::Args)]
pub struct Arguments {
    /// The configuration file of a root that runs on this host (required)
    #[arg(long, global = true, value_name = "FILE")]
    config: Option<PathBuf>,
    #[command(subcommand)]
    command: Option<Command>,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Show every radar, retired ones included; this is the default
    List,
    /// Keep radars listed, but raise no alarm for their silence or their feeds
    OffDuty(Radars),
    /// Undo `off-duty`
    OnDuty(Radars),
    /// Remove silent radars from the pictures and the status, until they are heard again
    Retire(Radars),
    /// Undo `retire`
    Reinstate(Radars),
}

#[derive(clap::Args)]
struct Radars {
    /// The IDs of the radars; either all are changed or none is
    #[arg(required = true, value_name = "ID", value_delimiter = ',', num_args = 1..=MAX_RADAR_COUNT)]
    ids: Vec<u16>,
}

pub fn run(arguments: Arguments) -> anyhow::Result<Outcome> {
    // clap cannot require an argument that subcommands share.
    let path = arguments.config.context("the argument --config <FILE> is required")?;
    let data_directory = Config::load(&path, Role::Root)?.data_directory;
    let (action, Radars { ids }) = match arguments.command.unwrap_or(Command::List) {
        Command::List => {
            let report = fetch_roster(&data_directory)?;
            return write_stdout(|output| write_report(output, &report)).map(|()| Outcome::Success);
        }
        Command::OffDuty(radars) => (RosterAction::SetDuty(Duty::OffDuty), radars),
        Command::OnDuty(radars) => (RosterAction::SetDuty(Duty::OnDuty), radars),
        Command::Retire(radars) => (RosterAction::Retire, radars),
        Command::Reinstate(radars) => (RosterAction::Reinstate, radars),
    };
    anyhow::ensure!(
        ids.len() <= MAX_RADAR_COUNT,
        "one command takes at most {MAX_RADAR_COUNT} IDs"
    );
    let edit = Edit::Roster { action, radars: ids.into_iter().map(NodeId).collect() };
    let cycle = send_edit(&data_directory, edit)??;
    print_line(format_args!("Saved on a majority in cycle {cycle}."))?;
    Ok(Outcome::Success)
}

/// Describes when a radar of `age_cycles` was last heard.
pub fn describe_age(age_cycles: u32) -> String {
    match age_cycles {
        0 => "now".to_owned(),
        RadarCoverage::NEVER_HEARD_AGE => "never".to_owned(),
        _ => format!("{age_cycles} s ago"),
    }
}

fn write_report(output: impl Write, report: &RosterReport) -> anyhow::Result<()> {
    let cycle = report.cycle.context("this replica has no saved picture yet")?;
    let mut table = TabWriter::new(output);
    writeln!(table, "RADAR\tSTATE\tHEARD\tPOSITION\tRANGE KM\tDOMAINS\tFEED")?;
    for radar in &report.listed {
        let state = if radar.duty == Duty::OnDuty { "on duty" } else { "off duty" };
        writeln!(table, "{}", format_row(radar, state))?;
    }
    for radar in &report.retired {
        writeln!(table, "{}", format_row(radar, "retired"))?;
    }
    let (listed_count, retired_count) = (report.listed.len(), report.retired.len());
    writeln!(table, "{listed_count} listed and {retired_count} retired, as of cycle {cycle}")?;
    if !report.has_majority {
        writeln!(table, "This replica reaches no root majority, so a newer roster may exist.")?;
    }
    Ok(table.flush()?)
}

fn format_row(radar: &RadarCoverage, state: &str) -> String {
    let coverage = radar.position.map(GeoPoint::from).map_or("-\t-\t-".to_owned(), |point| {
        let domains = [(radar.domains.air, "air"), (radar.domains.surface, "surface")];
        let domains: Vec<_> = domains.iter().filter(|domain| domain.0).map(|d| d.1).collect();
        let range_km = f64::from(radar.range_m) / 1e3;
        format!("{:.4}, {:.4}\t{range_km:.1}\t{}", point.lat_deg, point.lon_deg, domains.join(", "))
    });
    let feed = match radar.feed_fault {
        Some(fault) => format!("FAILED: {fault}"),
        None if radar.age_cycles == RadarCoverage::NEVER_HEARD_AGE => "-".to_owned(),
        None => if radar.feed_ok { "ok" } else { "FAILED" }.to_owned(),
    };
    format!("{}\t{state}\t{}\t{coverage}\t{feed}", radar.id, describe_age(radar.age_cycles))
}
