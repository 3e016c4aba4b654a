//! Sets of tiles, as their count and their gaps. A tile that follows its neighbour takes one bit.

use std::collections::{BTreeMap, BTreeSet};

use crate::{
    DecodeError, TileId,
    bits::{BitReader, BitWriter},
};

/// In the name of an object, the lower codes are the other parts.
pub const FIRST_TILE_CODE: u32 = 4;

pub fn encode_tiles(tiles: &BTreeSet<TileId>) -> Vec<u8> {
    write_tiles(tiles.iter()).finish()
}

pub fn decode_tiles(bytes: &[u8]) -> Result<BTreeSet<TileId>, DecodeError> {
    read_tiles(&mut BitReader::new(bytes), bytes.is_empty())
}

/// Each count follows the tiles, as the difference from the count before it.
pub fn encode_tile_counts(counts: &BTreeMap<TileId, u32>) -> Vec<u8> {
    let (mut writer, mut previous) = (write_tiles(counts.keys()), 0);
    for count in counts.values().copied().map(i64::from) {
        writer.write_signed(count - std::mem::replace(&mut previous, count));
    }
    writer.finish()
}

pub fn decode_tile_counts(bytes: &[u8]) -> Result<BTreeMap<TileId, u32>, DecodeError> {
    let (mut reader, mut count) = (BitReader::new(bytes), 0u32);
    let tiles = read_tiles(&mut reader, bytes.is_empty())?;
    let read_count = |tile| {
        count = count.wrapping_add(reader.read_signed()? as u32);
        Ok((tile, count))
    };
    tiles.into_iter().map(read_count).collect()
}

fn write_tiles<'a>(tiles: impl ExactSizeIterator<Item = &'a TileId>) -> BitWriter {
    let (mut writer, mut next_index) = (BitWriter::new(Vec::new()), 0);
    if tiles.len() > 0 {
        writer.write_exp_golomb(tiles.len() as u64);
    }
    for &TileId(index) in tiles {
        writer.write_exp_golomb(u64::from(index) - next_index);
        next_index = u64::from(index) + 1;
    }
    writer
}

fn read_tiles(reader: &mut BitReader, is_empty: bool) -> Result<BTreeSet<TileId>, DecodeError> {
    let mut next_index = 0u64;
    let tile_count = if is_empty { 0 } else { reader.read_exp_golomb()? };
    let read_tile = |_| {
        let index = next_index.saturating_add(reader.read_exp_golomb()?);
        next_index = index.saturating_add(1);
        let index = u32::try_from(index).ok().filter(|&index| index <= u32::MAX - FIRST_TILE_CODE);
        index.map(TileId).ok_or(DecodeError::InvalidField("tile"))
    };
    (0..tile_count).map(read_tile).collect()
}
