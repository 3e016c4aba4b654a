//! `trackmesh find`.

use std::time::Duration;

use anyhow::Context;
use clap::{
    ArgGroup,
    builder::{PossibleValuesParser, TypedValueParser},
};
use trackmesh_client::NodeClient;
use trackmesh_formats::visits::{join_visits, write_visit_table};
use trackmesh_types::{Circle, Domain, EpochId, TransponderId, VisitQuery};

use super::{
    connection::ConnectionArguments,
    export_range::{RangeArguments, fetch_selected_cycles, select_epoch},
    outcome::Outcome,
    output::write_stdout,
};

/// A circle costs about a second for each hour of the range.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(900);

#[derive(clap::Args)]
#[command(group(ArgGroup::new("filter").required(true).multiple(true)))]
pub struct Arguments {
    #[command(flatten)]
    connection: ConnectionArguments,
    #[command(flatten)]
    range: RangeArguments,
    /// Only the tracks that were within RADIUS_M metres of this position, in degrees
    #[arg(long, group = "filter", value_name = "LAT,LON,RADIUS_M", allow_hyphen_values = true)]
    circle: Option<Circle>,
    /// Only the tracks that had this MMSI
    #[arg(long, group = "filter", value_parser = TransponderId::parse_mmsi)]
    mmsi: Option<TransponderId>,
    /// Only the tracks that had this ICAO address
    #[arg(long, group = "filter", conflicts_with = "mmsi", value_parser = TransponderId::parse_icao)]
    icao: Option<TransponderId>,
    /// Only the tracks of this domain, and those whose domain is unknown
    #[arg(long, ignore_case = true)]
    #[arg(value_parser = PossibleValuesParser::new(["surface", "air"]).map(parse_domain))]
    domain: Option<Domain>,
    /// The epoch to read, as `status` lists it [default: the one in which the replica saves]
    #[arg(long)]
    epoch: Option<EpochId>,
}

fn parse_domain(name: String) -> Domain {
    if name.eq_ignore_ascii_case("air") { Domain::Air } else { Domain::Surface }
}

pub fn run(arguments: Arguments) -> anyhow::Result<Outcome> {
    let Arguments { connection, range, circle, mmsi, icao, domain, epoch } = arguments;
    let mut client = NodeClient::new(&connection.build_config(None)?, REQUEST_TIMEOUT)?;
    select_epoch(&mut client, epoch)?;
    let mut visits = Vec::new();
    for cycles in fetch_selected_cycles(&mut client, range.from, range.to)?.join_across_gaps() {
        let query = VisitQuery { cycles, circle, address: mmsi.or(icao), domain };
        visits.extend(client.fetch_visits(&query).context("cannot search the saved cycles")?);
    }
    let visits = join_visits(visits);
    write_stdout(|output| Ok(write_visit_table(output, &visits)?))?;
    print_diagnostic!("found {} tracks", visits.len());
    Ok(Outcome::Success)
}
