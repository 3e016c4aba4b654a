//! A block of consecutive tracks, stored as columns of residuals against dead reckoning.
//!
//! A block can be parsed without the base picture, so one track decodes from its own base alone.

use std::{hint::black_box, sync::Arc};

use trackmesh_types::{Domain, FixedPoint, Source, Track, TrackId, TrackOrigin};

use super::{
    alignment::{
        Alignment, MAX_LIST_LENGTH, Provenance, convert_gaps_to_indexes, convert_indexes_to_gaps,
        read_list_length, trace_items,
    },
    column::{decode_residual, encode_residual, read_column, write_column},
    identity::IdentityEdit,
    sections::Version,
    source_list::SourceCoding,
};
use crate::{
    DecodeError,
    bits::{BitReader, BitWriter},
};

pub const TRACKS_PER_BLOCK: usize = 256;

const EAST_VELOCITY: usize = 0;
const NORTH_VELOCITY: usize = 1;
const LATITUDE: usize = 2;
const LONGITUDE: usize = 3;
const ALTITUDE: usize = 4;
const ACCURACY: usize = 5;
const AGE: usize = 6;
const FLAGS: usize = 7;
const REMOVED_SOURCE_COUNT: usize = 8;
const INSERTED_SOURCE_COUNT: usize = 9;
/// `observation_age_s` minus `age_cycles`. Version 1 lacks this column and those after it.
const OBSERVATION_LAG: usize = 10;
const VELOCITY_REMAINDERS: [usize; 2] = [11, 12];
const COLUMN_COUNT: usize = 13;

const AIR_DOMAIN_CHANGED: u64 = 1;
const ALTITUDE_PRESENCE_CHANGED: u64 = 2;
const SPLIT_FROM: u64 = 4;
const REPLACES: u64 = 8;
const IDENTITY_CHANGED: u64 = 16;
const UNKNOWN_DOMAIN_CHANGED: u64 = 32;
const POSSIBLY_CHANGED: u64 = 64;

/// Returns the base of a track that the base picture lacks.
pub fn create_blank_track(id: TrackId) -> Track {
    Track {
        id,
        domain: Domain::Surface,
        position: FixedPoint::default(),
        velocity_dm_s: [0, 0],
        velocity_remainder: [0; 2],
        altitude_m: None,
        accuracy_m: 0,
        age_cycles: 0,
        observation_age_s: 0,
        // All threads would contend for the one reference count of `Arc::default`.
        sources: Arc::from([]),
        origin: None,
        possibly: Box::default(),
        identity: None,
    }
}

/// Returns the predicted latitude and longitude, from the mean of the old and the new velocity.
///
/// Only basic IEEE 754 operations occur, so every machine computes the same prediction.
#[inline]
fn predict_position(base: &Track, velocity_dm_s: [i16; 2], elapsed_cycles: u32) -> [i64; 2] {
    const DECIMETRES_PER_UNIT: f32 = 11.13;
    const RADIANS_PER_UNIT: f32 = 1.745_329_3e-7;
    let scale = elapsed_cycles as f32 * (0.5 / DECIMETRES_PER_UNIT);
    let compute_offset = |axis: usize| {
        (f32::from(base.velocity_dm_s[axis]) + f32::from(velocity_dm_s[axis])) * scale
    };
    let (east, north) = (compute_offset(0), compute_offset(1));
    let latitude = base.position.lat_e5 as f32 * RADIANS_PER_UNIT;
    let square = latitude * latitude;
    let cosine = 1.0 + square * (-0.5 + square * (1.0 / 24.0 - square * (1.0 / 750.0)));
    [
        i64::from(base.position.lat_e5) + i64::from(north as i32),
        i64::from(base.position.lon_e5) + i64::from((east / cosine.max(0.01)) as i32),
    ]
}

/// A fresh track is predicted to stay fresh, and a stale one to stay stale.
#[inline]
pub fn predict_age(base_age_cycles: u32, elapsed_cycles: u32) -> i64 {
    if base_age_cycles == 0 { 0 } else { base_age_cycles.saturating_add(elapsed_cycles).into() }
}

#[inline]
fn compute_observation_lag_s(track: &Track) -> i64 {
    i64::from(track.observation_age_s) - i64::from(track.age_cycles)
}

/// The flags of two domains differ in those that a change between them sets.
#[inline]
fn get_domain_flags(domain: Domain) -> u64 {
    match domain {
        Domain::Surface => 0,
        Domain::Air => AIR_DOMAIN_CHANGED,
        Domain::Unknown => UNKNOWN_DOMAIN_CHANGED,
    }
}

