//! `trackmesh export`.

use std::{
    collections::HashSet,
    io::{self, Write},
    ops::RangeInclusive,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::Context;
use clap::ValueEnum;
use trackmesh_client::NodeClient;
use trackmesh_formats::{
    audit_json::format_unix_second,
    geojson::CollectionWriter,
    track_table::{TableWriter, format_column_types},
};
use trackmesh_types::{
    BoundingBox, Cycle, EndReason, Picture, Track, TrackId, TransponderId, VisitQuery,
};

use super::{
    connection::ConnectionArguments,
    export_partial::visit_partial_pictures,
    export_range::{Bound, RangeArguments, fetch_selected_cycles, select_epoch},
    outcome::Outcome,
    output::{write_new_file, write_stdout},
};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_RECORDED_ID_COUNT: usize = 50;
const TRACK_CYCLES_PER_REQUEST: u64 = 3600;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    connection: ConnectionArguments,
    #[command(flatten)]
    range: RangeArguments,
    /// Only the tracks of this area, in degrees
    #[arg(long, value_name = "W,S,E,N", allow_hyphen_values = true)]
    bbox: Option<BoundingBox>,
    /// Only this track, followed through merges. Can be repeated
    #[arg(long = "id", value_name = "ID")]
    ids: Vec<TrackId>,
    /// Only the tracks that have this MMSI, while they have it
    #[arg(long, conflicts_with_all = ["ids", "partial"], value_parser = TransponderId::parse_mmsi)]
    mmsi: Option<TransponderId>,
    /// Like --mmsi, for an ICAO address
    #[arg(long, conflicts_with_all = ["ids", "partial", "mmsi"], value_parser = TransponderId::parse_icao)]
    icao: Option<TransponderId>,
    /// The epoch to read, as `status` lists it [default: the one in which the replica saves]
    #[arg(long)]
    epoch: Option<trackmesh_types::EpochId>,
    /// Writes what partitions saw while they were cut off, in place of the saved cycles
    #[arg(long, conflicts_with = "epoch")]
    partial: bool,
    /// [default: by the extension of the output file, .csv, .geojson or .json; csv without one]
    #[arg(long, ignore_case = true)]
    format: Option<Format>,
    /// The file to create. An existing file is never overwritten [default: standard output]
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
}

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum Format {
    Csv,
    Geojson,
}

/// Refuses an extension that names another format, unless `format` is explicit.
fn select_format(format: Option<Format>, path: Option<&Path>) -> anyhow::Result<Format> {
    let extension = path.and_then(Path::extension).map(|e| e.to_string_lossy().to_lowercase());
    match (format, extension.as_deref()) {
        (Some(format), _) => Ok(format),
        (None, None | Some("csv" | "txt")) => Ok(Format::Csv),
        (None, Some("geojson" | "json")) => Ok(Format::Geojson),
        (None, Some(extension)) => anyhow::bail!(
            "export does not write .{extension} files; end --out in .csv or .geojson, or give --format"
        ),
    }
}

pub fn run(arguments: Arguments) -> anyhow::Result<Outcome> {
    let format = select_format(arguments.format, arguments.out.as_deref())?;
    let config = arguments.connection.build_config(arguments.bbox)?;
    let mut client = NodeClient::new(&config, REQUEST_TIMEOUT)?;
    select_epoch(&mut client, arguments.epoch)?;
    let write = |output: &mut dyn Write| {
        let ranges = match (arguments.partial, arguments.mmsi.or(arguments.icao)) {
            (true, _) => Vec::new(),
            (false, address) => {
                let selected =
                    fetch_selected_cycles(&mut client, arguments.range.from, arguments.range.to)?;
                if address.is_some() { selected.join_across_gaps() } else { selected.ranges }
            }
        };
        record_export(&client, &arguments, format, &ranges)?;
        write_export(output, format, &arguments, &mut client, &ranges)
    };
    match &arguments.out {
        Some(path) => write_new_file(path, write)?,
        None => write_stdout(write)?,
    }
    let types_path = arguments.out.as_ref().map(|path| path.with_extension("csvt"));
    if let Some(path) = types_path.filter(|path| format == Format::Csv && !path.exists()) {
        write_new_file(&path, |output| Ok(output.write_all(format_column_types().as_bytes())?))?;
    }
    if let (Some(Bound::Time(time)), None, false) =
        (arguments.range.to, arguments.epoch, arguments.partial)
        && client.is_time_confirmed(time).is_ok_and(|is_confirmed| !is_confirmed)
    {
        print_diagnostic!(
            "warning: no majority confirms these times; if the clocks were ahead, the majority may \
             have saved other pictures for them"
        );
    }
    Ok(Outcome::Success)
}

