//! Encodes a picture, by itself or against a base.

use std::{hint::black_box, sync::Arc};

use rayon::prelude::*;
use trackmesh_types::{Picture, RootState, Track, TrackId};

use super::{
    access_state::write_access_state,
    alignment::{IdEdit, Provenance},
    block::{Block, TRACKS_PER_BLOCK, create_blank_track},
    header::Outline,
    optional, radars,
    root_state::write_root_state,
    sections::{Sections, Version, append_section, append_tagged_sections},
};
use crate::{DecodeError, bits::BitReader};

/// A smaller picture is done before other threads have woken.
pub const MIN_PARALLEL_TRACK_COUNT: usize = 10_000;
/// A part and its base stay in the cache of one core, from their alignment to their encoding.
const TRACKS_PER_PART: usize = 4 * TRACKS_PER_BLOCK;
/// Bounds the wait for the last thread.
const MAX_PARTS_PER_JOB: usize = 2;

/// Encodes `picture` as a delta against `base`, or as a keyframe if there is none.
///
/// The result lacks the root state. Any picture is a valid base, and the nearer it is, the shorter the result.
pub fn encode_picture(picture: &Picture, base: Option<&Picture>) -> Vec<u8> {
    encode_with_suffix(picture, base, |_| {})
}

/// Returns the output of `encode_picture`, followed by the root state if `picture` has one.
pub fn encode_log_entry(picture: &Picture, base: Option<&Picture>) -> Vec<u8> {
    let (state, empty_state) = (&picture.root_state, RootState::default());
    let base_state = base.map_or(&empty_state, |base| &base.root_state);
    encode_with_suffix(picture, base, |bytes| {
        if !state.is_empty() {
            append_section(bytes, |writer| write_root_state(writer, state, base_state));
        }
        if !state.access.is_empty() {
            append_section(bytes, |writer| {
                write_access_state(writer, &state.access, &base_state.access)
            });
        }
    })
}

fn encode_with_suffix(
    picture: &Picture,
    base: Option<&Picture>,
    append_suffix: impl FnOnce(&mut Vec<u8>) + Send,
) -> Vec<u8> {
    let (base_tracks, base_radars) =
        base.map_or((&[][..], &[][..]), |base| (&base.tracks, &base.radars));
    let mut outline = Outline::without_tracks(picture, base);
    let elapsed_cycles = outline.header.count_elapsed_cycles();
    let encode_other_sections = || {
        let [mut radar_bytes, mut trailing_bytes] = [Vec::new(), Vec::new()];
        append_section(&mut radar_bytes, |writer| {
            radars::write_radars(writer, &picture.radars, base_radars, elapsed_cycles);
        });
        optional::append_optional_sections(&mut trailing_bytes, picture, base, elapsed_cycles);
        append_suffix(&mut trailing_bytes);
        [radar_bytes, trailing_bytes]
    };
    let list_parts = || split_into_parts(&picture.tracks, base_tracks);
    let encode = |block: &mut Block, part| encode_part(block, part, elapsed_cycles);
    let ([radar_bytes, trailing_bytes], parts): (_, Vec<_>) =
        if picture.tracks.len() < MIN_PARALLEL_TRACK_COUNT {
            let mut block = Block::default();
            let parts = list_parts().into_iter().map(|part| encode(&mut block, part));
            (encode_other_sections(), parts.collect())
        } else {
            rayon::join(encode_other_sections, || {
                let parts = list_parts().into_par_iter().with_max_len(MAX_PARTS_PER_JOB);
                parts.map_init(Block::default, encode).collect()
            })
        };
    parts.iter().for_each(|(edit, _)| outline.track_edit.append_part(edit));
    let mut outline_bytes = vec![Version::CURRENT as u8];
    append_section(&mut outline_bytes, |writer| outline.write(writer));
    let blocks = parts.iter().map(|(_, bytes)| bytes);
    let sections = [&outline_bytes, &radar_bytes].into_iter().chain(blocks);
    Vec::from_iter(sections.chain([&trailing_bytes]).map(Vec::as_slice)).concat()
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

/// Returns consecutive slices of `tracks`, each with the slice of `base_tracks` that has its range of
/// IDs. The slices cover both lists, also if those are not sorted.
fn split_into_parts<'a>(
    mut tracks: &'a [Track],
    mut base_tracks: &'a [Track],
) -> Vec<[&'a [Track]; 2]> {
    let mut parts = Vec::new();
    while let Some(next_track) = tracks.get(TRACKS_PER_PART) {
        // The index is usually near `TRACKS_PER_PART`, and each distant probe misses the cache.
        let is_earlier = |base_track: &Track| base_track.id < next_track.id;
        let mut end = 2 * TRACKS_PER_PART;
        while base_tracks.get(end).is_some_and(is_earlier) {
            end *= 2;
        }
        let base_length = base_tracks[..end.min(base_tracks.len())].partition_point(is_earlier);
        parts.push([&tracks[..TRACKS_PER_PART], &base_tracks[..base_length]]);
        (tracks, base_tracks) = (&tracks[TRACKS_PER_PART..], &base_tracks[base_length..]);
    }
    parts.push([tracks, base_tracks]);
    parts
}

/// Returns the edit from `base_tracks` to `tracks`, and the sections of the blocks of `tracks`.
fn encode_part(
    block: &mut Block,
    [tracks, base_tracks]: [&[Track]; 2],
    elapsed_cycles: u32,
) -> (IdEdit, Vec<u8>) {
    let edit = IdEdit::compute(base_tracks, tracks, |track| track.id.0);
    let blank_track = create_blank_track(TrackId(0));
    let get_base = |provenance| match provenance {
        Provenance::Kept(index) => &base_tracks[index],
        Provenance::Inserted(_) => &blank_track,
    };
    let rows = Vec::from_iter(tracks.iter().zip(edit.trace_items().map(get_base)));
    let mut bytes = Vec::with_capacity(5 * tracks.len());
    for rows in rows.chunks(TRACKS_PER_BLOCK) {
        prefetch_changed_sources(rows);
        rows.iter().for_each(|(track, base)| block.push_track(track, base, elapsed_cycles));
        append_section(&mut bytes, |writer| block.flush(writer));
    }
    (edit, bytes)
}

/// Loads the source lists that a block compares, so that their cache misses overlap.
fn prefetch_changed_sources(rows: &[(&Track, &Track)]) {
    // A branch for each row would be mispredicted, which discards the loads that follow it.
    let (mut indexes, mut count) = ([0; TRACKS_PER_BLOCK], 0);
    for (index, (track, base)) in rows.iter().enumerate() {
        indexes[count] = index;
        count += usize::from(!Arc::ptr_eq(&track.sources, &base.sources));
    }
    let tracks = indexes[..count].iter().flat_map(|&index| <[_; 2]>::from(rows[index]));
    let ends = tracks.flat_map(|track| [track.sources.first(), track.sources.last()]).flatten();
    black_box(ends.fold(0, |bits, source| bits | source.number));
}
