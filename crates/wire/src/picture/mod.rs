//! The lossless picture encoding of the log, the client stream and radio transfers.
//!
//! A version byte precedes length-prefixed sections: the outline, the radars, one section for each
//! block of tracks, and the ending tracks if there are any. `docs/archive-format.md` specifies them.

mod alignment;
mod block;
mod column;
mod cursor;
mod decoder;
mod header;
mod radars;
#[cfg(any(test, feature = "samples"))]
mod sample;
#[cfg(test)]
mod tests;

use trackmesh_types::{Picture, TrackId};

#[cfg(any(test, feature = "samples"))]
pub use self::sample::generate_sample_picture;
use self::{
    alignment::Provenance,
    block::{Block, TRACKS_PER_BLOCK, create_blank_track},
    header::Outline,
};
pub use self::{
    cursor::TrackCursor,
    decoder::{decode_picture, decode_picture_in_place},
    header::PictureHeader,
};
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

pub fn read_picture_header(bytes: &[u8]) -> Result<PictureHeader, DecodeError> {
    PictureHeader::read(&mut BitReader::new(Sections::new(bytes)?.take_section()?))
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
