//! Encodes a picture, by itself or against a base.

use rayon::prelude::*;
use trackmesh_types::{Picture, RootState, Track, TrackId};

use super::{
    access_state::write_access_state,
    alignment::Provenance,
    block::{Block, TRACKS_PER_BLOCK, create_blank_track},
    header::Outline,
    optional, radars,
    root_state::write_root_state,
    sections::{Sections, Version, append_section, append_tagged_sections},
};
use crate::{DecodeError, bits::BitReader};

/// A smaller picture is done before other threads have woken.
pub const MIN_PARALLEL_TRACK_COUNT: usize = 10_000;
const TRACKS_PER_PART: usize = 8 * TRACKS_PER_BLOCK;

/// Encodes `picture` as a delta against `base`, or as a keyframe if there is none.
///
/// The result lacks the root state. Any picture is a valid base, and the nearer it is, the shorter the result.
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
    if picture.tracks.len() < MIN_PARALLEL_TRACK_COUNT {
        let provenances = outline.track_edit.trace_items();
        append_blocks(
            &mut bytes,
            picture.tracks.iter().zip(provenances),
            base_tracks,
            elapsed_cycles,
        );
    } else {
        let provenances: Vec<Provenance> = outline.track_edit.trace_items().collect();
        let encode_part = |(tracks, provenances): (&[Track], &[Provenance])| {
            let mut part = Vec::with_capacity(5 * tracks.len());
            let tracks = tracks.iter().zip(provenances.iter().copied());
            append_blocks(&mut part, tracks, base_tracks, elapsed_cycles);
            part
        };
        let parts = picture.tracks.par_chunks(TRACKS_PER_PART);
        let parts: Vec<_> =
            parts.zip(provenances.par_chunks(TRACKS_PER_PART)).map(encode_part).collect();
        parts.iter().for_each(|part| bytes.extend_from_slice(part));
    }
    optional::append_optional_sections(&mut bytes, picture, base, elapsed_cycles);
    bytes
}

/// Returns the output of `encode_picture`, followed by the root state if `picture` has one.
pub fn encode_log_entry(picture: &Picture, base: Option<&Picture>) -> Vec<u8> {
    let encode_state = || {
        let (mut bytes, empty_state) = (Vec::new(), RootState::default());
        if !picture.root_state.is_empty() {
            let base = base.map_or(&empty_state, |base| &base.root_state);
            append_section(&mut bytes, |writer| {
                write_root_state(writer, &picture.root_state, base)
            });
            let access = &picture.root_state.access;
            if !access.is_empty() {
                append_section(&mut bytes, |writer| {
                    write_access_state(writer, access, &base.access)
                });
            }
        }
        bytes
    };
    let (mut bytes, state_bytes) = match picture.tracks.len() < MIN_PARALLEL_TRACK_COUNT {
        true => (encode_picture(picture, base), encode_state()),
        false => rayon::join(|| encode_picture(picture, base), encode_state),
    };
    bytes.extend(state_bytes);
    bytes
}

/// Removes the control state and the root state from the encoded picture or log entry `bytes`.
pub fn to_client_bytes(bytes: &[u8]) -> Result<Vec<u8>, DecodeError> {
    let mut sections = Sections::new(bytes)?;
    if sections.version == Version::One {
        return Ok(bytes.to_vec());
    }
    let outline = Outline::read(&mut BitReader::new(sections.take_section()?), sections.version)?;
    // The radars precede the blocks.
    for _ in 0..=outline.track_edit.count_items().div_ceil(TRACKS_PER_BLOCK) {
        sections.take_section()?;
    }
    let mut client_bytes = bytes[..bytes.len() - sections.count_remaining_bytes()].to_vec();
    let mut tagged_sections = sections.take_tagged_sections()?;
    tagged_sections.retain(|&(tag, _)| tag != optional::CONTROL_STATE_TAG);
    append_tagged_sections(&mut client_bytes, &tagged_sections);
    Ok(client_bytes)
}

fn append_blocks<'a>(
    bytes: &mut Vec<u8>,
    tracks: impl Iterator<Item = (&'a Track, Provenance)>,
    base_tracks: &[Track],
    elapsed_cycles: u32,
) {
    let (blank_track, mut block) = (create_blank_track(TrackId(0)), Block::default());
    let mut tracks = tracks.peekable();
    while tracks.peek().is_some() {
        for (track, provenance) in tracks.by_ref().take(TRACKS_PER_BLOCK) {
            let base_track = match provenance {
                Provenance::Kept(index) => &base_tracks[index],
                Provenance::Inserted(_) => &blank_track,
            };
            block.push_track(track, base_track, elapsed_cycles);
        }
        append_section(bytes, |writer| block.flush(writer));
    }
}