fn record_export(
    client: &NodeClient,
    arguments: &Arguments,
    format: Format,
    ranges: &[RangeInclusive<Cycle>],
) -> anyhow::Result<()> {
    let Arguments {
        range: RangeArguments { from, to }, bbox, ids, mmsi, icao, epoch, partial, ..
    } = arguments;
    let format_bound = |bound: &Option<Bound>| match bound {
        Some(Bound::Cycle(cycle)) => cycle.to_string(),
        Some(Bound::Time(time)) => format_unix_second(*time),
        None => "any".to_owned(),
    };
    let cycles =
        ranges.iter().map(|it| it.start()).min().zip(ranges.iter().map(|it| it.end()).max());
    let parts = [
        Some(format!("{format:?}").to_lowercase()),
        cycles.map(|(first, last)| format!("cycles {first} to {last}")),
        partial.then(|| format!("partitions from {} to {}", format_bound(from), format_bound(to))),
        epoch.map(|epoch| format!("epoch {epoch}")),
        bbox.map(|area| format!("area {area}")),
        mmsi.or(*icao).map(|address| format!("{} {address}", address.get_kind_name())),
        (ids.len() > MAX_RECORDED_ID_COUNT).then(|| format!("{} tracks", ids.len())),
    ];
    let tracks = ids.iter().take(MAX_RECORDED_ID_COUNT).map(|id| format!("track {id}"));
    let selection = Vec::from_iter(parts.into_iter().flatten().chain(tracks)).join("; ");
    (client.record_export(&selection))
        .context("nothing was exported: cannot record it in the audit log")
}

fn write_export(
    output: &mut dyn Write,
    format: Format,
    arguments: &Arguments,
    client: &mut NodeClient,
    ranges: &[RangeInclusive<Cycle>],
) -> anyhow::Result<()> {
    let row_count;
    match format {
        Format::Csv => {
            let mut writer = TableWriter::new(output)?;
            row_count = visit_selection(arguments, client, ranges, |p| writer.write_picture(p))?;
            writer.finish()?;
        }
        Format::Geojson => {
            let mut writer = CollectionWriter::new(output)?;
            row_count = visit_selection(arguments, client, ranges, |p| writer.write_picture(p))?;
            writer.finish()?;
        }
    }
    print_diagnostic!("exported {row_count} track positions");
    Ok(())
}

/// Calls `write` with the selected tracks of each cycle, and returns their total count.
fn visit_selection(
    arguments: &Arguments,
    client: &mut NodeClient,
    ranges: &[RangeInclusive<Cycle>],
    mut write: impl FnMut(&Picture) -> io::Result<()>,
) -> anyhow::Result<usize> {
    let mut row_count = 0;
    let mut visit = |picture: &Picture| {
        row_count += picture.tracks.len();
        write(picture)
    };
    if arguments.partial {
        visit_partial_pictures(
            client,
            [arguments.range.from, arguments.range.to],
            &arguments.ids,
            visit,
        )?;
        return Ok(row_count);
    }
    if let Some(address) = arguments.mmsi.or(arguments.icao) {
        visit_address(client, address, ranges, arguments.bbox, visit)?;
        return Ok(row_count);
    }
    let mut unsaved_count = 0;
    if arguments.ids.is_empty() {
        for cycle in ranges.iter().flat_map(|range| range.start().0..=range.end().0).map(Cycle) {
            let picture = client
                .fetch_picture(cycle)
                .with_context(|| format!("cannot read cycle {cycle}"))?;
            match picture {
                Some(picture) => visit(&picture)?,
                None => {
                    check_retention(client, cycle)?;
                    unsaved_count += 1;
                }
            }
        }
    }
    // Two IDs that have merged have the same history from then on.
    let mut written_rows = HashSet::new();
    for &requested_id in &arguments.ids {
        let (mut id, mut is_found) = (requested_id, false);
        for cycles in ranges.iter().flat_map(split_range) {
            let pictures = client
                .fetch_track(id, cycles.clone())
                .with_context(|| format!("cannot read track {id}"))?;
            check_retention(client, *cycles.start())?;
            for picture in pictures {
                is_found |= !picture.tracks.is_empty();
                let mut rows =
                    arguments.bbox.map_or((*picture).clone(), |area| picture.crop_to(&area));
                rows.tracks.retain(|track| written_rows.insert((picture.cycle, track.id)));
                visit(&rows)?;
                match picture.ended.last().map(|ended| ended.reason) {
                    Some(EndReason::Merged { into }) => id = into,
                    Some(EndReason::Lost | EndReason::Expired) | None => {}
                }
            }
        }
        anyhow::ensure!(
            is_found,
            "no saved cycle of the range holds track {requested_id}; --id takes a track ID, not an MMSI, which --mmsi takes"
        );
    }
    if unsaved_count > 0 {
        print_diagnostic!(
            "warning: {unsaved_count} cycles have no saved picture, in gaps of up to 10 s"
        );
    }
    Ok(row_count)
}

