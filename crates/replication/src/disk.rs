//! Every call of the storage, in batches that run beside the event loop.

use std::{collections::VecDeque, io, mem::discriminant, time::Duration};

use trackmesh_types::{Cycle, NodeId};

use crate::{
    HistoryChunk, HistoryGap, HistoryProgress, PendingRetention, Storage, applied::AppliedState,
    relation::CycleSample, write_queue::Write,
};

const MAX_TASK_COUNT: usize = 32;
/// A slow disk always has writes waiting, so a task joins a batch after yielding to this many.
const MAX_YIELD_COUNT: u32 = 3;
/// A sample looks for a picture among this many entries.
const MAX_SAMPLE_ENTRY_COUNT: usize = 64;

/// Work that no commit waits for.
pub enum Task {
    /// Starts a new segment at the applied state.
    SaveCheckpoint,
    SealPreviousLog,
    Maintain(MaintenanceRequest),
    FindExpiry {
        retention_cycles: u64,
    },
    SavePendingRetention(Option<PendingRetention>),
    ReadHistory {
        requester: NodeId,
        gap: HistoryGap,
        max_bytes: usize,
    },
    ReadSample {
        requester: NodeId,
        index: u64,
        expired_before: Cycle,
    },
    WriteHistory {
        chunk: Box<HistoryChunk>,
        byte_count: usize,
    },
}

pub struct MaintenanceRequest {
    pub retention_cycles: Option<u64>,
    pub saved_expiry: Cycle,
    pub unlogged_expiry: Cycle,
}

pub struct Maintenance {
    /// As in the request.
    pub retention_cycles: Option<u64>,
    /// The history before this cycle exceeds `retention_cycles`.
    pub own_expiry: Cycle,
    pub deletion_limit: Cycle,
    pub time_until_full: Option<Duration>,
    pub progress: HistoryProgress,
}

pub enum TaskOutcome {
    CheckpointSaved { index: u64 },
    Maintained(Maintenance),
    ExpiryFound { retention_cycles: u64, expiry: Cycle },
    PendingRetentionSaved(Option<PendingRetention>),
    HistoryRead { requester: NodeId, chunk: Option<Box<HistoryChunk>> },
    SampleRead { requester: NodeId, sample: CycleSample },
    HistoryWritten { is_stored: bool, byte_count: usize },
}

/// The input of one disk job.
pub struct Batch {
    storage: Box<dyn Storage + Send>,
    writes: Vec<Write>,
    /// The commit index that is on the disk before `writes`.
    committed_index: u64,
    /// Set if `writes` complete the log up to this state.
    applied: Option<AppliedState>,
    task: Option<Task>,
}

pub struct DiskOutcome {
    storage: Box<dyn Storage + Send>,
    /// The number of writes that succeeded.
    synced_count: usize,
    /// Why the next write failed.
    error: Option<io::Error>,
    marked_index: u64,
    task: Option<TaskOutcome>,
}

pub struct Disk {
    /// `None` while a job has it.
    storage: Option<Box<dyn Storage + Send>>,
    tasks: VecDeque<Task>,
    yield_count: u32,
    /// The storage knows that the entries up to this index are committed.
    marked_index: u64,
}

impl Disk {
    pub fn new(storage: Box<dyn Storage + Send>) -> Self {
        Self { storage: Some(storage), tasks: VecDeque::new(), yield_count: 0, marked_index: 0 }
    }

    pub fn is_idle(&self) -> bool {
        self.storage.is_some()
    }

    /// Replaces a waiting task that `task` supersedes.
    pub fn push_task(&mut self, task: Task) {
        let key = task.get_key();
        if let Some(waiting) = self.tasks.iter_mut().find(|waiting| waiting.get_key() == key) {
            *waiting = task;
        } else if self.tasks.len() < MAX_TASK_COUNT || !matches!(task, Task::ReadHistory { .. }) {
            self.tasks.push_back(task);
        }
    }

    pub fn cancel_checkpoint(&mut self) {
        self.tasks.retain(|task| !matches!(task, Task::SaveCheckpoint));
    }

    /// Returns the next batch, if there is work. `writes` is `None` while they are postponed.
    pub fn create_batch(
        &mut self,
        writes: Option<Vec<Write>>,
        synced_index: u64,
        applied: &AppliedState,
    ) -> Option<Batch> {
        let committed_index = synced_index.min(applied.position.index);
        let has_writes = writes.as_ref().is_some_and(|writes| !writes.is_empty());
        if !has_writes && self.tasks.is_empty() && committed_index <= self.marked_index {
            return None;
        }
        let storage = self.storage.take()?;
        let task = self.tasks.pop_front_if(|_| !has_writes || self.yield_count >= MAX_YIELD_COUNT);
        let is_yielding = task.is_none() && !self.tasks.is_empty();
        self.yield_count = if is_yielding { self.yield_count + 1 } else { 0 };
        let applied = writes.is_some().then(|| applied.clone());
        Some(Batch { storage, writes: writes.unwrap_or_default(), committed_index, applied, task })
    }

