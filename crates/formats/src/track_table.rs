//! Pictures as CSV: one row for each track and cycle.

use std::io::{self, Write};

use trackmesh_types::Picture;

use crate::json::{TrackConverter, get_scope_name};

/// The name of each column, and its type in GDAL.
const COLUMNS: [(&str, &str); 38] = [
    ("cycle", "Integer64"),
    ("time", "DateTime"),
    ("scope", "String"),
    ("id", "String"),
    ("domain", "String"),
    ("lat", "CoordY"),
    ("lon", "CoordX"),
    ("alt_m", "Real"),
    ("speed_mps", "Real"),
    ("course_deg", "Real"),
    ("accuracy_m", "Real"),
    ("stale", "Integer(Boolean)"),
    ("age_cycles", "Integer"),
    ("sources", "String"),
    ("split_from", "String"),
    ("replaces", "String"),
    ("observation_age_s", "Integer"),
    ("mmsi", "String"),
    ("icao", "String"),
    ("name", "String"),
    ("callsign", "String"),
    ("squawk", "String"),
    ("ship_type", "Integer"),
    ("length_m", "Integer"),
    ("transponder", "String"),
    ("duplicate", "Integer(Boolean)"),
    ("offset_m", "Integer"),
    ("radar_squawk", "Integer(Boolean)"),
    ("possibly", "String"),
    ("distress", "String"),
    ("on_ground", "Integer(Boolean)"),
    ("epoch", "String"),
    ("suppressed", "Integer(Boolean)"),
    ("mark_name", "String"),
    ("classification", "String"),
    ("note", "String"),
    ("watched", "Integer(Boolean)"),
    ("alarms", "String"),
];

/// Returns the `.csvt` file of the table. Without it, GDAL reads the address `400E12` as a number.
pub fn format_column_types() -> String {
    COLUMNS.map(|(_, column_type)| column_type).join(",") + "\n"
}

pub struct TableWriter<W: Write>(csv::Writer<W>);

impl<W: Write> TableWriter<W> {
    pub fn new(writer: W) -> io::Result<Self> {
        let mut writer = csv::WriterBuilder::new().has_headers(false).from_writer(writer);
        writer.write_record(COLUMNS.map(|(name, _)| name))?;
        Ok(Self(writer))
    }

    /// Writes the sources of a track as `radar/boot/number`. Spaces separate the items of a list.
    pub fn write_picture(&mut self, picture: &Picture) -> io::Result<()> {
        let time = jiff::Timestamp::from_microsecond(picture.time.0)
            .map_err(io::Error::other)?
            .to_string();
        let (epoch, converter) = (picture.epoch.to_string(), TrackConverter::new(picture));
        for track in &picture.tracks {
            let row = converter.convert_track(track, track.origin);
            let sources: Vec<_> = (row.sources.iter())
                .map(|source| format!("{}/{}/{}", source.radar, source.boot, source.number))
                .collect();
            let possibly: Vec<_> = row.possibly.iter().map(ToString::to_string).collect();
            let identity = row.identity.unwrap_or_default();
            let [name, callsign] = [identity.name, identity.callsign].map(escape_formula);
            let mark = converter.find_mark_columns(track.id);
            let [mark_name, note] = [mark.mark_name, mark.note].map(escape_formula);
            self.0.serialize((
                (picture.cycle, &time, get_scope_name(picture.scope), row.id, row.domain),
                (row.lat, row.lon, row.alt_m, row.speed_mps, row.course_deg, row.accuracy_m),
                (row.stale, row.age_cycles, sources.join(" "), row.split_from, row.replaces),
                row.observation_age_s,
                (identity.mmsi, identity.icao, name, callsign, identity.squawk, identity.ship_type),
                (
                    identity.length_m,
                    identity.transponder,
                    identity.duplicate.then_some(true),
                    identity.offset_m,
                    identity.radar_squawk.then_some(true),
                ),
                (possibly.join(" "), identity.distress, identity.on_ground.then_some(true), &epoch),
                row.suppressed.then_some(true),
                (mark_name, mark.classification, note, mark.watched.then_some(true), mark.alarms),
            ))?;
        }
        Ok(())
    }

    pub fn finish(mut self) -> io::Result<()> {
        self.0.flush()
    }
}

/// A spreadsheet evaluates a cell that starts with one of these, unless an apostrophe precedes it.
pub(crate) fn escape_formula(text: &str) -> String {
    let prefix = if text.trim_start().starts_with(['=', '+', '-', '@']) { "'" } else { "" };
    format!("{prefix}{text}")
}
