//! A JSON or GeoJSON picture in parts, which answers for different areas and clients can share.
//!
//! The header, the radars, the tracks without the first comma, and [`PICTURE_SUFFIX`] together equal
//! the output of `write_picture`.

use serde::Serialize;
use trackmesh_types::{Changes, Picture, Track, TrackOrigin};

use crate::{
    geojson::{CollectionHeader, Feature},
    json::{PictureHeader, RadarLists, TrackConverter},
};

pub const PICTURE_SUFFIX: &[u8] = b"]}";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TextFormat {
    Json,
    GeoJson,
}

impl TextFormat {
    /// Appends the start of the object, up to the member `ended`.
    pub fn append_header(self, bytes: &mut Vec<u8>, picture: &Picture, changes: &Changes) {
        let header = PictureHeader::new(picture, changes);
        match self {
            Self::Json => append_value(bytes, &header),
            Self::GeoJson => append_value(bytes, &CollectionHeader { header }),
        }
        // The closing brace.
        bytes.pop();
    }

    /// Returns the members of the radars, and the start of the list of tracks.
    pub fn encode_radars(self, picture: &Picture) -> Vec<u8> {
        let mut object = Vec::new();
        append_value(&mut object, &RadarLists::new(picture));
        let list_start: &[u8] = match self {
            Self::Json => br#","tracks":["#,
            Self::GeoJson => br#","features":["#,
        };
        [b",", &object[1..object.len() - 1], list_start].concat()
    }

    /// Appends a comma and `track`.
    pub fn append_track(
        self,
        bytes: &mut Vec<u8>,
        converter: &TrackConverter,
        track: &Track,
        origin: Option<TrackOrigin>,
    ) {
        bytes.push(b',');
        match self {
            Self::Json => append_value(bytes, &converter.convert_track(track, origin)),
            Self::GeoJson => append_value(bytes, &Feature::new(converter, track, origin)),
        }
    }
}

fn append_value(bytes: &mut Vec<u8>, value: &impl Serialize) {
    serde_json::to_writer(bytes, value).expect("a picture has only string keys");
}
