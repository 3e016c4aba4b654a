//! Hands out the jobs of a replica, and takes in their outcomes.

use trackmesh_types::Instant;

use super::Replica;
use crate::{
    FinishedJob, Payload, ReplicaJob,
    codec::CodecOutcome,
    disk::{DiskOutcome, Task, TaskOutcome},
    job::Outcome,
    message::Body,
};

impl Replica {
    pub fn poll_job(&mut self, now: Instant) -> Option<ReplicaJob> {
        self.create_disk_job(now).or_else(|| {
            let task = self.consensus.codec_tasks.pop_front()?;
            Some(ReplicaJob::new_codec(|| task.run()))
        })
    }

    pub fn finish_job(&mut self, now: Instant, job: FinishedJob) {
        match job.0 {
            Outcome::Disk(outcome) => self.finish_disk_job(now, *outcome),
            Outcome::Codec(outcome) => self.finish_codec_job(now, *outcome),
        }
        self.process_output(now);
    }

    fn create_disk_job(&mut self, now: Instant) -> Option<ReplicaJob> {
        if !self.consensus.writes.is_empty() {
            self.write_timer.record_waiting_write(now);
        }
        if !self.disk.is_idle() {
            return None;
        }
        let queue = &mut self.consensus.writes;
        let writes = (self.deadlines.write_retry == Instant::NEVER).then(|| queue.start_writes());
        self.write_timer.started_at =
            writes.as_ref().filter(|writes| !writes.is_empty()).map(|_| now);
        let batch =
            self.disk.create_batch(writes, queue.get_synced_index(), &self.consensus.applied)?;
        Some(ReplicaJob::new_disk(|| batch.run()))
    }

    fn finish_disk_job(&mut self, now: Instant, outcome: DiskOutcome) {
        let (synced_count, error, task) = self.disk.finish_batch(outcome);
        let was_running = self.is_running();
        let previous_position = self.consensus.writes.synced_position;
        if self.consensus.writes.finish_writes(synced_count) {
            self.refill.recheck_history(now);
        }
        let has_synced_entries = self.consensus.writes.synced_position != previous_position;
        if self.write_timer.finish_job(now, has_synced_entries) {
            self.write_error = error.map(|error| error.to_string());
            // Any acknowledgement, even of an old index, counts in the leader's check of its quorum.
            if synced_count > 0 {
                self.consensus.confirm_writes();
            }
            self.borrow_sender().announce_sync();
            if self.write_error.is_some() {
                self.deadlines.write_retry = now + self.peers.get_retry_interval();
            }
            // A coordinator waits for the sync of a promise.
            let is_promising = self.recovery.promise.is_some() && self.get_leader().is_none();
            if was_running != self.is_running() || (is_promising && synced_count > 0) {
                self.deadlines.status = now;
            }
            self.borrow_recovery().lead_completed_round(now);
        }
        if let Some(task) = task {
            self.finish_disk_task(now, task);
        }
    }

    fn finish_disk_task(&mut self, now: Instant, outcome: TaskOutcome) {
        match outcome {
            TaskOutcome::CheckpointSaved { index } => {
                self.consensus.checkpoint_index = self.consensus.checkpoint_index.max(index);
                self.deadlines.checkpoint = Instant::NEVER;
                self.disk.cancel_checkpoint();
                self.disk.push_task(Task::SealPreviousLog);
            }
            TaskOutcome::Maintained(maintenance) => {
                self.borrow_retention().update_retention(&maintenance);
                self.refill_history(now, maintenance.progress);
            }
            TaskOutcome::ExpiryFound { retention_cycles, expiry } => {
                self.borrow_retention().extend_pending_expiry(retention_cycles, expiry)
            }
            TaskOutcome::PendingRetentionSaved(pending) => self.retention.stored_pending = pending,
            TaskOutcome::HistoryRead { requester, chunk } => {
                self.borrow_sender().send_body(requester, Body::HistoryResponse { chunk })
            }
            TaskOutcome::SampleRead { requester, sample } => {
                self.recovery.history.samples.insert(requester, sample);
                self.send_status(now, requester);
            }
            TaskOutcome::HistoryWritten { is_stored, byte_count } => {
                self.refill.finish_request(now, is_stored, byte_count)
            }
        }
    }

    pub(super) fn finish_codec_job(&mut self, now: Instant, outcome: CodecOutcome) {
        match outcome {
            CodecOutcome::Encoded { term, picture, encoded } => {
                let membership =
                    self.is_saving_slowly(now).then(|| self.plan_next_membership(now)).flatten();
                // One message carries both entries, so that a follower syncs them together too.
                self.consensus.node.set_batch_append(membership.is_some());
                self.consensus.finish_encoding(term, picture, encoded);
                if let Some(membership) = membership {
                    self.consensus.propose_payload(Payload::Membership(membership));
                }
                self.consensus.node.set_batch_append(false);
            }
            CodecOutcome::Decoded { position, picture } => {
                self.consensus.finish_decoding(position, picture)
            }
            CodecOutcome::Copied(copy) => self.consensus.finish_copying(copy),
            CodecOutcome::CheckpointCreated { message, checkpoint } => {
                self.sender.checkpoint_receivers.remove(&message.to);
                self.borrow_sender().send_raft_message(now, &message, Some(checkpoint));
            }
            CodecOutcome::Restored { sender, message, state } => {
                self.is_restoring = false;
                if state.is_some() {
                    self.handle_raft_message(now, sender, message, state);
                }
            }
        }
    }
}
