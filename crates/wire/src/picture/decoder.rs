//! Decodes a picture, into a new list of tracks or into that of its base.

use std::{hint::black_box, mem, sync::Arc};

use rayon::prelude::*;
use trackmesh_types::{Annotations, ControlState, Picture, RootState, Roster, Track, TrackId};

use super::{
    alignment::{IdEdit, Provenance},
    block::{Block, TRACKS_PER_BLOCK, create_blank_track},
    encoder::MIN_PARALLEL_TRACK_COUNT,
    header::{Outline, PictureHeader},
    optional, radars,
    sections::Sections,
};
use crate::{DecodeError, bits::BitReader};

/// The least work that is handed to another thread.
const MIN_BLOCKS_PER_JOB: usize = 4;

/// Decodes a picture. A delta needs the `base` that it was encoded against; a keyframe ignores it.
pub fn decode_picture(bytes: &[u8], base: Option<&Picture>) -> Result<Picture, DecodeError> {
    let (mut decoder, mut picture, edit) = Decoder::read_outline(bytes, base)?;
    let base_tracks = base.map_or(&[][..], |base| &base.tracks[..edit.base_length]);
    picture.tracks.reserve_exact(edit.count_items());
    let mut prefetched_count = 0;
    for provenance in edit.trace_items() {
        let mut track = match provenance {
            Provenance::Kept(index) => {
                if index >= prefetched_count {
                    prefetched_count = (index + TRACKS_PER_BLOCK).min(base_tracks.len());
                    prefetch_sources(&base_tracks[index..prefetched_count]);
                }
                base_tracks[index].clone()
            }
            Provenance::Inserted(index) => decoder.create_track(edit.inserted_ids[index]),
        };
        decoder.update_track(&mut track)?;
        picture.tracks.push(track);
    }
    decoder.finish_picture(picture)
}

/// Equals `decode_picture`, but updates the tracks of `base` in place. That allocates no list and
/// does not touch the sources of a track unless they have changed.
pub fn decode_picture_in_place(bytes: &[u8], mut base: Picture) -> Result<Picture, DecodeError> {
    let (mut decoder, mut picture, edit) = Decoder::read_outline(bytes, Some(&base))?;
    let mut tracks = mem::take(&mut base.tracks);
    tracks.truncate(edit.base_length);
    // New IDs are the largest, so few tracks follow the first insertion and have to make room.
    let mut provenances = edit.trace_items().peekable();
    let suffix = tracks.split_off(edit.find_first_insertion());
    let mut kept_count = 0;
    loop {
        let start = kept_count;
        while kept_count < start + TRACKS_PER_BLOCK
            && let Some(&Provenance::Kept(index)) = provenances.peek()
        {
            tracks.swap(kept_count, index);
            kept_count += 1;
            provenances.next();
        }
        if kept_count == start {
            break;
        }
        decoder.update_block(&mut tracks[start..kept_count])?;
    }
    tracks.truncate(kept_count);
    let suffix_start = edit.base_length - suffix.len();
    for provenance in provenances {
        let mut track = match provenance {
            Provenance::Kept(index) => suffix[index - suffix_start].clone(),
            Provenance::Inserted(index) => decoder.create_track(edit.inserted_ids[index]),
        };
        decoder.update_track(&mut track)?;
        tracks.push(track);
    }
    picture.tracks = tracks;
    decoder.finish_picture(picture)
}

/// Equals `decode_picture_in_place`, and uses the current pool if `base` is large.
pub fn decode_log_entry(bytes: &[u8], base: Picture) -> Result<Picture, DecodeError> {
    match base.tracks.len() < MIN_PARALLEL_TRACK_COUNT {
        true => decode_picture_in_place(bytes, base),
        false => decode_picture_in_parallel(bytes, base),
    }
}

/// Equals `decode_picture_in_place`, but edits the list first, and then decodes its blocks on the
/// threads of the current pool.
pub fn decode_picture_in_parallel(bytes: &[u8], mut base: Picture) -> Result<Picture, DecodeError> {
    let (mut decoder, picture, edit) = Decoder::read_outline(bytes, Some(&base))?;
    let mut tracks = mem::take(&mut base.tracks);
    tracks.truncate(edit.base_length);
    let suffix_start = edit.find_first_insertion();
    let suffix = tracks.split_off(suffix_start);
    let mut provenances = edit.trace_items().peekable();
    let mut base_indexes = (0..).map(Provenance::Kept);
    tracks.retain(|_| {
        let kept = base_indexes.next();
        provenances.next_if(|&provenance| Some(provenance) == kept).is_some()
    });
    tracks.extend(provenances.map(|provenance| match provenance {
        Provenance::Kept(index) => suffix[index - suffix_start].clone(),
        Provenance::Inserted(index) => decoder.create_track(edit.inserted_ids[index]),
    }));
    let sections = tracks.chunks(TRACKS_PER_BLOCK).map(|_| decoder.sections.take_section());
    let sections = sections.collect::<Result<Vec<_>, _>>()?;
    let (version, elapsed_cycles) = (decoder.sections.version, decoder.elapsed_cycles);
    let blocks = tracks.par_chunks_mut(TRACKS_PER_BLOCK).zip(sections);
    let decode_blocks = || {
        let blocks = blocks.with_min_len(MIN_BLOCKS_PER_JOB);
        blocks.try_for_each_init(Block::default, |block, (tracks, section)| {
            block.parse(section, tracks.len(), version)?;
            block.prefetch_edited_sources(tracks);
            tracks.iter_mut().try_for_each(|track| block.update_track(track, elapsed_cycles))
        })
    };
    let (picture, result) = rayon::join(|| decoder.finish_picture(picture), decode_blocks);
    result.and(picture).map(|picture| Picture { tracks, ..picture })
}

