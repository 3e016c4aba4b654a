//! A radar's source log: it gives each source its serial number, and builds the pages that bring a
//! root merge from any prefix of the log to its end.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;
use trackmesh_types::{
    Cycle, LiveSource, LogPage, LogReceipt, LogSequence, LogTime, Scope, SourceEnd, SourceState,
    TrackNumber,
};

/// Older ends are dropped. A root merge that lacks one of those gets a snapshot.
const MAX_END_COUNT: usize = 16_384;
/// A root merge can have bound a source from a report that is this far ahead of its prefix.
const MAX_LEAD_LIST_COUNT: u32 = 4;
/// A page also dates every end in this many last lists, since the track may still resume.
const RECENT_LIST_COUNT: u32 = 10;
/// The first page for a partition root begins this far before the prefix that the root tier has
/// saved, since that partition may have started from an older picture.
const PARTITION_LAG_LIST_COUNT: u32 = 10;

/// One track of a sensor's list.
#[derive(Clone, Copy, Debug, Default)]
pub struct ListedSource {
    pub number: TrackNumber,
    /// A change ends the source, and begins another one with the same number.
    pub generation: u16,
    pub state: SourceState,
}

impl From<TrackNumber> for ListedSource {
    fn from(number: TrackNumber) -> Self {
        Self { number, ..Self::default() }
    }
}

#[derive(Debug)]
struct Entry {
    source: LiveSource,
    generation: u16,
    /// The last list that changed `source`, and the last that held it.
    changed_sequence: LogSequence,
    listed_sequence: LogSequence,
}

#[derive(Debug, Default)]
pub struct SourceLog {
    /// Of the last list.
    time: LogTime,
    missed_list_count: u32,
    entries: FxHashMap<TrackNumber, Entry>,
    /// Oldest first, each with the birth of its source.
    ends: VecDeque<(SourceEnd, LogSequence)>,
    /// Of the newest end that has left `ends`.
    dropped_sequence: LogSequence,
    /// The last receipt of the root merge that gets the pages.
    receipt: Option<LogReceipt>,
    /// The `saved_sequence` of the last receipt from the global scope.
    global_sequence: LogSequence,
    /// The newest list that a saved picture is known to hold.
    saved_time: LogTime,
    /// `saved_time`, while the receipts of the global scope are for a shorter prefix.
    lost_cycle: Option<Cycle>,
    /// The longest prefix that any root merge has applied.
    acknowledged_sequence: LogSequence,
}

impl SourceLog {
    pub fn get_time(&self) -> LogTime {
        self.time
    }

    pub fn get_state(&self, number: TrackNumber) -> Option<SourceState> {
        Some(self.entries.get(&number)?.source.state)
    }

    /// Counts lists that this node has not processed, as in a pause, before the next `record_list`.
    pub fn record_missed_lists(&mut self, list_count: u32) {
        self.missed_list_count += list_count;
    }

    /// Appends the changes in the list of `cycle`, and returns the ends among them. Of
    /// several `sources` with one number, the first counts.
    pub fn record_list(&mut self, cycle: Cycle, sources: &[ListedSource]) -> Vec<SourceEnd> {
        // A source that this list lacks may have ended in the first missed one.
        let end_sequence = self.time.sequence + 1;
        let sequence = end_sequence + std::mem::take(&mut self.missed_list_count);
        self.time = LogTime { sequence, cycle };
        let mut ended = Vec::new();
        for &ListedSource { number, generation, state } in sources {
            let create_entry = || Entry {
                source: LiveSource { number, birth: sequence, state },
                generation,
                changed_sequence: sequence,
                listed_sequence: sequence,
            };
            let entry = self.entries.entry(number).or_insert_with(create_entry);
            if entry.listed_sequence == sequence {
                continue;
            }
            // A source begins with its first position.
            let is_unlocated = [entry.source.state, state].map(|s| s == SourceState::Unlocated);
            if entry.generation != generation || is_unlocated[0] != is_unlocated[1] {
                ended.push(std::mem::replace(entry, create_entry()).source);
            } else if std::mem::replace(&mut entry.source.state, state) != state {
                entry.changed_sequence = sequence;
            }
            entry.listed_sequence = sequence;
        }
        let absent = self.entries.extract_if(|_, entry| entry.listed_sequence != sequence);
        ended.extend(absent.map(|(_, entry)| entry.source));
        let to_end =
            |source: &LiveSource| SourceEnd { number: source.number, sequence: end_sequence };
        self.ends.extend(ended.iter().map(|source| (to_end(source), source.birth)));
        let dropped_count = self.ends.len().saturating_sub(MAX_END_COUNT);
        if let Some((end, _)) = self.ends.drain(..dropped_count).next_back() {
            self.dropped_sequence = end.sequence;
        }
        ended.iter().map(to_end).collect()
    }

