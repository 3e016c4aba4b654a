//! Fills the gaps in a replica's history from the other replicas, one chunk at a time.

use std::{ops::Range, time::Duration};

use trackmesh_types::{Instant, NodeId};

use crate::{HistoryGap, HistoryProgress, message::Body};

pub const MAX_CHUNK_BYTES: u32 = 512 << 10;
const MIN_CHUNK_BYTES: u32 = 16 << 10;
/// A chunk occupies the link for about this long, which bounds the delay of a live entry.
const CHUNK_AIRTIME_S: f64 = 0.05;
/// The pause after a chunk, in multiples of its airtime.
const PAUSE_FACTOR: f64 = 3.0;
/// The timeout of a request allows for this many bytes, because a response can hold a checkpoint.
const TIMEOUT_BYTES: usize = 12 << 20;
/// Long entries extend the timeout too, so a lost request needs this limit.
const MAX_EXTENSION_COUNT: usize = 32;
const BUSY_INTERVAL: Duration = Duration::from_millis(50);
const IDLE_INTERVAL: Duration = Duration::from_secs(1);
/// The time after one saved picture in which the next is expected.
const NEXT_PICTURE_WINDOW: Range<Duration> =
    Duration::from_millis(600)..Duration::from_millis(1300);

pub struct Refill {
    link_rate_bit_s: f64,
    due_at: Instant,
    /// While the next picture is being built and saved, the disk and the link are left to it.
    reserved: Range<Instant>,
    pub progress: HistoryProgress,
    /// Selects the peer and the gap. Each request that brings nothing moves to the next pair.
    attempt: usize,
    is_waiting: bool,
    /// They include a station that has been replaced.
    reachable_peers: Vec<NodeId>,
    last_request: Option<(NodeId, HistoryGap)>,
    /// The peers that have answered that they hold no entry of a present gap.
    refusals: Vec<(NodeId, HistoryGap)>,
    /// How often the timeout of the open request was extended.
    extension_count: usize,
}

impl Refill {
    pub fn new(now: Instant, link_rate_bit_s: f64) -> Self {
        let progress = HistoryProgress { is_checking: true, ..HistoryProgress::default() };
        Self {
            link_rate_bit_s,
            due_at: now,
            reserved: now..now,
            progress,
            attempt: 0,
            is_waiting: false,
            reachable_peers: Vec::new(),
            last_request: None,
            refusals: Vec::new(),
            extension_count: 0,
        }
    }

    pub fn get_deadline(&self) -> Instant {
        if self.reserved.contains(&self.due_at) { self.reserved.end } else { self.due_at }
    }

    pub fn record_saved_picture(&mut self, now: Instant) {
        if self.reserved.contains(&self.due_at) {
            self.due_at = now + BUSY_INTERVAL;
        }
        self.reserved = now + NEXT_PICTURE_WINDOW.start..now + NEXT_PICTURE_WINDOW.end;
    }

    pub fn get_request_timeout(&self) -> Duration {
        IDLE_INTERVAL + self.compute_airtime(TIMEOUT_BYTES)
    }

    /// Call it while a long response may be arriving.
    pub fn extend_request_timeout(&mut self, now: Instant) {
        if self.is_waiting && self.extension_count < MAX_EXTENSION_COUNT {
            self.due_at = self.due_at.max(now + self.get_request_timeout());
            self.extension_count += 1;
        }
    }

    pub fn is_complete(&self) -> bool {
        !self.progress.is_checking && self.progress.gaps.is_empty()
    }

    /// Returns whether there are gaps, and neither `members` nor the reachable peers can fill any.
    pub fn is_exhausted(&self, members: &[NodeId]) -> bool {
        let peers = members.iter().chain(&self.reachable_peers);
        let is_refused = |&gap| peers.clone().all(|&peer| self.refusals.contains(&(peer, gap)));
        !self.progress.gaps.is_empty() && self.progress.gaps.iter().all(is_refused)
    }

    /// Returns whether `peer` can hold a missing entry, which is unknown until the check has ended.
    pub fn is_possible_source(&self, peer: NodeId) -> bool {
        let is_refused = |&gap| self.refusals.contains(&(peer, gap));
        self.progress.is_checking || !self.progress.gaps.iter().all(is_refused)
    }

    /// Looks for gaps at once, after the log has skipped entries.
    pub fn recheck_history(&mut self, now: Instant) {
        (self.progress.is_checking, self.progress.is_listed, self.due_at) = (true, false, now);
    }

    /// Suspends the timer while the disk does a step of maintenance, or stores a chunk.
    pub fn wait_for_disk(&mut self) {
        self.due_at = Instant::NEVER;
    }

    /// Follows a step of maintenance. Returns a request for one of `peers` if there is a gap.
    pub fn finish_step(
        &mut self,
        now: Instant,
        progress: HistoryProgress,
        peers: &[NodeId],
    ) -> Option<(NodeId, Body)> {
        self.attempt += usize::from(std::mem::take(&mut self.is_waiting));
        (self.progress, self.reachable_peers) = (progress, peers.to_vec());
        self.due_at = now + if self.is_complete() { IDLE_INTERVAL } else { BUSY_INTERVAL };
        let HistoryProgress { gaps, expired_gap, .. } = &self.progress;
        self.refusals.retain(|(_, gap)| gaps.contains(gap) || Some(*gap) == *expired_gap);
        let (peer, gap) = if gaps.is_empty() {
            let gap = (*expired_gap)?;
            peers
                .iter()
                .map(|&peer| (peer, gap))
                .find(|request| !self.refusals.contains(request))?
        } else {
            let gap = gaps[self.attempt.checked_div(peers.len())? % gaps.len()];
            (peers[self.attempt % peers.len()], gap)
        };
        self.last_request = Some((peer, gap));
        let max_bytes = (self.link_rate_bit_s / 8.0 * CHUNK_AIRTIME_S) as u32;
        let max_bytes = max_bytes.clamp(MIN_CHUNK_BYTES, MAX_CHUNK_BYTES);
        (self.is_waiting, self.extension_count) = (true, 0);
        self.due_at = now + self.get_request_timeout();
        Some((peer, Body::HistoryRequest { gap, max_bytes }))
    }

    /// Follows an answer of `peer` without entries.
    pub fn handle_refusal(&mut self, now: Instant, peer: NodeId, byte_count: usize) {
        let request = self.last_request.take_if(|(requested, _)| *requested == peer);
        self.refusals.extend(request.filter(|request| !self.refusals.contains(request)));
        self.finish_request(now, false, byte_count);
    }

    pub fn finish_request(&mut self, now: Instant, is_stored: bool, byte_count: usize) {
        self.is_waiting = !is_stored;
        let pause = self.compute_airtime(byte_count).mul_f64(PAUSE_FACTOR);
        self.due_at = now + if is_stored { pause } else { pause + BUSY_INTERVAL };
    }

    fn compute_airtime(&self, byte_count: usize) -> Duration {
        Duration::from_secs_f64(byte_count as f64 * 8.0 / self.link_rate_bit_s)
    }
}
