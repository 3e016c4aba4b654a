//! The newest entries of the log, in memory, as the Raft library reads them.

use std::collections::VecDeque;

use raft::{
    GetEntriesContext, RaftState, StorageError,
    eraftpb::{self, EntryType},
};
use serde::Deserialize;
use trackmesh_types::Cycle;

use crate::{EncodedPicture, Entry, LogPosition, Payload};

/// The bounds on the applied entries that stay in memory. A follower that lags by more gets a
/// checkpoint, which is as large as about ten entries unless it has many annotations.
const RETAINED_ENTRY_COUNT: u64 = 16;
const MAX_RETAINED_ENTRY_COUNT: u64 = 4096;

pub fn convert_to_raft_entry(entry: &Entry) -> eraftpb::Entry {
    // The library delays elections and further changes while an entry of this type is unapplied.
    let entry_type = match entry.payload {
        Payload::Membership(_) => EntryType::EntryConfChangeV2,
        _ => EntryType::EntryNormal,
    };
    let data = postcard::to_stdvec(&entry.payload).expect("a Vec can always grow").into();
    let LogPosition { term, index } = entry.position;
    eraftpb::Entry { entry_type, term, index, data, ..Default::default() }
}

/// The first variants of `Payload`, with the bytes of a picture borrowed.
#[derive(Deserialize)]
enum BorrowedPayload<'a> {
    Empty,
    Picture { cycle: Cycle, bytes: &'a [u8] },
}

/// A picture shares its bytes with `entry`.
pub fn convert_from_raft_entry(entry: &eraftpb::Entry) -> Entry {
    let payload = match postcard::from_bytes(&entry.data) {
        Ok(BorrowedPayload::Picture { cycle, bytes }) => {
            Payload::Picture(EncodedPicture { cycle, bytes: entry.data.slice_ref(bytes) })
        }
        // Only the entry that the library adds at the start of a term has no encoded payload.
        _ => postcard::from_bytes(&entry.data).unwrap_or(Payload::Empty),
    };
    Entry { position: LogPosition { term: entry.term, index: entry.index }, payload }
}

#[derive(Clone, Default)]
pub struct LogWindow {
    pub initial_state: RaftState,
    /// The entry before `entries`.
    start: LogPosition,
    entries: VecDeque<eraftpb::Entry>,
    applied_index: u64,
    /// The size of the last checkpoint that was sent. As many bytes of entries stay in memory: on a
    /// link that keeps up with the log, fewer are applied while that checkpoint is on its way.
    pub checkpoint_bytes: usize,
}

impl LogWindow {
    pub fn reset_to(&mut self, start: LogPosition) {
        (self.start, self.applied_index) = (start, start.index);
        self.entries.clear();
    }

    /// Replaces the entries from the first index of `entries` on.
    pub fn append_entries(&mut self, entries: Vec<eraftpb::Entry>) {
        if let Some(first) = entries.first() {
            self.entries.truncate((first.index - self.start.index - 1) as usize);
            self.entries.extend(entries);
        }
    }

    pub fn mark_applied(&mut self, index: u64) {
        self.applied_index = index;
        let mut retained_bytes: usize = self.entries.iter().map(|entry| entry.data.len()).sum();
        let mut is_old = |entry: &mut eraftpb::Entry| {
            retained_bytes -= entry.data.len();
            let age = index.saturating_sub(entry.index);
            age >= MAX_RETAINED_ENTRY_COUNT
                || (age >= RETAINED_ENTRY_COUNT && retained_bytes >= self.checkpoint_bytes)
        };
        while let Some(entry) = self.entries.pop_front_if(&mut is_old) {
            self.start = LogPosition { term: entry.term, index: entry.index };
        }
    }

    pub fn get_applied_index(&self) -> u64 {
        self.applied_index
    }

    pub fn iterate_unapplied(&self) -> impl DoubleEndedIterator<Item = &eraftpb::Entry> {
        self.entries.range((self.applied_index - self.start.index) as usize..)
    }
}

impl raft::Storage for LogWindow {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(self.initial_state.clone())
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<eraftpb::Entry>> {
        let offset = low.checked_sub(self.start.index + 1).ok_or(StorageError::Compacted)?;
        let requested = self.entries.iter().skip(offset as usize).take((high - low) as usize);
        let mut entries = requested.cloned().collect();
        raft::util::limit_size(&mut entries, max_size.into());
        Ok(entries)
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        match index.checked_sub(self.start.index).ok_or(StorageError::Compacted)? {
            0 => Ok(self.start.term),
            offset => {
                Ok(self.entries.get(offset as usize - 1).ok_or(StorageError::Unavailable)?.term)
            }
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.start.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.start.index + self.entries.len() as u64)
    }

    /// Returns only the index. The checkpoint is attached when the message is encoded.
    fn snapshot(&self, _: u64, _: u64) -> raft::Result<eraftpb::Snapshot> {
        if self.applied_index == 0 {
            return Err(StorageError::SnapshotTemporarilyUnavailable.into());
        }
        let mut snapshot = eraftpb::Snapshot::default();
        snapshot.mut_metadata().index = self.applied_index;
        Ok(snapshot)
    }
}

#[cfg(test)]
mod tests {
    use raft::Storage;

    use super::*;

    #[test]
    fn a_converted_picture_shares_the_bytes_of_its_raft_entry() {
        let picture = EncodedPicture { cycle: Cycle(1 << 40), bytes: vec![3; 1000].into() };
        let entry = Entry { position: LogPosition::default(), payload: Payload::Picture(picture) };
        let raft_entry = convert_to_raft_entry(&entry);
        let converted = convert_from_raft_entry(&raft_entry);
        assert_eq!(converted, entry);
        let address = converted.get_picture().unwrap().bytes.as_ptr();
        assert!(raft_entry.data.as_ptr_range().contains(&address));
    }

    #[test]
    fn the_entries_after_a_checkpoint_stay_until_they_outweigh_it() {
        for (checkpoint_bytes, expected_count) in
            [(0, 16), (1000, 16), (30_000, 300), (1 << 30, 4096)]
        {
            let mut window = LogWindow { checkpoint_bytes, ..LogWindow::default() };
            for index in 1..=5000 {
                let data = vec![0; 100].into();
                window.append_entries(vec![eraftpb::Entry {
                    term: 1,
                    index,
                    data,
                    ..Default::default()
                }]);
                window.mark_applied(index);
            }
            assert_eq!(5001 - window.first_index().unwrap(), expected_count);
        }
    }
}
