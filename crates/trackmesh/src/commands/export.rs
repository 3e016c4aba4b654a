//! `trackmesh export`.

use std::{
    fs::File,
    io::{self, BufWriter, Write},
    ops::RangeInclusive,
    path::PathBuf,
    time::Duration,
};

use anyhow::Context;
use clap::ValueEnum;
use jiff::{Timestamp, civil::DateTime, tz::TimeZone};
use trackmesh_client::NodeClient;
use trackmesh_formats::{geojson::CollectionWriter, track_table::TableWriter};
use trackmesh_types::{BoundingBox, Cycle, EndReason, Picture, TrackId};

use super::{Outcome, connection::ConnectionArguments, output::write_stdout};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);
const TRACK_CYCLES_PER_REQUEST: u64 = 3600;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    connection: ConnectionArguments,
    /// The first cycle: a number, or a time such as 2027-01-15T08:00:00, in UTC unless it has an
    /// offset [default: the oldest saved cycle]
    #[arg(long, value_parser = parse_cycle)]
    from: Option<Cycle>,
    /// The last cycle, in the same form [default: the newest saved cycle]
    #[arg(long, value_parser = parse_cycle)]
    to: Option<Cycle>,
    /// Only the tracks of this area, in degrees
    #[arg(long, value_name = "W,S,E,N", allow_hyphen_values = true)]
    bbox: Option<BoundingBox>,
    /// Only this track, followed through merges. Can be repeated
    #[arg(long = "id", value_name = "ID")]
    ids: Vec<TrackId>,
    /// [default: geojson if the output file ends in .geojson or .json, otherwise csv]
    #[arg(long, ignore_case = true)]
    format: Option<Format>,
    /// The file to create. An existing file is never overwritten [default: standard output]
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
}

#[derive(Clone, Copy, ValueEnum)]
enum Format {
    Csv,
    Geojson,
}

fn parse_cycle(text: &str) -> Result<Cycle, String> {
    if let Ok(number) = text.parse() {
        return Ok(Cycle(number));
    }
    let parse_as_utc = |_| TimeZone::UTC.to_timestamp(text.parse::<DateTime>()?);
    let time = (text.parse::<Timestamp>().or_else(parse_as_utc))
        .map_err(|_| "expected a cycle number or a time such as 2027-01-15T08:00:00")?;
    Ok(Cycle(time.as_second().max(0) as u64))
}

pub fn run(arguments: Arguments) -> anyhow::Result<Outcome> {
    let config = arguments.connection.build_config(arguments.bbox)?;
    let mut client = NodeClient::new(&config, REQUEST_TIMEOUT)?;
    let saved = client.fetch_saved_range().context("cannot list the saved cycles")?;
    let (oldest, newest) = saved.context("the replica has no saved cycles")?.into_inner();
    let (from, to) = (arguments.from.unwrap_or(oldest), arguments.to.unwrap_or(newest));
    let cycles = from.max(oldest)..=to.min(newest);
    anyhow::ensure!(
        !cycles.is_empty(),
        "no cycle from {from} to {to} is saved; the saved cycles are {oldest} to {newest}"
    );
    let mut write =
        |output: &mut dyn Write| write_export(output, &arguments, &mut client, cycles.clone());
    match &arguments.out {
        Some(path) => {
            let file = File::create_new(path)
                .with_context(|| format!("cannot create {}", path.display()))?;
            write(&mut BufWriter::new(file))?;
        }
        None => write_stdout(write)?,
    }
    Ok(Outcome::Success)
}

fn write_export(
    output: &mut dyn Write,
    arguments: &Arguments,
    client: &mut NodeClient,
    cycles: RangeInclusive<Cycle>,
) -> anyhow::Result<()> {
    let extension = arguments.out.as_ref().and_then(|path| path.extension());
    let is_json =
        extension.is_some_and(|e| ["geojson", "json"].iter().any(|n| e.eq_ignore_ascii_case(n)));
    let row_count;
    match arguments.format.unwrap_or(if is_json { Format::Geojson } else { Format::Csv }) {
        Format::Csv => {
            let mut writer = TableWriter::new(output)?;
            row_count = visit_selection(arguments, client, cycles, |p| writer.write_picture(p))?;
            writer.finish()?;
        }
        Format::Geojson => {
            let mut writer = CollectionWriter::new(output)?;
            row_count = visit_selection(arguments, client, cycles, |p| writer.write_picture(p))?;
            writer.finish()?;
        }
    }
    eprintln!("exported {row_count} track positions");
    Ok(())
}

/// Calls `write` with the selected tracks of each cycle, and returns their total count.
fn visit_selection(
    arguments: &Arguments,
    client: &mut NodeClient,
    cycles: RangeInclusive<Cycle>,
    mut write: impl FnMut(&Picture) -> io::Result<()>,
) -> anyhow::Result<usize> {
    let (first, last) = cycles.into_inner();
    let mut row_count = 0;
    let mut visit = |picture: &Picture| {
        row_count += picture.tracks.len();
        write(picture)
    };
    if arguments.ids.is_empty() {
        for cycle in (first.0..=last.0).map(Cycle) {
            let picture = client
                .fetch_picture(cycle)
                .with_context(|| format!("cannot read cycle {cycle}"))?;
            picture.map(|picture| visit(&picture)).transpose()?;
        }
    }
    for mut id in arguments.ids.iter().copied() {
        for from in (first.0..=last.0).step_by(TRACK_CYCLES_PER_REQUEST as usize).map(Cycle) {
            let cycles = from..=last.min(from + (TRACK_CYCLES_PER_REQUEST - 1));
            let pictures = client
                .fetch_track(id, cycles)
                .with_context(|| format!("cannot read track {id}"))?;
            for picture in pictures {
                visit(&arguments.bbox.map_or((*picture).clone(), |area| picture.crop_to(&area)))?;
                match picture.ended.last().map(|ended| ended.reason) {
                    Some(EndReason::Merged { into }) => id = into,
                    Some(EndReason::Lost | EndReason::Expired) | None => {}
                }
            }
        }
    }
    Ok(row_count)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_spelling_of_a_time_gives_the_same_cycle() {
        for text in
            ["1800000000", "2027-01-15T08:00:00Z", "2027-01-15 08:00", "2027-01-15T09:00:00+01:00"]
        {
            assert_eq!(parse_cycle(text), Ok(Cycle(1_800_000_000)), "{text}");
        }
        assert!(parse_cycle("01/02/2027").is_err());
    }
}
