//! Runs the disk jobs of a replica on virtual time, for simulation and tests.

use std::time::Duration;

use trackmesh_replication::{FinishedJob, ReplicaJob};
use trackmesh_types::Instant;

use crate::MemoryFileSystem;

/// A job takes the delays of its syncs, and a loss of power can interrupt it before any of them.
#[derive(Default)]
pub struct VirtualDrive {
    pub file_system: MemoryFileSystem,
    /// With its start and its end.
    running_job: Option<(Instant, Instant, FinishedJob)>,
}

impl VirtualDrive {
    pub fn start_job(&mut self, now: Instant, job: ReplicaJob) {
        let (finished, duration) = self.file_system.run_operations(|| job.run());
        self.running_job = Some((now, now + duration, finished));
    }

    /// Applies to every sync that begins after `now`.
    pub fn set_sync_delay(&mut self, now: Instant, sync_delay: Duration) {
        let elapsed = self.running_job.as_ref().map_or(Duration::MAX, |(start, ..)| now - *start);
        let duration = self.file_system.set_sync_delay(sync_delay, elapsed);
        if let Some((start, end, _)) = &mut self.running_job {
            *end = *start + duration;
        }
    }

    pub fn get_job_end(&self) -> Instant {
        self.running_job.as_ref().map_or(Instant::NEVER, |(_, end, _)| *end)
    }

    pub fn take_finished_job(&mut self, now: Instant) -> Option<FinishedJob> {
        self.running_job.take_if(|(_, end, _)| *end <= now).map(|(_, _, job)| job)
    }

    /// See `MemoryFileSystem::lose_power` for `torn_seed`.
    pub fn lose_power(&mut self, now: Instant, torn_seed: Option<u64>) {
        if let Some((start, ..)) = self.running_job.take() {
            self.file_system.interrupt_operations(now - start);
        }
        self.file_system.lose_power(torn_seed);
    }
}
