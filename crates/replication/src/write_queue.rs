//! The changes of the log in memory that the disk has yet to sync.

use std::{collections::VecDeque, io};

use crate::{Checkpoint, Entry, LogPosition, Storage};

/// A replica whose disk lags by more entries stops taking part until it has caught up.
const MAX_UNSYNCED_ENTRY_COUNT: usize = 64;
/// A checkpoint counts as this many entries towards that limit.
const CHECKPOINT_ENTRY_COUNT: usize = 10;

#[derive(Clone)]
pub enum Write {
    /// Of the log that was found at the start. The entries up to `committed_index` are durable.
    Sync {
        term: u64,
        committed_index: u64,
    },
    Append {
        term: u64,
        entries: Vec<Entry>,
    },
    /// A checkpoint from the leader. The own entries up to `committed_index` become history.
    Install {
        checkpoint: Checkpoint,
        committed_index: u64,
    },
}

impl Write {
    pub fn apply_to(&self, storage: &mut dyn Storage) -> io::Result<()> {
        match self {
            Self::Sync { .. } => storage.sync_log(),
            Self::Append { term, entries } => storage.append_entries(*term, entries),
            Self::Install { checkpoint, committed_index } => {
                storage.mark_committed(*committed_index);
                storage.install_checkpoint(checkpoint)
            }
        }
    }
}

pub struct WriteQueue {
    writes: VecDeque<Write>,
    /// The number of `writes` that the running job has.
    running_count: usize,
    /// The term that is on the disk or in `writes`.
    queued_term: u64,
    pub synced_term: u64,
    /// The last entry on the disk.
    pub synced_position: LogPosition,
}

impl WriteQueue {
    /// A process that was killed before its sync leaves entries that are only in the page cache.
    pub fn new(term: u64, last_position: LogPosition, committed_index: u64) -> Self {
        Self {
            writes: (term > 0)
                .then_some(Write::Sync { term, committed_index })
                .into_iter()
                .collect(),
            running_count: 0,
            queued_term: term,
            synced_term: 0,
            synced_position: last_position,
        }
    }

    /// Joins the last waiting append, so that one sync covers all that arrived during the previous.
    pub fn push_entries(&mut self, term: u64, mut entries: Vec<Entry>) {
        if std::mem::replace(&mut self.queued_term, term) == term && entries.is_empty() {
            return;
        }
        if self.writes.len() > self.running_count
            && let Some(Write::Append { term: last_term, entries: last }) = self.writes.back_mut()
        {
            let first_index = entries.first().map_or(u64::MAX, |entry| entry.position.index);
            last.retain(|entry| entry.position.index < first_index);
            last.append(&mut entries);
            *last_term = term;
        } else {
            self.writes.push_back(Write::Append { term, entries });
        }
    }

    pub fn push_checkpoint(&mut self, checkpoint: Checkpoint, committed_index: u64) {
        self.writes.push_back(Write::Install { checkpoint, committed_index });
    }

    /// Queues a write without entries, unless another write waits.
    pub fn push_probe(&mut self) {
        if self.is_empty() {
            self.writes.push_back(Write::Append { term: self.queued_term, entries: Vec::new() });
        }
    }

    pub fn is_empty(&self) -> bool {
        self.writes.is_empty()
    }

    pub fn is_full(&self) -> bool {
        let count_entries = |write: &Write| match write {
            Write::Sync { .. } => 0,
            Write::Append { entries, .. } => entries.len(),
            Write::Install { .. } => CHECKPOINT_ENTRY_COUNT,
        };
        self.writes.iter().map(count_entries).sum::<usize>() > MAX_UNSYNCED_ENTRY_COUNT
    }

    /// Returns the index up to which the log in memory is on the disk, and no write replaces it.
    pub fn get_synced_index(&self) -> u64 {
        let get_kept_index = |write: &Write| match write {
            Write::Append { entries, .. } => Some(entries.first()?.position.index - 1),
            Write::Sync { committed_index, .. } | Write::Install { committed_index, .. } => {
                Some(*committed_index)
            }
        };
        self.writes.iter().filter_map(get_kept_index).fold(self.synced_position.index, u64::min)
    }

    /// Returns the writes for a job. They stay in the queue until `finish_writes`.
    pub fn start_writes(&mut self) -> Vec<Write> {
        self.running_count = self.writes.len();
        self.writes.iter().cloned().collect()
    }

    /// Removes the first `synced_count` writes, and returns whether one was a checkpoint.
    pub fn finish_writes(&mut self, synced_count: usize) -> bool {
        self.running_count = 0;
        let mut has_checkpoint = false;
        for write in self.writes.drain(..synced_count) {
            match write {
                Write::Sync { term, .. } => self.synced_term = term,
                Write::Append { term, entries } => {
                    let last_position = entries.last().map(|entry| entry.position);
                    tracing::debug!(term, ?last_position, "synced the log");
                    self.synced_term = term;
                    self.synced_position = last_position.unwrap_or(self.synced_position);
                }
                Write::Install { checkpoint, .. } => {
                    (self.synced_position, has_checkpoint) = (checkpoint.position, true);
                }
            }
        }
        has_checkpoint
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Payload;

    fn create_entries(term: u64, indexes: std::ops::RangeInclusive<u64>) -> Vec<Entry> {
        let create_entry =
            |index| Entry { position: LogPosition { term, index }, payload: Payload::Empty };
        indexes.map(create_entry).collect()
    }

    #[test]
    fn entries_that_a_queued_write_replaces_do_not_count_as_synced() {
        let mut queue = WriteQueue::new(1, LogPosition { term: 1, index: 2 }, 1);
        assert_eq!((queue.start_writes().len(), queue.get_synced_index()), (1, 1));
        queue.finish_writes(1);
        queue.push_entries(1, create_entries(1, 3..=5));
        assert_eq!((queue.start_writes().len(), queue.get_synced_index()), (1, 2));
        queue.push_entries(2, create_entries(2, 4..=4));
        queue.push_entries(2, create_entries(2, 5..=6));
        queue.finish_writes(1);
        assert_eq!((queue.start_writes().len(), queue.get_synced_index()), (1, 3));
        queue.finish_writes(1);
        assert_eq!((queue.synced_term, queue.get_synced_index()), (2, 6));
    }
}