    /// Returns the number of synced writes, the error of the next one, and the task's outcome.
    pub fn finish_batch(
        &mut self,
        outcome: DiskOutcome,
    ) -> (usize, Option<io::Error>, Option<TaskOutcome>) {
        (self.storage, self.marked_index) = (Some(outcome.storage), outcome.marked_index);
        (outcome.synced_count, outcome.error, outcome.task)
    }
}

impl Batch {
    pub fn run(self) -> DiskOutcome {
        let Self { mut storage, writes, committed_index, applied, task } = self;
        storage.mark_committed(committed_index);
        let apply_write = |(index, write): (usize, &Write)| {
            write.apply_to(storage.as_mut()).err().map(|error| (index, error))
        };
        let (failed_index, error) = writes.iter().enumerate().find_map(apply_write).unzip();
        let applied = applied.filter(|_| error.is_none());
        let marked_index = applied.as_ref().map_or(committed_index, |state| state.position.index);
        storage.mark_committed(marked_index);
        let task = task.and_then(|task| task.run(storage.as_mut(), applied));
        let synced_count = failed_index.unwrap_or(writes.len());
        DiskOutcome { storage, synced_count, error, marked_index, task }
    }
}

impl Task {
    fn get_key(&self) -> impl PartialEq + use<> {
        match self {
            Self::ReadHistory { requester, .. } | Self::ReadSample { requester, .. } => {
                (discriminant(self), Some(*requester))
            }
            _ => (discriminant(self), None),
        }
    }

    fn run(self, storage: &mut dyn Storage, applied: Option<AppliedState>) -> Option<TaskOutcome> {
        Some(match self {
            Self::SaveCheckpoint => {
                let checkpoint = applied?.create_checkpoint();
                storage.save_checkpoint(&checkpoint).ok()?;
                TaskOutcome::CheckpointSaved { index: checkpoint.position.index }
            }
            Self::SealPreviousLog => {
                storage.seal_previous_log();
                return None;
            }
            Self::Maintain(request) => TaskOutcome::Maintained(maintain_history(storage, &request)),
            Self::FindExpiry { retention_cycles } => TaskOutcome::ExpiryFound {
                retention_cycles,
                expiry: storage.find_expiry_cycle(retention_cycles),
            },
            Self::SavePendingRetention(pending) => {
                if let Err(error) = storage.save_pending_retention(pending) {
                    tracing::debug!(%error, "cannot store the pending retention limit");
                    return None;
                }
                TaskOutcome::PendingRetentionSaved(pending)
            }
            Self::ReadHistory { requester, gap, max_bytes } => TaskOutcome::HistoryRead {
                requester,
                chunk: storage.read_history(gap, max_bytes).map(Box::new),
            },
            Self::ReadSample { requester, index, expired_before } => TaskOutcome::SampleRead {
                requester,
                sample: CycleSample {
                    index,
                    cycle: find_last_cycle(storage, index),
                    expired_before,
                },
            },
            Self::WriteHistory { chunk, byte_count } => TaskOutcome::HistoryWritten {
                is_stored: storage.write_history(&chunk).is_ok(),
                byte_count,
            },
        })
    }
}

/// Returns the cycle of the last picture up to `last_index`, unless an entry after it is missing.
fn find_last_cycle(storage: &mut dyn Storage, last_index: u64) -> Option<Cycle> {
    let read_entry = |index: u64| {
        let gap = HistoryGap { after_index: index - 1, last_index: index };
        storage.read_history(gap, 1)?.entries.pop()
    };
    let mut entries = (1..=last_index).rev().take(MAX_SAMPLE_ENTRY_COUNT).map_while(read_entry);
    entries.find_map(|entry| Some(entry.get_picture()?.cycle))
}

fn maintain_history(storage: &mut dyn Storage, request: &MaintenanceRequest) -> Maintenance {
    let &MaintenanceRequest { retention_cycles, saved_expiry, unlogged_expiry } = request;
    let own_expiry = retention_cycles.map_or(Cycle(0), |count| storage.find_expiry_cycle(count));
    // `saved_expiry` alone is not enough: in an archive of version 1 it can stem from a wrong clock.
    let deletion_limit = saved_expiry.min(own_expiry).max(unlogged_expiry);
    storage.delete_history_before(deletion_limit);
    Maintenance {
        retention_cycles,
        own_expiry,
        deletion_limit,
        time_until_full: storage.estimate_time_until_full(retention_cycles),
        progress: storage.maintain_history(saved_expiry.max(unlogged_expiry)),
    }
}
