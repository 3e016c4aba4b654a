//! The state that a root merge saves for its successor. The replicas hold it; no client gets it.

use std::{collections::BTreeMap, sync::Arc};

use crate::{AccessState, Cycle, LiveSource, NodeId};

/// The stable codes of the tables. The module that saves a table defines its keys and fields.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum StateTableId {
    Radars = 1,
    RecentTracks = 3,
    StaleTracks = 4,
    Vacancies = 5,
    MarkedAddresses = 6,
    MarkedSources = 50,
    MergedMarks = 51,
    CorrectionParts = 52,
    /// By `CorrectionPart::first_track`, only in the picture that shows the undo or the lapse of its
    /// correction: the ID that held the part, and its own ID, which is 0 if it has no track.
    SeparatedParts = 53,
    CrewChanges = 20,
    Transmitters = 7,
    FrameErrors = 12,
    PendingRetests = 13,
    /// The live sources whose tracks have expired. A key is `radar << 16 | number`, and has no field.
    ExpiredSources = 17,
    FleetState = 30,
    UnitReports = 31,
    /// Only read, from the pictures of a released leader.
    AlertEpisodes = 40,
    AlertZones = 41,
    AlertMerges = 42,
    ReplacedValues = 43,
}

impl StateTableId {
    /// Each zone with a trigger has one of these further codes for the table of its episodes.
    pub const ZONE_EPISODE_CODES: std::ops::Range<u8> = 200..220;
}

/// Empty in a picture that a client has decoded, and in one of picture encoding 1 or 2.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct RootState {
    /// Of the picture that it was saved with. A clock step can give that picture a later cycle.
    pub cycle: Cycle,
    /// By radar: the result of the applied prefix of its source log, and the bound sources that were
    /// born after that. Sorted by track number.
    pub live_sources: BTreeMap<NodeId, Arc<[LiveSource]>>,
    /// By `StateTableId`. No table is empty.
    pub tables: BTreeMap<u8, Arc<StateTable>>,
    pub access: AccessState,
}

impl RootState {
    pub fn is_empty(&self) -> bool {
        self.live_sources.is_empty() && self.tables.is_empty() && self.access.is_empty()
    }

    pub fn get_table(&self, id: StateTableId) -> &StateTable {
        static EMPTY_TABLE: StateTable = StateTable::new();
        self.tables.get(&(id as u8)).map_or(&EMPTY_TABLE, |table| table)
    }

    pub fn set_table(&mut self, id: StateTableId, table: StateTable) {
        match table.keys.is_empty() {
            true => self.tables.remove(&(id as u8)),
            false => self.tables.insert(id as u8, table.into()),
        };
    }
}

/// Records of integer fields, sorted by key. A log entry holds only the fields that have changed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct StateTable {
    keys: Vec<u64>,
    /// The end of each record in `fields`.
    end_offsets: Vec<usize>,
    fields: Vec<i64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StateRecord<'a> {
    pub key: u64,
    pub fields: &'a [i64],
}

impl StateRecord<'_> {
    /// Returns 0 for a field that the record lacks, so a later version can append fields.
    pub fn get(&self, index: usize) -> i64 {
        self.fields.get(index).copied().unwrap_or(0)
    }

    /// Returns the first `N` fields, as `get` does.
    pub fn to_array<const N: usize>(self) -> [i64; N] {
        std::array::from_fn(|index| self.get(index))
    }
}

impl StateTable {
    pub const fn new() -> Self {
        Self { keys: Vec::new(), end_offsets: Vec::new(), fields: Vec::new() }
    }

    /// `end_offsets` ascend, and hold the end in `fields` of the record of each of `keys`. Those may
    /// have any order. Of several records with one key, the first is kept.
    pub fn from_columns(keys: Vec<u64>, end_offsets: Vec<usize>, fields: Vec<i64>) -> Self {
        let table = Self { keys, end_offsets, fields };
        if table.keys.is_sorted_by(|left, right| left < right) {
            return table;
        }
        let mut records: Vec<_> = table.iter().map(|r| (r.key, r.fields.to_vec())).collect();
        records.sort_by_key(|&(key, _)| key);
        records.dedup_by_key(|&mut (key, _)| key);
        records.into_iter().collect()
    }

    pub fn get_keys(&self) -> &[u64] {
        &self.keys
    }

    #[inline]
    pub fn get_record(&self, index: usize) -> StateRecord<'_> {
        let start = index.checked_sub(1).map_or(0, |previous| self.end_offsets[previous]);
        StateRecord { key: self.keys[index], fields: &self.fields[start..self.end_offsets[index]] }
    }

    pub fn find_record(&self, key: u64) -> Option<StateRecord<'_>> {
        Some(self.get_record(self.keys.binary_search(&key).ok()?))
    }

    pub fn iter(&self) -> impl Iterator<Item = StateRecord<'_>> + Clone {
        (0..self.keys.len()).map(|index| self.get_record(index))
    }
}

/// Accepts any order. Of several records with one key, the first is kept.
impl<F: IntoIterator<Item = i64>> FromIterator<(u64, F)> for StateTable {
    fn from_iter<I: IntoIterator<Item = (u64, F)>>(records: I) -> Self {
        let mut table = Self::new();
        for (key, fields) in records {
            table.keys.push(key);
            table.fields.extend(fields);
            table.end_offsets.push(table.fields.len());
        }
        Self::from_columns(table.keys, table.end_offsets, table.fields)
    }
}