/// Calls `visit` with the points of each track that has `address`, one track after another.
fn visit_address(
    client: &mut NodeClient,
    address: TransponderId,
    ranges: &[RangeInclusive<Cycle>],
    area: Option<BoundingBox>,
    mut visit: impl FnMut(&Picture) -> io::Result<()>,
) -> anyhow::Result<()> {
    let mut visits = Vec::new();
    for cycles in ranges.iter().cloned() {
        let query = VisitQuery { cycles, circle: None, address: Some(address), domain: None };
        visits.extend(client.fetch_visits(&query).context("cannot search the saved cycles")?);
    }
    anyhow::ensure!(!visits.is_empty(), "no saved cycle of the range holds the address {address}");
    let is_selected = |track: &Track| {
        let transponder = track.identity.as_ref().and_then(|identity| identity.transponder);
        transponder.is_some_and(|it| it.list_addresses().any(|id| id == address))
            && area.is_none_or(|area| area.contains(track.position.into()))
    };
    // A track has two visits if its other address changes, and they can overlap.
    let mut written_rows = HashSet::new();
    for found in visits {
        let id: TrackId = found.id.parse()?;
        for cycles in split_range(&(found.first_cycle..=found.last_cycle)) {
            let pictures = (client.fetch_track(id, cycles.clone()))
                .with_context(|| format!("cannot read track {id}"))?;
            check_retention(client, *cycles.start())?;
            for picture in pictures {
                let mut rows = picture.filter_tracks(is_selected);
                rows.tracks.retain(|track| written_rows.insert((picture.cycle, track.id)));
                visit(&rows)?;
            }
        }
    }
    Ok(())
}

/// Fails if `cycle` has been deleted since the timeline listed it.
fn check_retention(client: &mut NodeClient, cycle: Cycle) -> anyhow::Result<()> {
    let saved_cycles = client.fetch_saved_range().context("cannot list the saved cycles")?;
    anyhow::ensure!(
        saved_cycles.is_some_and(|cycles| *cycles.start() <= cycle),
        "retention deleted cycle {cycle} during the export; give a later --from"
    );
    Ok(())
}

/// Splits `range` into those of the requests for one track.
fn split_range(range: &RangeInclusive<Cycle>) -> impl Iterator<Item = RangeInclusive<Cycle>> {
    let (first, last) = range.clone().into_inner();
    let starts = (first.0..=last.0).step_by(TRACK_CYCLES_PER_REQUEST as usize).map(Cycle);
    starts.map(move |from| from..=last.min(from + (TRACK_CYCLES_PER_REQUEST - 1)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_extension_selects_the_format_or_is_refused() {
        let select = |format, path| select_format(format, Some(Path::new(path))).ok();
        assert_eq!(["a.CSV", "a"].map(|path| select(None, path)), [Some(Format::Csv); 2]);
        assert_eq!(select(None, "a.GeoJSON"), Some(Format::Geojson));
        assert_eq!(["a.kml", "a.xlsx", "a.csv.gz"].map(|path| select(None, path)), [None; 3]);
        assert_eq!(select(Some(Format::Geojson), "a.dat"), Some(Format::Geojson));
    }
}
