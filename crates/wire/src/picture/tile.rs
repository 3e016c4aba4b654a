//! The grid that divides the tracks of a picture, and the encoding of one tile.

use std::{collections::BTreeMap, ops::RangeInclusive};

use trackmesh_types::{BoundingBox, FixedPoint, GeoPoint, Track, TrackId};

use super::{
    alignment::{IdEdit, Provenance},
    block::{Block, TRACKS_PER_BLOCK, create_blank_track},
    checksum::compute_track_checksum,
    sections::Version,
    source_list::SourceCoding,
};
use crate::{
    DecodeError,
    bits::{BitReader, BitWriter},
};

/// A tile spans 0.16° of latitude and 0.33° of longitude, which is 18 km by 18 km at 60°.
const ROW_SHIFT: u32 = 14;
const COLUMN_SHIFT: u32 = 15;
const MAX_LATITUDE_E5: i32 = 9_000_000;
const MAX_LONGITUDE_E5: i32 = 18_000_000;
const COLUMN_COUNT: u32 = ((2 * MAX_LONGITUDE_E5 as u32) >> COLUMN_SHIFT) + 1;

/// Counts the tiles row by row, from the south-west.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TileId(pub u32);

fn to_row(lat_e5: i32) -> u32 {
    (lat_e5.clamp(-MAX_LATITUDE_E5, MAX_LATITUDE_E5) + MAX_LATITUDE_E5) as u32 >> ROW_SHIFT
}

fn to_column(lon_e5: i32) -> u32 {
    (lon_e5.clamp(-MAX_LONGITUDE_E5, MAX_LONGITUDE_E5) + MAX_LONGITUDE_E5) as u32 >> COLUMN_SHIFT
}

impl TileId {
    pub fn from_position(position: FixedPoint) -> Self {
        Self(to_row(position.lat_e5) * COLUMN_COUNT + to_column(position.lon_e5))
    }

    /// Returns the base of a track that has entered this tile, which lies at its centre.
    fn create_base_track(self, id: u64) -> Track {
        let to_centre = |index: u32, shift: u32| ((2 * index + 1) << (shift - 1)) as i32;
        let position = FixedPoint {
            lat_e5: to_centre(self.0 / COLUMN_COUNT, ROW_SHIFT).wrapping_sub(MAX_LATITUDE_E5),
            lon_e5: to_centre(self.0 % COLUMN_COUNT, COLUMN_SHIFT) - MAX_LONGITUDE_E5,
        };
        Track { position, ..create_blank_track(TrackId(id)) }
    }
}

/// The tiles that hold the tracks of an area.
#[derive(Clone, Debug)]
pub struct TileRange {
    rows: RangeInclusive<u32>,
    first_column: u32,
    /// The columns continue across the antimeridian.
    column_count: u32,
}

impl TileRange {
    pub fn from_area(area: &BoundingBox) -> Self {
        // Rounding is monotonic, so the corners bound every quantized position in the area.
        let [south_west, north_east] =
            [(area.south_deg, area.west_deg), (area.north_deg, area.east_deg)]
                .map(|(lat_deg, lon_deg)| FixedPoint::from(GeoPoint { lat_deg, lon_deg }));
        let (first_column, last_column) =
            (to_column(south_west.lon_e5), to_column(north_east.lon_e5));
        let wrap_count = if area.west_deg > area.east_deg { COLUMN_COUNT } else { 0 };
        Self {
            rows: to_row(south_west.lat_e5)..=to_row(north_east.lat_e5),
            first_column,
            column_count: (last_column + wrap_count + 1)
                .saturating_sub(first_column)
                .min(COLUMN_COUNT),
        }
    }

    pub fn contains_tile(&self, TileId(index): TileId) -> bool {
        self.rows.contains(&(index / COLUMN_COUNT))
            && (index % COLUMN_COUNT + COLUMN_COUNT - self.first_column) % COLUMN_COUNT
                < self.column_count
    }

    pub fn count_tiles(&self) -> usize {
        self.rows.clone().count() * self.column_count as usize
    }

    pub fn iterate_tiles(&self) -> impl Iterator<Item = TileId> {
        self.rows.clone().flat_map(move |row| {
            let columns = self.first_column..self.first_column + self.column_count;
            columns.map(move |column| TileId(row * COLUMN_COUNT + column % COLUMN_COUNT))
        })
    }
}

/// Returns the ascending indexes of `tracks` in each tile that has any.
pub fn index_tiles(tracks: &[Track]) -> BTreeMap<TileId, Vec<u32>> {
    let mut tiles = BTreeMap::<_, Vec<_>>::new();
    for (index, track) in (0..).zip(tracks) {
        tiles.entry(TileId::from_position(track.position)).or_default().push(index);
    }
    tiles
}

/// Encodes `tracks` against those that the tile had `elapsed_cycles` earlier. Without any
/// `base_tracks`, the result is a keyframe.
pub fn encode_tile(
    tile: TileId,
    tracks: &[&Track],
    base_tracks: &[&Track],
    elapsed_cycles: u32,
) -> Vec<u8> {
    let edit = IdEdit::compute(base_tracks, tracks, |track| track.id.0);
    let mut writer = BitWriter::new(Vec::new());
    writer.write_bits(compute_track_checksum(tracks.iter().copied()).into(), u32::BITS);
    writer.write_exp_golomb(elapsed_cycles.into());
    edit.write(&mut writer);
    let mut sections = vec![writer.finish()];
    let (blank_track, mut block) =
        (tile.create_base_track(0), Block::new(SourceCoding::Dictionary));
    let mut provenances = edit.trace_items();
    for tracks in tracks.chunks(TRACKS_PER_BLOCK) {
        for (track, provenance) in tracks.iter().zip(&mut provenances) {
            let base_track = match provenance {
                Provenance::Kept(index) => base_tracks[index],
                Provenance::Inserted(_) => &blank_track,
            };
            block.push_track(track, base_track, elapsed_cycles);
        }
        let mut writer = BitWriter::new(Vec::new());
        block.flush(&mut writer);
        sections.push(writer.finish());
    }
    postcard::to_stdvec(&sections).expect("every list has a known length")
}