#[derive(Debug, Default)]
pub struct Block {
    source_coding: SourceCoding,
    /// One value for each track.
    columns: [Vec<u64>; COLUMN_COUNT],
    /// The edits of all tracks in order, as gaps.
    source_edits: Alignment,
    inserted_sources: Vec<Source>,
    origin_ids: Vec<u64>,
    identity_edits: Vec<IdentityEdit>,
    possibly_lists: Vec<Box<[TrackId]>>,
    cursor: Cursor,
    /// Replaced source lists by length. Unlike the allocator's free blocks, they are in the cache.
    spare_lists: [Vec<Arc<[Source]>>; 32],
}

/// The offsets of the next track to decode.
#[derive(Debug, Default)]
struct Cursor {
    row: usize,
    removed_offset: usize,
    inserted_offset: usize,
    origin_offset: usize,
    identity_offset: usize,
    possibly_offset: usize,
}

impl Block {
    pub fn new(source_coding: SourceCoding) -> Self {
        Self { source_coding, ..Self::default() }
    }

    #[inline]
    pub fn push_track(&mut self, track: &Track, base: &Track, elapsed_cycles: u32) {
        let [latitude, longitude] = predict_position(base, track.velocity_dm_s, elapsed_cycles);
        let mut row = [0; COLUMN_COUNT];
        row[EAST_VELOCITY] = encode_residual(track.velocity_dm_s[0], base.velocity_dm_s[0].into());
        row[NORTH_VELOCITY] = encode_residual(track.velocity_dm_s[1], base.velocity_dm_s[1].into());
        for (axis, column) in VELOCITY_REMAINDERS.into_iter().enumerate() {
            row[column] = encode_residual(
                track.velocity_remainder[axis],
                base.velocity_remainder[axis].into(),
            );
        }
        row[LATITUDE] = encode_residual(track.position.lat_e5, latitude);
        row[LONGITUDE] = encode_residual(track.position.lon_e5, longitude);
        row[ALTITUDE] =
            encode_residual(track.altitude_m.unwrap_or(0), base.altitude_m.unwrap_or(0).into());
        row[ACCURACY] = encode_residual(track.accuracy_m, base.accuracy_m.into());
        row[AGE] = encode_residual(track.age_cycles, predict_age(base.age_cycles, elapsed_cycles));
        row[OBSERVATION_LAG] =
            encode_residual(compute_observation_lag_s(track), compute_observation_lag_s(base));
        row[FLAGS] = (get_domain_flags(track.domain) ^ get_domain_flags(base.domain))
            | (u64::from(track.altitude_m.is_some() != base.altitude_m.is_some())
                * ALTITUDE_PRESENCE_CHANGED);
        if let Some(origin) = track.origin {
            let (flag, id) = match origin {
                TrackOrigin::SplitFrom(id) => (SPLIT_FROM, id),
                TrackOrigin::Replaces(id) => (REPLACES, id),
            };
            row[FLAGS] |= flag;
            self.origin_ids.push(id.0);
        }
        if let Some(edit) = IdentityEdit::compute(&track.identity, &base.identity) {
            row[FLAGS] |= IDENTITY_CHANGED;
            self.identity_edits.push(edit);
        }
        if track.possibly != base.possibly {
            row[FLAGS] |= POSSIBLY_CHANGED;
            self.possibly_lists.push(track.possibly.clone());
        }
        if !Arc::ptr_eq(&track.sources, &base.sources) {
            [row[REMOVED_SOURCE_COUNT], row[INSERTED_SOURCE_COUNT]] =
                self.push_source_edit(&track.sources, &base.sources);
        }
        for (column, value) in self.columns.iter_mut().zip(row) {
            column.push(value);
        }
    }

    /// Returns the numbers of removed and of inserted sources.
    fn push_source_edit(&mut self, sources: &[Source], base: &[Source]) -> [u64; 2] {
        let edits = &mut self.source_edits;
        let (removed_offset, inserted_offset) = (edits.removed.len(), edits.inserted.len());
        edits.append_edit(base, sources, |&source| source);
        let inserted = &mut edits.inserted[inserted_offset..];
        self.inserted_sources.extend(inserted.iter().map(|&index| sources[index as usize]));
        [&mut edits.removed[removed_offset..], inserted].map(|indexes| {
            convert_indexes_to_gaps(indexes);
            indexes.len() as u64
        })
    }

