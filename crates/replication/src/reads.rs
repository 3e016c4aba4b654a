//! Linearizable reads, batched into rounds of Raft's ReadIndex.

use std::{collections::VecDeque, time::Duration};

use trackmesh_types::Instant;

const READ_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_PENDING_READS: usize = 4096;

struct Read {
    request_id: u64,
    expires_at: Instant,
    /// Earlier rounds began before the read did, so they say nothing about it.
    first_round: u64,
    /// The commit index that a round has confirmed.
    index: Option<u64>,
}

#[derive(Default)]
pub struct Reads {
    pending: VecDeque<Read>,
    next_round: u64,
    /// No round starts before this time, unless the last one has finished.
    retry_at: Instant,
}

impl Reads {
    pub fn add_read(&mut self, now: Instant, request_id: u64) {
        if self.pending.len() < MAX_PENDING_READS {
            let (expires_at, first_round) = (now + READ_TIMEOUT, self.next_round);
            self.pending.push_back(Read { request_id, expires_at, first_round, index: None });
        }
    }

    /// Returns the number of a round to start, if one is due.
    pub fn start_round(&mut self, now: Instant, retry_timeout: Duration) -> Option<u64> {
        while self.pending.pop_front_if(|read| read.expires_at <= now).is_some() {}
        if now < self.retry_at || self.pending.back()?.index.is_some() {
            return None;
        }
        self.retry_at = now + retry_timeout;
        Some(self.allocate_round())
    }

    /// Returns a round number above all earlier ones. A leader drops any other as a duplicate.
    pub fn allocate_round(&mut self) -> u64 {
        self.next_round += 1;
        self.next_round - 1
    }

    pub fn finish_round(&mut self, round: u64, index: u64) {
        for read in self.pending.iter_mut().take_while(|read| read.first_round <= round) {
            read.index.get_or_insert(index);
        }
        if round.checked_add(1) == Some(self.next_round) {
            self.retry_at = Instant::default();
        }
    }

    /// Returns the request ID of a read that the state at `applied_index` may answer.
    pub fn pop_ready(&mut self, applied_index: u64) -> Option<u64> {
        let is_ready = |read: &mut Read| read.index.is_some_and(|index| index <= applied_index);
        self.pending.pop_front_if(is_ready).map(|read| read.request_id)
    }
}
