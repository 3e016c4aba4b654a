//! The prefix of one radar's source log that the root merge has applied.

use std::sync::Arc;

use rustc_hash::FxHashMap;
use trackmesh_types::{
    Cycle, LiveSource, LogPage, LogReceipt, LogSequence, LogTime, SourceEnd, SourceState,
    TrackNumber, find_live_source, merge_live_sources,
};

/// A source that `log` lacks was born after the last request.
pub fn is_logged_as_current(log: &[LiveSource], number: TrackNumber) -> bool {
    find_live_source(log, number).is_none_or(|live| live.state == SourceState::Current)
}

#[derive(Debug, Default)]
pub struct LogPrefix {
    /// Its length. For every track number, `sources` is as new as this list or newer.
    pub sequence: LogSequence,
    /// Sorted by number. Successive pictures share the list until it changes.
    pub sources: Arc<[LiveSource]>,
    /// One of `sources` is not current. Otherwise `is_current` needs no search.
    has_coasting_source: bool,
    /// Of the newest page.
    pub newest_time: LogTime,
    /// While pages are under way: the first number that they have not covered, and the oldest of
    /// their sequence numbers.
    partial: Option<(TrackNumber, LogSequence)>,
    /// The ends after `sequence` that reports have stated.
    early_ends: FxHashMap<TrackNumber, LogSequence>,
    /// The cycles of the last two pictures, newest first, each with the `sequence` in it.
    pictures: [(Cycle, LogSequence); 2],
}

impl LogPrefix {
    /// Returns the prefix of length `sequence` that a saved picture holds.
    pub fn restore(
        sequence: LogSequence,
        sources: Arc<[LiveSource]>,
        newest_time: LogTime,
    ) -> Self {
        let pictures = [(Cycle(0), sequence); 2];
        let mut prefix = Self { sequence, newest_time, pictures, ..Self::default() };
        prefix.set_sources(sources);
        prefix
    }

    fn set_sources(&mut self, sources: Arc<[LiveSource]>) {
        self.has_coasting_source = sources.iter().any(|it| it.state != SourceState::Current);
        self.sources = sources;
    }

    /// Returns whether the source `number` is observed, as one that was born after the prefix is.
    pub fn is_current(&self, number: TrackNumber) -> bool {
        !self.has_coasting_source || is_logged_as_current(&self.sources, number)
    }

    pub fn find_source(&self, number: TrackNumber) -> Option<&LiveSource> {
        find_live_source(&self.sources, number)
    }

    /// Returns whether the source with `number` and `birth` is known to have ended.
    pub fn has_ended(&self, number: TrackNumber, birth: LogSequence) -> bool {
        let live_birth = self.find_source(number).map(|source| source.birth);
        ((1..=self.sequence).contains(&birth) && live_birth != Some(birth))
            || live_birth > Some(birth)
            || self.early_ends.get(&number).is_some_and(|&end| end > birth)
    }

    pub fn has_early_ends(&self) -> bool {
        !self.early_ends.is_empty()
    }

    pub fn record_early_end(&mut self, SourceEnd { number, sequence }: SourceEnd) {
        if sequence > self.sequence {
            let newest = self.early_ends.entry(number).or_default();
            *newest = sequence.max(*newest);
        }
    }

    /// Applies the events of `page`, which is no older than `newest_time`. Returns whether the page
    /// continues the prefix. Otherwise its events are true too, but earlier ones are missing.
    pub fn apply_page(&mut self, page: &LogPage) -> bool {
        self.newest_time = page.time;
        let mut ends = &page.ends[..];
        let is_kept = |_, source: &LiveSource| {
            while let [end, rest @ ..] = ends
                && (end.number, end.sequence) <= (source.number, source.birth)
            {
                ends = rest;
            }
            !page.covers_number(source.number)
                || (source.birth <= page.base_sequence
                    && ends.first().is_none_or(|end| end.number != source.number))
        };
        let sources = merge_live_sources(&self.sources, &page.sources, is_kept);
        if *self.sources != sources {
            self.set_sources(sources.into());
        }
        let (next_number, oldest_sequence) =
            self.partial.filter(|_| page.first_number > 0).unwrap_or((0, page.time.sequence));
        if page.base_sequence > self.sequence || page.first_number > next_number {
            return false;
        }
        self.partial = page.next_number.map(|number| (number, oldest_sequence));
        if self.partial.is_none() {
            self.sequence = oldest_sequence;
            self.early_ends.retain(|_, end| *end > oldest_sequence);
        }
        true
    }

    /// Call it when the picture of `cycle` takes this prefix.
    pub fn record_picture(&mut self, cycle: Cycle) {
        self.pictures = [(cycle, self.sequence), self.pictures[0]];
    }

    /// Returns the receipt, given that the pictures up to `saved_cycle` are saved.
    pub fn create_receipt(&self, saved_cycle: Cycle) -> LogReceipt {
        let saved = self.pictures.iter().find(|&&(cycle, _)| cycle <= saved_cycle);
        LogReceipt {
            sequence: self.sequence,
            saved_sequence: saved.map_or(0, |&(_, sequence)| sequence),
            next_number: self.partial.map_or(0, |(number, _)| number),
        }
    }
}