    /// Writes the pushed tracks, and empties the block.
    pub fn flush(&mut self, writer: &mut BitWriter) {
        let Alignment { removed, inserted } = &mut self.source_edits;
        let lists = [&mut self.origin_ids, removed, inserted];
        for column in self.columns.iter_mut().chain(lists) {
            write_column(writer, column);
            column.clear();
        }
        self.source_coding.write_sources(writer, &self.inserted_sources);
        self.inserted_sources.clear();
        self.identity_edits.drain(..).for_each(|edit| edit.write(writer));
        for ids in self.possibly_lists.drain(..) {
            writer.write_exp_golomb(ids.len() as u64);
            ids.iter().for_each(|id| writer.write_exp_golomb(id.0));
        }
    }

    /// Replaces this block with the `track_count` tracks that `bytes` hold.
    pub fn parse(
        &mut self,
        bytes: &[u8],
        track_count: usize,
        version: Version,
    ) -> Result<(), DecodeError> {
        let reader = &mut BitReader::new(bytes);
        for (index, column) in self.columns.iter_mut().enumerate() {
            if version == Version::One && index >= OBSERVATION_LAG {
                *column = vec![0; track_count];
            } else {
                read_column(reader, track_count, column)?;
            }
        }
        let [removed_count, inserted_count] = [REMOVED_SOURCE_COUNT, INSERTED_SOURCE_COUNT]
            .map(|column| self.columns[column].iter().fold(0u64, |a, &b| a.saturating_add(b)));
        if removed_count > MAX_LIST_LENGTH as u64 || inserted_count > bytes.len() as u64 * 8 {
            return Err(DecodeError::InvalidField("source count"));
        }
        let origin_count = self.columns[FLAGS].iter().filter(|&&flags| has_origin(flags)).count();
        read_column(reader, origin_count, &mut self.origin_ids)?;
        read_column(reader, removed_count as usize, &mut self.source_edits.removed)?;
        read_column(reader, inserted_count as usize, &mut self.source_edits.inserted)?;
        self.inserted_sources.clear();
        self.source_coding.read_sources(
            reader,
            inserted_count as usize,
            &mut self.inserted_sources,
        )?;
        self.identity_edits.clear();
        for _ in self.columns[FLAGS].iter().filter(|&flags| flags & IDENTITY_CHANGED != 0) {
            self.identity_edits.push(IdentityEdit::read(reader, version)?);
        }
        self.possibly_lists.clear();
        for _ in self.columns[FLAGS].iter().filter(|&flags| flags & POSSIBLY_CHANGED != 0) {
            let ids = (0..read_list_length(reader)?).map(|_| reader.read_exp_golomb().map(TrackId));
            self.possibly_lists.push(ids.collect::<Result<_, _>>()?);
        }
        self.cursor = Cursor::default();
        Ok(())
    }

    /// Loads the source lists that the parsed block edits, so that their cache misses overlap.
    pub fn prefetch_edited_sources(&self, tracks: &[Track]) {
        // A branch for each row would be mispredicted, which discards the loads that follow it.
        let (mut rows, mut row_count) = ([0; TRACKS_PER_BLOCK], 0);
        let counts =
            self.columns[REMOVED_SOURCE_COUNT].iter().zip(&self.columns[INSERTED_SOURCE_COUNT]);
        for (row, (removed_count, inserted_count)) in counts.take(tracks.len()).enumerate() {
            rows[row_count] = row;
            row_count += usize::from(removed_count | inserted_count != 0);
        }
        black_box(rows[..row_count].iter().fold(0, |bits, &row| {
            let sources = &tracks[row].sources;
            bits | Arc::strong_count(sources) | sources.last().map_or(0, |last| last.number.into())
        }));
    }

    /// Moves past the next parsed track.
    #[inline]
    pub fn skip_track(&mut self) {
        let cursor = &mut self.cursor;
        cursor.removed_offset += self.columns[REMOVED_SOURCE_COUNT][cursor.row] as usize;
        cursor.inserted_offset += self.columns[INSERTED_SOURCE_COUNT][cursor.row] as usize;
        cursor.origin_offset += usize::from(has_origin(self.columns[FLAGS][cursor.row]));
        cursor.identity_offset +=
            usize::from(self.columns[FLAGS][cursor.row] & IDENTITY_CHANGED != 0);
        cursor.possibly_offset +=
            usize::from(self.columns[FLAGS][cursor.row] & POSSIBLY_CHANGED != 0);
        cursor.row += 1;
    }

