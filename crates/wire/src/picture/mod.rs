//! The lossless picture encoding of the log, the client stream and radio transfers.
//!
//! A version byte precedes length-prefixed sections: the outline, the radars, one section for each
//! block of tracks, and tagged optional sections. `docs/archive-format.md` specifies them.

mod alignment;
mod block;
mod column;
mod cursor;
mod decoder;
mod header;
mod optional;
mod radars;
mod roster;
#[cfg(any(test, feature = "samples"))]
mod sample;
mod sections;
mod subset;
#[cfg(test)]
mod tests;

use trackmesh_types::{Picture, TrackId};

#[cfg(any(test, feature = "samples"))]
pub use self::sample::generate_sample_picture;
use self::{
    alignment::Provenance,
    block::{Block, TRACKS_PER_BLOCK, create_blank_track},
    header::Outline,
    sections::{Sections, Version, append_section},
};
pub use self::{
    cursor::TrackCursor,
    decoder::{decode_picture, decode_picture_in_parallel, decode_picture_in_place},
    header::PictureHeader,
    subset::SubsetEncoder,
};
use crate::{DecodeError, bits::BitReader};

/// Encodes `picture` as a delta against `base`, or as a keyframe if there is none.
///
/// Any picture is a valid base, and the nearer it is, the shorter the result.
pub fn encode_picture(picture: &Picture, base: Option<&Picture>) -> Vec<u8> {
    let (base_tracks, base_radars) =
        base.map_or((&[][..], &[][..]), |base| (&base.tracks, &base.radars));
    let outline = Outline::compute(picture, base);
    let elapsed_cycles = outline.header.count_elapsed_cycles();
    let mut bytes = Vec::with_capacity(64 + 5 * picture.tracks.len());
    bytes.push(Version::CURRENT as u8);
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
    optional::append_optional_sections(&mut bytes, picture, base, elapsed_cycles);
    bytes
}

pub fn read_picture_header(bytes: &[u8]) -> Result<PictureHeader, DecodeError> {
    let mut sections = Sections::new(bytes)?;
    PictureHeader::read(&mut BitReader::new(sections.take_section()?), sections.version)
}
