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
///
/// The search starts at the interpolated index. Each step of a bisection would miss the cache.
pub fn find_live_source(sources: &[LiveSource], number: TrackNumber) -> Option<&LiveSource> {
    let (first, last) = (sources.first()?.number, sources.last()?.number);
    let offset = usize::from(number.checked_sub(first).filter(|_| number <= last)?);
    let mut low = offset * sources.len() / (usize::from(last - first) + 1);
    let (mut high, mut step) = (low, 8);
    while sources[low].number > number {
        (high, low, step) = (low, low.saturating_sub(step), 2 * step);
    }
    while sources[high].number < number {
        (low, high, step) = (high, (high + step).min(sources.len() - 1), 2 * step);
    }
    let sources = &sources[low..=high];
    Some(&sources[sources.binary_search_by_key(&number, |source| source.number).ok()?])
}

/// Returns `stated` and the other sources of `base` that `is_kept` accepts, which is called in their
/// order with the index of each. All three lists are sorted by number.
pub fn merge_live_sources(
    base: &[LiveSource],
    stated: &[LiveSource],
    mut is_kept: impl FnMut(usize, &LiveSource) -> bool,
) -> Vec<LiveSource> {
    let (mut sources, mut stated) = (Vec::with_capacity(base.len() + stated.len()), stated);
    for (index, source) in base.iter().enumerate() {
        let mut is_replaced = false;
        while let [next, rest @ ..] = stated
            && next.number <= source.number
        {
            sources.push(*next);
            (is_replaced, stated) = (next.number == source.number, rest);
        }
        if is_kept(index, source) && !is_replaced {
            sources.push(*source);
        }
    }
    sources.extend_from_slice(stated);
    sources
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_sources(numbers: impl IntoIterator<Item = u16>, birth: u32) -> Vec<LiveSource> {
        let state = SourceState::Current;
        numbers.into_iter().map(|number| LiveSource { number, birth, state }).collect()
    }

    #[test]
    fn a_search_among_uneven_numbers_equals_a_linear_scan() {
        let squares = (0..=255).map(|root| root * root);
        let lists = [vec![], vec![7], squares.collect(), (0..300).chain([u16::MAX]).collect()];
        for numbers in lists.into_iter().chain([[3].into_iter().chain(900..999).collect()]) {
            let sources = create_sources(numbers, 1);
            for number in 0..=u16::MAX {
                let expected = sources.iter().find(|source| source.number == number);
                assert_eq!(find_live_source(&sources, number), expected);
            }
        }
    }

    #[test]
    fn stated_sources_replace_those_of_the_base() {
        let (base, stated) = (create_sources([2, 4, 6, 8], 1), create_sources([1, 3, 4, 9], 2));
        let merged = merge_live_sources(&base, &stated, |index, _| index != 2);
        let fields = Vec::from_iter(merged.iter().map(|source| (source.number, source.birth)));
        assert_eq!(fields, [(1, 2), (2, 1), (3, 2), (4, 2), (8, 1), (9, 2)]);
    }
}
