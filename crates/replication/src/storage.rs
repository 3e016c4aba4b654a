//! What a replica needs of its disk.

use std::{io, time::Duration};

use serde::{Deserialize, Serialize};
use trackmesh_types::{Cycle, UnixTime};

use crate::{Checkpoint, Entry, EpochPin};

/// The log is a checkpoint and the entries after it. History is the committed entries before that.
///
/// A write that returns `Ok` is durable. After an error the replica repeats it, perhaps with more
/// entries. All methods but `take_log` run in disk jobs, and may block.
pub trait Storage {
    /// Hands over the log as it was found. Called once, first.
    fn take_log(&mut self) -> StoredLog;

    /// Makes the log that was found durable.
    fn sync_log(&mut self) -> io::Result<()>;

    /// Stores `term`, and replaces the log from the first index of `entries` on, if there is one.
    fn append_entries(&mut self, term: u64, entries: &[Entry]) -> io::Result<()>;

    /// Notes that the stored entries up to `index` are committed. Need not be durable.
    fn mark_committed(&mut self, index: u64);

    /// Makes `checkpoint`, which is at the committed index, the start of the log.
    fn save_checkpoint(&mut self, checkpoint: &Checkpoint) -> io::Result<()>;

    /// Completes `save_checkpoint`. It is a step of its own, so that entries need not wait for both.
    fn seal_previous_log(&mut self);

    /// Replaces the log with a later `checkpoint`. The committed entries become history.
    fn install_checkpoint(&mut self, checkpoint: &Checkpoint) -> io::Result<()>;

    /// Does a bounded step of checking history. Missing cycles before `expired_before` are no gap.
    fn maintain_history(&mut self, expired_before: Cycle) -> HistoryProgress;

    /// Deletes a bounded number of the oldest segments, if they end before `cycle`.
    fn delete_history_before(&mut self, cycle: Cycle);

    /// Returns a cycle from which on the history holds at least `retention_cycles` saved cycles, as
    /// late as whole segments allow, or 0. Cycles that were skipped do not count.
    fn find_expiry_cycle(&self, retention_cycles: u64) -> Cycle;

    /// Returns the time until the disk is full, unless `retention_cycles` prevents that.
    fn estimate_time_until_full(&self, retention_cycles: Option<u64>) -> Option<Duration>;

    /// Stores or removes `pending` without using a block of the disk.
    fn save_pending_retention(&mut self, pending: Option<PendingRetention>) -> io::Result<()>;

    /// Returns the first committed entries that it holds within `gap`: at least one, and no more
    /// once they reach `max_bytes`.
    fn read_history(&mut self, gap: HistoryGap, max_bytes: usize) -> Option<HistoryChunk>;

    /// Stores what `read_history` returned on another replica. Ignores a chunk that fills no gap.
    fn write_history(&mut self, chunk: &HistoryChunk) -> io::Result<()>;
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum StorageOrigin {
    /// This process created the storage, so no earlier incarnation of the replica exists.
    Created,
    /// An operator has just begun its epoch, and no earlier process has run on it.
    Branched,
    /// An operator initialized it at some time. Its contents may be old.
    Initialized,
    /// An operator restored it from a backup, and its log has not grown since.
    Restored,
    /// Its log was unreadable, and what precedes that has not grown since. Counts as a lost disk.
    Truncated,
    /// It has no mark of initialization, as after the loss of a disk.
    #[default]
    Unmarked,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct StoredLog {
    /// Names the epoch of the log.
    pub pin: EpochPin,
    pub origin: StorageOrigin,
    /// When an operator initialized the storage, if it states that.
    pub initialization_time: Option<UnixTime>,
    pub term: u64,
    pub checkpoint: Checkpoint,
    pub entries: Vec<Entry>,
    pub committed_index: u64,
    pub pending_retention: Option<PendingRetention>,
}

/// A retention limit that an operator set while the log could not be written.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PendingRetention {
    pub retention_cycles: Option<u64>,
    /// This replica has deleted the earlier cycles.
    pub expired_before: Cycle,
    /// The last applied entry at the time of the request.
    pub applied_index: u64,
}

/// The missing entries `after_index + 1..=last_index`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryGap {
    pub after_index: u64,
    pub last_index: u64,
}

/// Consecutive committed entries.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HistoryChunk {
    /// The state before `entries`. May be absent if they begin at the start of the gap.
    pub checkpoint: Option<Checkpoint>,
    pub entries: Vec<Entry>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct HistoryProgress {
    /// Further steps have work to do, and may find more gaps.
    pub is_checking: bool,
    /// `gaps` covers all files, whose checksums may still be unchecked.
    pub is_listed: bool,
    /// Newest first.
    pub gaps: Vec<HistoryGap>,
    /// The newest gap that counts as expired, although this replica would not delete its entries.
    /// An expiry of archive version 1 can stem from a wrong clock, so a peer may still have them.
    pub expired_gap: Option<HistoryGap>,
}