    /// Turns `track` from the base of the next parsed track into that track.
    #[inline(always)]
    pub fn update_track(
        &mut self,
        track: &mut Track,
        elapsed_cycles: u32,
    ) -> Result<(), DecodeError> {
        let row = self.cursor.row;
        let (removed_count, inserted_count, flags) = (
            self.columns[REMOVED_SOURCE_COUNT][row],
            self.columns[INSERTED_SOURCE_COUNT][row],
            self.columns[FLAGS][row],
        );
        let decode =
            |column: usize, prediction| decode_residual(self.columns[column][row], prediction);
        let velocity_dm_s = [
            decode(EAST_VELOCITY, track.velocity_dm_s[0].into()) as i16,
            decode(NORTH_VELOCITY, track.velocity_dm_s[1].into()) as i16,
        ];
        let [latitude, longitude] = predict_position(track, velocity_dm_s, elapsed_cycles);
        track.position = FixedPoint {
            lat_e5: decode(LATITUDE, latitude) as i32,
            lon_e5: decode(LONGITUDE, longitude) as i32,
        };
        track.velocity_dm_s = velocity_dm_s;
        for (remainder, column) in track.velocity_remainder.iter_mut().zip(VELOCITY_REMAINDERS) {
            *remainder = decode(column, (*remainder).into()) as i8;
        }
        let has_altitude = track.altitude_m.is_some() != (flags & ALTITUDE_PRESENCE_CHANGED != 0);
        let altitude_m = decode(ALTITUDE, track.altitude_m.unwrap_or(0).into()) as i32;
        track.altitude_m = has_altitude.then_some(altitude_m);
        track.accuracy_m = decode(ACCURACY, track.accuracy_m.into()) as u32;
        let observation_lag_s = decode(OBSERVATION_LAG, compute_observation_lag_s(track));
        track.age_cycles = decode(AGE, predict_age(track.age_cycles, elapsed_cycles)) as u32;
        track.observation_age_s = track.age_cycles.wrapping_add(observation_lag_s as u32);
        track.origin = None;
        if removed_count | inserted_count | flags == 0 {
            self.cursor.row += 1;
            return Ok(());
        }
        let domain_flags = get_domain_flags(track.domain) ^ flags;
        track.domain = match domain_flags & (AIR_DOMAIN_CHANGED | UNKNOWN_DOMAIN_CHANGED) {
            0 => Domain::Surface,
            AIR_DOMAIN_CHANGED => Domain::Air,
            UNKNOWN_DOMAIN_CHANGED => Domain::Unknown,
            _ => return Err(DecodeError::InvalidField("domain")),
        };
        if flags & POSSIBLY_CHANGED != 0 {
            track.possibly = self.possibly_lists[self.cursor.possibly_offset].clone();
        }
        track.origin = has_origin(flags).then(|| {
            let id = TrackId(self.origin_ids[self.cursor.origin_offset]);
            if flags & REPLACES != 0 {
                TrackOrigin::Replaces(id)
            } else {
                TrackOrigin::SplitFrom(id)
            }
        });
        if flags & IDENTITY_CHANGED != 0 {
            self.identity_edits[self.cursor.identity_offset].apply_to(&mut track.identity);
        }
        if removed_count | inserted_count != 0 {
            self.apply_source_edit(
                &mut track.sources,
                removed_count as usize,
                inserted_count as usize,
            )?;
        }
        self.skip_track();
        Ok(())
    }

    fn apply_source_edit(
        &mut self,
        base: &mut Arc<[Source]>,
        removed_count: usize,
        inserted_count: usize,
    ) -> Result<(), DecodeError> {
        let Cursor { removed_offset, inserted_offset, .. } = self.cursor;
        let removed = &mut self.source_edits.removed[removed_offset..][..removed_count];
        convert_gaps_to_indexes(removed, base.len())?;
        let length = base.len() - removed_count + inserted_count;
        let inserted = &mut self.source_edits.inserted[inserted_offset..][..inserted_count];
        convert_gaps_to_indexes(inserted, length)?;
        let get_source = |provenance| match provenance {
            Provenance::Kept(index) => base[index],
            Provenance::Inserted(index) => self.inserted_sources[inserted_offset + index],
        };
        let sources = trace_items(removed, inserted, length).map(get_source);
        let list = match self.spare_lists.get_mut(length).and_then(Vec::pop) {
            Some(mut list) => {
                Arc::make_mut(&mut list).iter_mut().zip(sources).for_each(|(old, new)| *old = new);
                list
            }
            None => sources.collect(),
        };
        let old_list = std::mem::replace(base, list);
        if let Some(spare_lists) = self.spare_lists.get_mut(old_list.len())
            && spare_lists.len() < TRACKS_PER_BLOCK
            && Arc::strong_count(&old_list) == 1
        {
            spare_lists.push(old_list);
        }
        Ok(())
    }
}

#[inline]
fn has_origin(flags: u64) -> bool {
    flags & (SPLIT_FROM | REPLACES) != 0
}
