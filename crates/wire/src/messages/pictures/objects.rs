//! The objects that list the tiles and the changes of a picture.

use std::{collections::BTreeMap, sync::Arc};

use prost::Message;
use trackmesh_types::{AmbiguousCycles, ChangeLogEntry, Changes, Cycle};

use super::tile_sets::{decode_tile_counts, encode_tile_counts};
use crate::{DecodeError, TileId};

const TRACK_DELTA_BITS: f64 = 30.0;

/// Announces a picture. It tells an empty tile from one that has not arrived.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Directory {
    pub cycle: Cycle,
    pub previous_cycle: Option<Cycle>,
    /// The successive pictures up to `cycle` that the sink keeps, ascending. At most 64 cycles.
    pub kept_cycles: Vec<Cycle>,
    /// The first of `kept_cycles` is the first that the sink has announced, so its deltas are keyframes.
    pub starts_with_keyframes: bool,
    /// In a partition, the `kept_cycles` up to this one are global pictures. Their tiles are bases.
    pub inherited_cycle: Option<Cycle>,
    /// Those that have tracks, each with the bit length of its number of tracks.
    pub tiles: BTreeMap<TileId, u32>,
    pub ambiguous_cycles: AmbiguousCycles,
}

#[derive(Message)]
struct DirectoryMessage {
    #[prost(uint64, tag = "1")]
    cycle: u64,
    #[prost(uint64, optional, tag = "2")]
    previous_cycle: Option<u64>,
    #[prost(bytes, tag = "3")]
    tiles: Vec<u8>,
    #[prost(uint64, optional, tag = "4")]
    last_partial_cycle: Option<u64>,
    #[prost(uint64, optional, tag = "5")]
    last_foreign_cycle: Option<u64>,
    /// Bit N stands for the picture of N cycles earlier.
    #[prost(uint64, tag = "6")]
    kept_bits: u64,
    #[prost(bool, tag = "7")]
    starts_with_keyframes: bool,
    #[prost(uint64, optional, tag = "8")]
    inherited_cycle: Option<u64>,
}

impl Directory {
    /// Returns the number of tracks in `tile` within a factor of 1.5.
    pub fn estimate_track_count(&self, tile: TileId) -> f32 {
        self.tiles.get(&tile).map_or(0.0, |&bit_length| 0.7 * (1u64 << bit_length.min(32)) as f32)
    }

    /// Returns about the size of the deltas of `tiles` over one cycle.
    pub fn estimate_delta_bits(&self, tiles: impl IntoIterator<Item = TileId>) -> f64 {
        let track_counts = tiles.into_iter().map(|tile| self.estimate_track_count(tile));
        TRACK_DELTA_BITS * f64::from(track_counts.sum::<f32>())
    }

    /// Returns the `kept_cycles` that are pictures of the scope itself.
    pub fn get_own_cycles(&self) -> &[Cycle] {
        let is_inherited = |&cycle: &Cycle| Some(cycle) <= self.inherited_cycle;
        &self.kept_cycles[self.kept_cycles.partition_point(is_inherited)..]
    }

    pub fn encode(&self) -> Vec<u8> {
        let to_number = |cycle: Option<Cycle>| cycle.map(|cycle| cycle.0);
        let message = DirectoryMessage {
            cycle: self.cycle.0,
            previous_cycle: to_number(self.previous_cycle),
            kept_bits: (self.kept_cycles.iter().map(|&kept| self.cycle.cycles_since(kept)))
                .filter(|&age| age < 64)
                .fold(0, |bits, age| bits | 1 << age),
            starts_with_keyframes: self.starts_with_keyframes,
            inherited_cycle: to_number(self.inherited_cycle),
            tiles: encode_tile_counts(&self.tiles),
            last_partial_cycle: to_number(self.ambiguous_cycles.last_partial),
            last_foreign_cycle: to_number(self.ambiguous_cycles.last_foreign),
        };
        message.encode_to_vec()
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let message =
            DirectoryMessage::decode(bytes).map_err(|_| DecodeError::InvalidField("directory"))?;
        Ok(Self {
            cycle: Cycle(message.cycle),
            previous_cycle: message.previous_cycle.map(Cycle),
            kept_cycles: (0..64.min(message.cycle.saturating_add(1)))
                .rev()
                .filter(|age| message.kept_bits >> age & 1 == 1)
                .map(|age| Cycle(message.cycle - age))
                .collect(),
            starts_with_keyframes: message.starts_with_keyframes,
            inherited_cycle: message.inherited_cycle.map(Cycle),
            tiles: decode_tile_counts(&message.tiles)?,
            ambiguous_cycles: AmbiguousCycles {
                last_partial: message.last_partial_cycle.map(Cycle),
                last_foreign: message.last_foreign_cycle.map(Cycle),
            },
        })
    }
}

#[derive(Message)]
struct ChangesMessage {
    #[prost(message, repeated, tag = "1")]
    entries: Vec<EntryMessage>,
}

#[derive(Message)]
struct EntryMessage {
    #[prost(uint64, tag = "1")]
    cycle: u64,
    #[prost(uint64, optional, tag = "2")]
    previous_cycle: Option<u64>,
    /// The lists of ends and of origins, as in a frame of the client stream.
    #[prost(bytes, tag = "3")]
    lists: Vec<u8>,
}

pub fn encode_changes<'a>(entries: impl Iterator<Item = &'a Arc<ChangeLogEntry>>) -> Vec<u8> {
    let convert = |entry: &Arc<ChangeLogEntry>| EntryMessage {
        cycle: entry.cycle.0,
        previous_cycle: entry.previous_cycle.map(|cycle| cycle.0),
        lists: postcard::to_stdvec(&(&entry.changes.ended, &entry.changes.origins))
            .expect("every list has a known length"),
    };
    ChangesMessage { entries: entries.map(convert).collect() }.encode_to_vec()
}

pub fn decode_changes(bytes: &[u8]) -> Result<Vec<ChangeLogEntry>, DecodeError> {
    let convert = |entry: EntryMessage| {
        let (ended, origins) = postcard::from_bytes(&entry.lists).ok()?;
        Some(ChangeLogEntry {
            cycle: Cycle(entry.cycle),
            previous_cycle: entry.previous_cycle.map(Cycle),
            changes: Changes { ended, origins, ..Changes::default() },
        })
    };
    let message = ChangesMessage::decode(bytes).ok();
    (message.and_then(|message| message.entries.into_iter().map(convert).collect()))
        .ok_or(DecodeError::InvalidField("changes"))
}
