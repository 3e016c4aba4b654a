//! Pictures as GeoJSON (RFC 7946): one `Point` feature for each track and cycle.

use std::io::{self, Write};

use serde::Serialize;
use trackmesh_types::{Changes, Cycle, Picture, Track, TrackOrigin};

use crate::json::{
    MarkColumns, PictureHeader, RadarLists, Sequence, TrackConverter, TrackJson, get_scope_name,
};

/// Writes one feature collection. The other members of the picture become foreign members.
pub fn write_picture(writer: impl Write, picture: &Picture, changes: &Changes) -> io::Result<()> {
    #[derive(Serialize)]
    struct FeatureCollection<'a, T> {
        #[serde(flatten)]
        header: CollectionHeader<'a>,
        #[serde(flatten)]
        radars: RadarLists,
        features: T,
    }
    let header = CollectionHeader { header: PictureHeader::new(picture, changes) };
    let (radars, features) =
        (RadarLists::new(picture), Sequence(iterate_features(picture, changes)));
    Ok(serde_json::to_writer(writer, &FeatureCollection { header, radars, features })?)
}

#[derive(Serialize)]
#[serde(tag = "type", rename = "FeatureCollection")]
pub(crate) struct CollectionHeader<'a> {
    #[serde(flatten)]
    pub header: PictureHeader<'a>,
}

/// Writes the tracks of many pictures as one feature collection, in constant memory.
pub struct CollectionWriter<W> {
    writer: W,
    separator: &'static str,
}

impl<W: Write> CollectionWriter<W> {
    pub fn new(mut writer: W) -> io::Result<Self> {
        writer.write_all(br#"{"type":"FeatureCollection","features":["#)?;
        Ok(Self { writer, separator: "\n" })
    }

    /// Continues a collection whose start another writer has written.
    pub fn resume_collection(writer: W, has_features: bool) -> Self {
        Self { writer, separator: if has_features { ",\n" } else { "\n" } }
    }

    pub fn write_picture(&mut self, picture: &Picture) -> io::Result<()> {
        for feature in iterate_features(picture, &Changes::from_picture(picture)) {
            self.writer.write_all(self.separator.as_bytes())?;
            serde_json::to_writer(&mut self.writer, &feature)?;
            self.separator = ",\n";
        }
        Ok(())
    }

    pub fn finish(mut self) -> io::Result<()> {
        self.writer.write_all(b"\n]}\n")?;
        self.writer.flush()
    }
}

#[derive(Serialize)]
#[serde(tag = "type")]
pub(crate) struct Feature<'a> {
    geometry: Point,
    properties: Properties<'a>,
}

#[derive(Serialize)]
#[serde(tag = "type")]
struct Point {
    /// Longitude, then latitude.
    coordinates: [f64; 2],
}

#[derive(Serialize)]
struct Properties<'a> {
    cycle: Cycle,
    time: i64,
    /// `time` in RFC 3339. GIS tools read neither a number as a time, nor the members of `identity`.
    datetime: Option<String>,
    #[serde(flatten)]
    names: Option<Names<'a>>,
    #[serde(flatten)]
    mark: MarkColumns<'a>,
    scope: &'static str,
    #[serde(flatten)]
    track: TrackJson<'a>,
}

#[derive(Serialize)]
struct Names<'a> {
    mmsi: Option<String>,
    icao: Option<String>,
    name: &'a str,
    callsign: &'a str,
}

fn iterate_features<'a>(
    picture: &'a Picture,
    changes: &'a Changes,
) -> impl Iterator<Item = Feature<'a>> + Clone {
    let converter = TrackConverter::new(picture);
    picture.tracks.iter().map(move |it| Feature::new(&converter, it, changes.find_origin(it.id)))
}

impl<'a> Feature<'a> {
    pub fn new(
        converter: &TrackConverter<'a>,
        track: &'a Track,
        origin: Option<TrackOrigin>,
    ) -> Self {
        let (picture, mark) = (converter.picture, converter.find_mark_columns(track.id));
        let track = converter.convert_track(track, origin);
        Self {
            geometry: Point { coordinates: [track.lon, track.lat] },
            properties: Properties {
                cycle: picture.cycle,
                time: picture.time.to_seconds(),
                datetime: jiff::Timestamp::from_second(picture.time.to_seconds())
                    .ok()
                    .map(|time| time.to_string()),
                names: track.identity.as_ref().map(|identity| Names {
                    mmsi: identity.mmsi.clone(),
                    icao: identity.icao.clone(),
                    name: identity.name,
                    callsign: identity.callsign,
                }),
                mark,
                scope: get_scope_name(picture.scope),
                track,
            },
        }
    }
}
