//! The lossless picture encoding of the log, the client stream and radio transfers.
//!
//! A version byte precedes length-prefixed sections: the outline, the radars, one section for each
//! block of tracks, and the ending tracks if there are any. `docs/archive-format.md` specifies them.

mod alignment;
mod block;
mod column;
mod cursor;
mod header;
mod radars;
#[cfg(any(test, feature = "samples"))]
mod sample;
#[cfg(test)]
mod tests;

use std::{hint::black_box, sync::Arc};

use trackmesh_types::{Picture, Track, TrackId};

#[cfg(any(test, feature = "samples"))]
pub use self::sample::generate_sample_picture;
use self::{
    alignment::Provenance,
    block::{Block, TRACKS_PER_BLOCK, create_blank_track},
    header::Outline,
};
pub use self::{cursor::TrackCursor, header::PictureHeader};
use crate::{
    DecodeError,
    bits::{BitReader, BitWriter},
};

const PICTURE_FORMAT_VERSION: u8 = 1;

/// Encodes `picture` as a delta against `base`, or as a keyframe if there is none.
///
/// Any picture is a valid base, and the nearer it is, the shorter the result.
pub fn encode_picture(picture: &Picture, base: Option<&Picture>) -> Vec<u8> {
    let (base_tracks, base_radars) =
        base.map_or((&[][..], &[][..]), |base| (&base.tracks, &base.radars));
    let outline = Outline::compute(picture, base);
    let elapsed_cycles = outline.header.count_elapsed_cycles();
    let mut bytes = Vec::with_capacity(64 + 5 * picture.tracks.len());
    bytes.push(PICTURE_FORMAT_VERSION);
    append_section(&mut bytes, |writer| outline.write(writer));
    append_section(&mut bytes, |writer| {
        radars::write_radars(writer, &picture.radars, base_radars, elapsed_cycles);
    });
    let blank_track = create_blank_track(TrackId(0));
    let mut provenances = outline.track_edit.trace_items();
    let mut block = Block::default();
    for tracks in picture.tracks.chunks(TRACKS_PER_BLOCK) {
        for (track, provenance) in tracks.iter().zip(&mut provenances) {
            let base_track = match provenance {
                Provenance::Kept(index) => &base_tracks[index],
                Provenance::Inserted(_) => &blank_track,
            };
            block.push_track(track, base_track, elapsed_cycles);
        }
        append_section(&mut bytes, |writer| block.flush(writer));
    }
    if !picture.ending.is_empty() {
        append_section(&mut bytes, |writer| header::write_ending(writer, picture));
    }
    bytes
}

/// Decodes a picture. A delta needs the `base` that it was encoded against; a keyframe ignores it.
pub fn decode_picture(bytes: &[u8], base: Option<&Picture>) -> Result<Picture, DecodeError> {
    let mut sections = Sections::new(bytes)?;
    let Outline { header, previous_cycle, next_track_id, ended, track_edit } =
        Outline::read(&mut BitReader::new(sections.take_section()?))?;
    let (base_tracks, base_radars) = match (header.base_cycle, base) {
        (None, _) => (&[][..], &[][..]),
        (Some(cycle), Some(base)) if base.cycle == cycle => (&base.tracks[..], &base.radars[..]),
        (Some(_), _) => return Err(DecodeError::InvalidField("base cycle")),
    };
    if track_edit.base_length != base_tracks.len() {
        return Err(DecodeError::InvalidField("base track count"));
    }
    let elapsed_cycles = header.count_elapsed_cycles();
    let radar_reader = &mut BitReader::new(sections.take_section()?);
    let radars = radars::read_radars(radar_reader, base_radars, elapsed_cycles)?;
    let track_count = track_edit.count_items();
    let mut tracks = Vec::with_capacity(track_count);
    let mut blank_track = create_blank_track(TrackId(0));
    let mut block = Block::default();
    let mut prefetched_count = 0;
    for (index, provenance) in track_edit.trace_items().enumerate() {
        if index % TRACKS_PER_BLOCK == 0 {
            block.parse(sections.take_section()?, (track_count - index).min(TRACKS_PER_BLOCK))?;
        }
        let base_track = match provenance {
            Provenance::Kept(base_index) => {
                if base_index >= prefetched_count {
                    prefetched_count = (base_index + TRACKS_PER_BLOCK).min(base_tracks.len());
                    prefetch_sources(&base_tracks[base_index..prefetched_count]);
                }
                &base_tracks[base_index]
            }
            Provenance::Inserted(inserted_index) => {
                blank_track.id = TrackId(track_edit.inserted_ids[inserted_index]);
                &blank_track
            }
        };
        tracks.push(block.pop_track(base_track, elapsed_cycles)?);
    }
    let ending = match sections.0 {
        [] => Vec::new(),
        _ => header::read_ending(&mut BitReader::new(sections.take_section()?), header.cycle)?,
    };
    if !sections.0.is_empty() {
        return Err(DecodeError::InvalidField("section count"));
    }
    let PictureHeader { cycle, scope, .. } = header;
    Ok(Picture { cycle, previous_cycle, scope, tracks, ended, ending, radars, next_track_id })
}

pub fn read_picture_header(bytes: &[u8]) -> Result<PictureHeader, DecodeError> {
    PictureHeader::read(&mut BitReader::new(Sections::new(bytes)?.take_section()?))
}

/// Loads the reference counts of the source lists into the cache. Plain loads overlap their cache
/// misses, whereas the atomic increments of `Arc::clone` would wait for one at a time.
fn prefetch_sources(tracks: &[Track]) {
    black_box(tracks.iter().fold(0, |bits, track| bits | Arc::strong_count(&track.sources)));
}

fn append_section(bytes: &mut Vec<u8>, write_contents: impl FnOnce(&mut BitWriter)) {
    bytes.extend([0; 4]);
    let start = bytes.len();
    let mut writer = BitWriter::new(std::mem::take(bytes));
    write_contents(&mut writer);
    *bytes = writer.finish();
    let length = (bytes.len() - start) as u32;
    bytes[start - 4..start].copy_from_slice(&length.to_le_bytes());
}

/// The unread sections of an encoded picture.
struct Sections<'a>(&'a [u8]);

impl<'a> Sections<'a> {
    fn new(bytes: &'a [u8]) -> Result<Self, DecodeError> {
        match bytes.split_first() {
            None => Err(DecodeError::Truncated),
            Some((&PICTURE_FORMAT_VERSION, sections)) => Ok(Self(sections)),
            Some((&version, _)) => Err(DecodeError::UnsupportedVersion(version)),
        }
    }

    fn take_section(&mut self) -> Result<&'a [u8], DecodeError> {
        let (length, rest) = self.0.split_first_chunk().ok_or(DecodeError::Truncated)?;
        let length = u32::from_le_bytes(*length) as usize;
        let (section, rest) = rest.split_at_checked(length).ok_or(DecodeError::Truncated)?;
        self.0 = rest;
        Ok(section)
    }
}