/// Loads the reference counts of the source lists into the cache. Plain loads overlap their cache
/// misses, whereas the atomic increments of `Arc::clone` would wait for one at a time.
fn prefetch_sources(tracks: &[Track]) {
    black_box(tracks.iter().fold(0, |bits, track| bits | Arc::strong_count(&track.sources)));
}

struct Decoder<'a> {
    sections: Sections<'a>,
    block: Block,
    blank_track: Track,
    base_roster: Roster,
    base_annotations: Annotations,
    base_control_state: ControlState,
    base_root_state: RootState,
    elapsed_cycles: u32,
    decoded_count: usize,
    track_count: usize,
}

impl<'a> Decoder<'a> {
    /// Also returns the picture without its tracks, and the edit of the list of tracks.
    fn read_outline(
        bytes: &'a [u8],
        base: Option<&Picture>,
    ) -> Result<(Self, Picture, IdEdit), DecodeError> {
        let mut sections = Sections::new(bytes)?;
        let Outline { header, previous_cycle, next_track_id, ended, track_edit } =
            Outline::read(&mut BitReader::new(sections.take_section()?), sections.version)?;
        let base = match (header.base_cycle, base) {
            (None, _) => None,
            (Some(cycle), Some(base)) if base.cycle == cycle => Some(base),
            (Some(_), _) => return Err(DecodeError::InvalidField("base cycle")),
        };
        let (base_track_count, base_radars) =
            base.map_or((0, &[][..]), |base| (base.tracks.len(), &base.radars));
        if track_edit.base_length != base_track_count {
            return Err(DecodeError::InvalidField("base track count"));
        }
        let elapsed_cycles = header.count_elapsed_cycles();
        let radar_reader = &mut BitReader::new(sections.take_section()?);
        let radars =
            radars::read_radars(radar_reader, base_radars, elapsed_cycles, sections.version)?;
        let PictureHeader {
            cycle, time, is_time_confirmed, scope, epoch, has_epoch_conflict, ..
        } = header;
        let (tracks, ending) = (Vec::new(), Vec::new());
        let picture = Picture {
            cycle,
            time,
            is_time_confirmed,
            previous_cycle,
            scope,
            network_id: 0,
            epoch,
            has_epoch_conflict,
            tracks,
            ended,
            ending,
            radars,
            roster: Roster::default(),
            unlocated_beacons: Vec::new(),
            annotations: Annotations::default(),
            control_state: ControlState::default(),
            root_state: RootState::default(),
            next_track_id,
        };
        let (block, track_count) = (Block::default(), track_edit.count_items());
        let decoder = Self {
            sections,
            block,
            blank_track: create_blank_track(TrackId(0)),
            base_roster: base.map(|base| base.roster.clone()).unwrap_or_default(),
            base_annotations: base.map(|base| base.annotations.clone()).unwrap_or_default(),
            base_control_state: base.map(|base| base.control_state.clone()).unwrap_or_default(),
            base_root_state: base.map(|base| base.root_state.clone()).unwrap_or_default(),
            elapsed_cycles,
            decoded_count: 0,
            track_count,
        };
        Ok((decoder, picture, track_edit))
    }

    /// Returns the base of a track that the base picture lacks.
    fn create_track(&self, id: u64) -> Track {
        Track { id: TrackId(id), ..self.blank_track.clone() }
    }

    fn parse_block(&mut self) -> Result<(), DecodeError> {
        let row_count = (self.track_count - self.decoded_count).min(TRACKS_PER_BLOCK);
        self.block.parse(self.sections.take_section()?, row_count, self.sections.version)
    }

    /// Equals `update_track` for each of `tracks`, which are the first of a block.
    fn update_block(&mut self, tracks: &mut [Track]) -> Result<(), DecodeError> {
        self.parse_block()?;
        self.block.prefetch_edited_sources(tracks);
        self.decoded_count += tracks.len();
        tracks.iter_mut().try_for_each(|track| self.block.update_track(track, self.elapsed_cycles))
    }

    /// Turns the base of the next track into that track.
    #[inline(always)]
    fn update_track(&mut self, track: &mut Track) -> Result<(), DecodeError> {
        if self.decoded_count.is_multiple_of(TRACKS_PER_BLOCK) {
            self.parse_block()?;
        }
        self.decoded_count += 1;
        self.block.update_track(track, self.elapsed_cycles)
    }

    fn finish_picture(self, mut picture: Picture) -> Result<Picture, DecodeError> {
        optional::read_optional_sections(
            self.sections,
            &mut picture,
            &self.base_roster,
            &self.base_annotations,
            &self.base_control_state,
            &self.base_root_state,
            self.elapsed_cycles,
        )?;
        Ok(picture)
    }
}
