//! The source log: the births, coasting and ends of one boot of one radar, in sequence.
//!
//! The serial number of a source is its track number together with the sequence number of its
//! birth. A sensor reuses track numbers, but no serial number recurs within a boot.

use crate::{Cycle, TrackNumber};

/// Counts the track lists of one boot from 1, missed ones included. It does not follow clock steps.
pub type LogSequence = u32;

/// One list of a radar: its position in the source log, and its cycle.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LogTime {
    pub sequence: LogSequence,
    pub cycle: Cycle,
}

impl LogTime {
    /// Returns the time of the list with `sequence`.
    pub fn move_to(self, sequence: LogSequence) -> Self {
        Self {
            sequence,
            cycle: self.cycle.add_signed(i64::from(sequence) - i64::from(self.sequence)),
        }
    }
}

/// What a radar has of a source. The discriminants are the stable codes of messages and log entries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
#[repr(u8)]
pub enum SourceState {
    #[default]
    Current = 0,
    /// Its last observation is too old to be data.
    Coasting = 1,
    /// It has coasted since before this boot, so the time of its last observation is unknown.
    Undated = 2,
    /// The sensor holds its number, and this boot has had no position of it.
    Unlocated = 3,
}

impl SourceState {
    /// An unknown `code` reads as `Coasting`.
    pub fn from_code(code: i64) -> Self {
        let states = [Self::Current, Self::Undated, Self::Unlocated];
        states.into_iter().find(|&state| state as i64 == code).unwrap_or(Self::Coasting)
    }
}

/// A source that has not ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct LiveSource {
    pub number: TrackNumber,
    /// Of the first list that held it.
    pub birth: LogSequence,
    pub state: SourceState,
}

/// The end of the source with `number` that was born before `sequence`.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize,
)]
pub struct SourceEnd {
    pub number: TrackNumber,
    /// Of the first list that lacks the source.
    pub sequence: LogSequence,
}

/// The net effect of the lists after `base_sequence` up to `time`, on a range of track numbers.
///
/// With a `base_sequence` of 0 it is a snapshot. Applying a page twice equals applying it once.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LogPage {
    pub base_sequence: LogSequence,
    pub time: LogTime,
    pub first_number: TrackNumber,
    /// The `first_number` of the next page, or `None` if this page covers all further numbers.
    pub next_number: Option<TrackNumber>,
    /// Sorted. It has the end of every source that was born up to `base_sequence`.
    pub ends: Vec<SourceEnd>,
    /// Sorted by number. It has every live source that was born or has changed after
    /// `base_sequence`, so any other source that was born after `base_sequence` has ended.
    pub sources: Vec<LiveSource>,
}

impl LogPage {
    pub fn covers_number(&self, number: TrackNumber) -> bool {
        self.first_number <= number && self.next_number.is_none_or(|next| number < next)
    }

    pub fn count_events(&self) -> usize {
        self.ends.len() + self.sources.len()
    }
}

/// How much of a source log a root merge has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LogReceipt {
    /// The length of the prefix that it has applied.
    pub sequence: LogSequence,
    /// The length of the prefix that its successor would start from.
    pub saved_sequence: LogSequence,
    /// It has applied pages after `sequence` for all lower track numbers.
    pub next_number: TrackNumber,
}

/// Returns the source with `number` in `sources`, which are sorted by number.
pub fn find_live_source(sources: &[LiveSource], number: TrackNumber) -> Option<&LiveSource> {
    Some(&sources[sources.binary_search_by_key(&number, |source| source.number).ok()?])
}