/// Inverts `encode_tile`. A keyframe ignores `base_tracks`, and a delta fails on other ones than its own.
pub fn decode_tile(
    tile: TileId,
    bytes: &[u8],
    base_tracks: &[Track],
) -> Result<Vec<Track>, DecodeError> {
    let sections: Vec<&[u8]> = postcard::from_bytes(bytes).map_err(|_| DecodeError::Truncated)?;
    let mut sections = sections.into_iter();
    let reader = &mut BitReader::new(sections.next().ok_or(DecodeError::Truncated)?);
    let checksum = reader.read_bits(u32::BITS)? as u32;
    let elapsed_cycles = reader.read_integer("elapsed cycles")?;
    let edit = IdEdit::read(reader)?;
    if ![0, base_tracks.len()].contains(&edit.base_length) {
        return Err(DecodeError::InvalidField("base track count"));
    }
    let mut tracks: Vec<Track> = (edit.trace_items())
        .map(|provenance| match provenance {
            Provenance::Kept(index) => base_tracks[index].clone(),
            Provenance::Inserted(index) => tile.create_base_track(edit.inserted_ids[index]),
        })
        .collect();
    let mut block = Block::new(SourceCoding::Dictionary);
    for tracks in tracks.chunks_mut(TRACKS_PER_BLOCK) {
        let section = sections.next().ok_or(DecodeError::Truncated)?;
        block.parse(section, tracks.len(), Version::CURRENT)?;
        tracks.iter_mut().try_for_each(|track| block.update_track(track, elapsed_cycles))?;
    }
    let is_valid = compute_track_checksum(&tracks) == checksum;
    is_valid.then_some(tracks).ok_or(DecodeError::InvalidField("tile checksum"))
}

#[cfg(test)]
mod tests {
    use proptest::{prelude::*, test_runner::RngSeed};
    use trackmesh_types::Cycle;

    use super::*;
    use crate::generate_sample_picture;

    const TILE: TileId = TileId(1_026_000);

    fn encode_sample(track_count: usize, seed: u64) -> (Vec<u8>, [Vec<Track>; 2]) {
        let base = generate_sample_picture(None, Cycle(100), track_count, seed);
        let picture = generate_sample_picture(Some(&base), Cycle(103), track_count, seed);
        let [tracks, base_tracks] = [&picture, &base].map(|it| Vec::from_iter(&it.tracks));
        (encode_tile(TILE, &tracks, &base_tracks, 3), [base.tracks, picture.tracks])
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn a_tile_round_trips_only_on_its_own_base(track_count in 20..600usize, seed: u64) {
            let (bytes, [mut base, tracks]) = encode_sample(track_count, seed);
            prop_assert_eq!(&decode_tile(TILE, &bytes, &base).unwrap(), &tracks);
            base.iter_mut().for_each(|track| track.position.lat_e5 += 1);
            prop_assert!(decode_tile(TILE, &bytes, &base).is_err());
            let keyframe = encode_tile(TILE, &Vec::from_iter(&tracks), &[], 0);
            prop_assert_eq!(decode_tile(TILE, &keyframe, &base), Ok(tracks));
        }

        #[test]
        fn a_corrupt_tile_gives_no_other_tracks(index: prop::sample::Index, byte: u8) {
            let (mut bytes, [base, tracks]) = encode_sample(30, 1);
            *index.get_mut(&mut bytes) = byte;
            prop_assert!(decode_tile(TILE, &bytes, &base).ok().is_none_or(|decoded| decoded == tracks));
        }

        #[test]
        fn the_range_of_an_area_has_the_tile_of_each_point_in_it(
            (lat_e5, lon_e5) in (-9_000_000..=9_000_000, -18_000_000..=18_000_000),
            margins_deg in prop::array::uniform4(prop_oneof![Just(0.0), 0.0..1.0, 0.0..30.0]),
        ) {
            let position = FixedPoint { lat_e5, lon_e5 };
            let GeoPoint { lat_deg, lon_deg } = position.into();
            let wrap = |deg: f64| if deg.abs() > 180.0 { deg - deg.signum() * 360.0 } else { deg };
            let range = TileRange::from_area(&BoundingBox {
                west_deg: wrap(lon_deg - margins_deg[0]),
                south_deg: (lat_deg - margins_deg[1]).max(-90.0),
                east_deg: wrap(lon_deg + margins_deg[2]),
                north_deg: (lat_deg + margins_deg[3]).min(90.0),
            });
            let (tile, tiles) = (TileId::from_position(position), Vec::from_iter(range.iterate_tiles()));
            prop_assert!(range.contains_tile(tile) && tiles.contains(&tile));
            prop_assert_eq!(tiles.len(), range.count_tiles());
            prop_assert!(!range.contains_tile(TileId(tile.0 / COLUMN_COUNT * COLUMN_COUNT + (tile.0 + COLUMN_COUNT / 2) % COLUMN_COUNT)));
        }
    }
}
