//! Whole pictures, and their tiles and summaries. Each step can be a delta against the last valid one.

use std::sync::Arc;

use trackmesh_types::{
    Cycle, Description, Identity, Picture, TrackId, Transponder, TransponderId, TransponderStatus,
};
use trackmesh_wire::{
    Summary, TileId, TrackCursor, decode_log_entry, decode_picture, decode_tile, encode_log_entry,
    encode_picture, encode_tile, generate_sample_annotations, generate_sample_picture,
};

use crate::steps::{join_steps, split_steps};

const TILE: TileId = TileId(1_026_000);
pub const ADDRESS: TransponderId = TransponderId::Mmsi(257_000_001);

/// The first track of each picture has the transponder `ADDRESS` and a name.
pub fn generate_pictures(picture_count: u64, track_count: usize) -> Vec<Picture> {
    let mut pictures: Vec<Picture> = Vec::new();
    for cycle in (0..picture_count).map(|index| Cycle(1_800_000_000 + index)) {
        let mut picture = generate_sample_picture(pictures.last(), cycle, track_count, 1);
        let previous = pictures.last().map(|it| it.annotations.clone()).unwrap_or_default();
        picture.annotations = generate_sample_annotations(&previous, cycle);
        picture.tracks[0].identity = Some(Arc::new(Identity {
            transponder: Some(Transponder::new(ADDRESS, TransponderStatus::Confirmed)),
            description: Description { name: "NORD STAR".into(), ..Default::default() },
        }));
        pictures.push(picture);
    }
    pictures
}

/// Returns a keyframe and a delta as one input.
fn join_encodings<T>(items: &[T], encode: impl Fn(&T, Option<&T>) -> Vec<u8>) -> Vec<u8> {
    join_steps([(0, encode(&items[0], None)), (0, encode(&items[1], Some(&items[0])))])
}

pub fn list_picture_seeds() -> Vec<Vec<u8>> {
    let pictures = generate_pictures(2, 8);
    vec![join_encodings(&pictures, encode_picture), join_encodings(&pictures, encode_log_entry)]
}

pub fn decode_pictures(input: &[u8]) -> usize {
    let (mut base, mut cursor, mut picture_count) = (None, TrackCursor::new(TrackId(3)), 0);
    for (_, bytes) in split_steps(input) {
        let _ = cursor.advance(bytes);
        let entry = base.clone().and_then(|base| decode_log_entry(bytes, base).ok());
        if let Some(picture) = entry.or_else(|| decode_picture(bytes, base.as_ref()).ok()) {
            (base, picture_count) = (Some(picture), picture_count + 1);
        }
    }
    picture_count
}

pub fn list_tile_seeds() -> Vec<Vec<u8>> {
    let pictures = generate_pictures(2, 8);
    let tiles = Vec::from_iter(pictures.iter().map(|picture| Vec::from_iter(&picture.tracks)));
    let summaries =
        Vec::from_iter(pictures.iter().map(|it| Summary::from_picture(it, Default::default())));
    vec![
        join_encodings(&tiles, |tracks, base| {
            encode_tile(TILE, tracks, base.map_or(&[], |it| it), 1)
        }),
        join_encodings(&summaries, Summary::encode),
    ]
}

pub fn decode_tiles(input: &[u8]) -> usize {
    let (mut base_tracks, mut base_summary, mut object_count) = (Vec::new(), None, 0);
    for (_, bytes) in split_steps(input) {
        if let Ok(tracks) = decode_tile(TILE, bytes, &base_tracks) {
            (base_tracks, object_count) = (tracks, object_count + 1);
        }
        if let Ok(summary) = Summary::decode(bytes, base_summary.as_ref()) {
            (base_summary, object_count) = (Some(summary), object_count + 1);
        }
    }
    object_count
}
