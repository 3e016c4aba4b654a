//! The work of a replica that blocks or computes for long, which the driver runs on other threads.

use std::fmt;

use crate::{codec::CodecOutcome, disk::DiskOutcome};

/// Jobs of one kind run in order. A driver gives each kind a thread of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JobKind {
    /// Owns the storage while it runs, so there is at most one at a time.
    Disk,
    /// Encodes or decodes a picture.
    Codec,
}

pub(crate) enum Outcome {
    Disk(Box<DiskOutcome>),
    Codec(Box<CodecOutcome>),
}

/// Comes from `Replica::poll_job`.
pub struct ReplicaJob {
    kind: JobKind,
    work: Box<dyn FnOnce() -> Outcome + Send>,
}

/// Goes to `Replica::finish_job`.
pub struct FinishedJob(pub(crate) Outcome);

impl ReplicaJob {
    pub(crate) fn new_disk(work: impl FnOnce() -> DiskOutcome + Send + 'static) -> Self {
        Self { kind: JobKind::Disk, work: Box::new(|| Outcome::Disk(Box::new(work()))) }
    }

    pub(crate) fn new_codec(work: impl FnOnce() -> CodecOutcome + Send + 'static) -> Self {
        Self { kind: JobKind::Codec, work: Box::new(|| Outcome::Codec(Box::new(work()))) }
    }

    pub fn get_kind(&self) -> JobKind {
        self.kind
    }

    pub fn run(self) -> FinishedJob {
        FinishedJob((self.work)())
    }
}

impl fmt::Debug for ReplicaJob {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "ReplicaJob({:?})", self.kind)
    }
}

impl fmt::Debug for FinishedJob {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("FinishedJob")
    }
}