    /// Makes the next page the first for another root merge.
    pub fn restart_pages(&mut self) {
        self.receipt = None;
    }

    /// Makes the next page a snapshot.
    pub fn forget_receipts(&mut self) {
        (self.receipt, self.global_sequence) = (None, 0);
        (self.saved_time, self.lost_cycle) = Default::default();
    }

    pub fn record_receipt(&mut self, receipt: LogReceipt, scope: Scope) {
        self.receipt = Some(receipt);
        self.acknowledged_sequence = self.acknowledged_sequence.max(receipt.sequence);
        if scope == Scope::Global {
            self.global_sequence = receipt.saved_sequence;
            let LogTime { sequence, cycle } = self.saved_time;
            self.lost_cycle = (receipt.sequence < sequence).then_some(cycle);
            if (sequence + 1..=self.time.sequence).contains(&receipt.saved_sequence) {
                let age = u64::from(self.time.sequence - receipt.saved_sequence);
                self.saved_time =
                    LogTime { sequence: receipt.saved_sequence, cycle: self.time.cycle - age };
            }
        }
    }

    /// Returns the cycle of a list that was saved, if the global root merge no longer has it.
    pub fn get_lost_cycle(&self) -> Option<Cycle> {
        self.lost_cycle
    }

    /// Returns whether a root merge has had a request of the list with `sequence`, or of a later one.
    pub fn is_acknowledged(&self, sequence: LogSequence) -> bool {
        sequence <= self.acknowledged_sequence
    }

    /// Returns whether a source has ended that a saved picture may still list.
    pub fn has_unsaved_ends(&self) -> bool {
        let saved_sequence = self.receipt.map_or(0, |receipt| receipt.saved_sequence);
        self.ends.back().is_some_and(|(end, _)| end.sequence > saved_sequence)
    }

    /// Returns the next page for the root merge of `scope`, with about `max_event_count` events at most.
    /// The page also suits that merge's successor, if that takes at most `max_repeating_count` events.
    pub fn create_page(
        &self,
        scope: Scope,
        max_event_count: usize,
        max_repeating_count: usize,
    ) -> LogPage {
        let Some(LogReceipt { sequence, saved_sequence, next_number }) = self.receipt else {
            let lag = if scope == Scope::Global { 0 } else { PARTITION_LAG_LIST_COUNT };
            return self.build_page(self.global_sequence.saturating_sub(lag), 0, max_event_count);
        };
        let build_whole_page = |base_sequence, max_count| {
            let page = (max_count > 0).then(|| self.build_page(base_sequence, 0, max_count));
            page.filter(|page| page.next_number.is_none())
        };
        // The last of several pages leaves the prefix at the first one, and so needs a further request.
        build_whole_page(saved_sequence, max_repeating_count)
            .or_else(|| (next_number > 0).then(|| build_whole_page(sequence, max_event_count))?)
            .unwrap_or_else(|| self.build_page(sequence, next_number, max_event_count))
    }

    fn build_page(
        &self,
        base_sequence: LogSequence,
        first_number: TrackNumber,
        max_event_count: usize,
    ) -> LogPage {
        let is_available = (self.dropped_sequence..=self.time.sequence).contains(&base_sequence);
        let base_sequence = if is_available { base_sequence } else { 0 };
        let mut ends: Vec<_> = (self.ends.iter().rev())
            .take_while(|(end, _)| end.sequence > base_sequence)
            .filter(|&&(end, birth)| {
                (base_sequence > 0 && birth <= base_sequence + MAX_LEAD_LIST_COUNT)
                    || end.sequence + RECENT_LIST_COUNT > self.time.sequence
            })
            .filter_map(|&(end, _)| (end.number >= first_number).then_some(end))
            .collect();
        let mut sources: Vec<_> = (self.entries.values())
            .filter(|entry| entry.changed_sequence > base_sequence)
            .filter_map(|entry| (entry.source.number >= first_number).then_some(entry.source))
            .collect();
        let mut numbers: Vec<_> =
            ends.iter().map(|end| end.number).chain(sources.iter().map(|s| s.number)).collect();
        numbers.sort_unstable();
        // The events of one number stay in one page.
        let next_number = numbers.get(max_event_count).copied();
        let next_number = next_number.and_then(|number| match number > numbers[0] {
            true => Some(number),
            false => number.checked_add(1),
        });
        let is_covered = |number| next_number.is_none_or(|next| number < next);
        ends.retain(|end| is_covered(end.number));
        ends.sort_unstable();
        sources.retain(|source| is_covered(source.number));
        sources.sort_unstable_by_key(|source| source.number);
        LogPage { base_sequence, time: self.time, first_number, next_number, ends, sources }
    }
}
