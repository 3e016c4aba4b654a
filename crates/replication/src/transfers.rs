//! Limits how often a leader sends the same entries or a checkpoint.
//!
//! After each heartbeat the Raft library probes a follower that has not acknowledged everything, and
//! then repeats the entries. On a radio an entry takes longer than a heartbeat interval to arrive, so
//! the copies would congest the link.

use std::{collections::BTreeMap, time::Duration};

use raft::{
    Progress, ProgressState, RawNode, SnapshotStatus,
    eraftpb::{Message, MessageType},
};
use trackmesh_types::{Instant, NodeId};

use crate::{
    Incarnation, delivery_timer::DeliveryTimer, relay_monitor::RelayMonitor,
    throughput::Throughput, window::LogWindow,
};

/// Followers and reports share the link of the leader, and relays are half duplex. The factor is
/// generous, because the mesh repairs long messages and a timeout discards all that has arrived.
const LINK_SHARING_FACTOR: u32 = 16;
const MAX_BACKOFF_FACTOR: u32 = 8;
/// A repetition of fewer bytes costs about as much as the heartbeats in its timeout, so
/// it needs no backoff.
pub const MIN_BACKOFF_BYTES: usize = 1200;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Content {
    EntriesAfter(u64),
    Checkpoint,
}

struct Transfer {
    retry_at: Instant,
    backoff_factor: u32,
    byte_count: usize,
}

pub struct Transfers {
    link_rate_bit_s: f64,
    /// By the Raft ID of the receiver.
    in_flight: BTreeMap<(u64, Content), Transfer>,
    /// The last entry for which each receiver has sent a receipt.
    receipts: BTreeMap<u64, u64>,
    /// See `Replica::set_busy_receivers`.
    pub busy_receivers: Vec<NodeId>,
    pub relay_monitor: RelayMonitor,
    pub delivery_timer: DeliveryTimer,
    pub throughput: Throughput,
}

impl Transfers {
    pub fn new(link_rate_bit_s: f64) -> Self {
        let (in_flight, receipts, relay_monitor, delivery_timer, throughput) = Default::default();
        Self {
            link_rate_bit_s,
            in_flight,
            receipts,
            busy_receivers: Vec::new(),
            relay_monitor,
            delivery_timer,
            throughput,
        }
    }

    pub fn compute_airtime(&self, byte_count: usize) -> Duration {
        Duration::from_secs_f64(byte_count as f64 * 8.0 / self.link_rate_bit_s)
    }

    /// Returns the time that `byte_count` bytes may take from one replica to the next.
    pub fn compute_timeout(&self, byte_count: usize, latency_allowance: Duration) -> Duration {
        latency_allowance + self.compute_airtime(byte_count) * LINK_SHARING_FACTOR
    }

    pub fn count_bytes_in_flight(&self, now: Instant, receiver: u64) -> usize {
        let keys = (receiver, Content::EntriesAfter(0))..(receiver, Content::Checkpoint);
        let transfers = self.in_flight.range(keys).map(|(_, transfer)| transfer);
        transfers.filter(|sent| now < sent.retry_at).map(|sent| sent.byte_count).sum()
    }

    /// Returns whether `message` repeats entries that are on their way, or probes for them.
    ///
    /// On a radio, short entries arrive as fast as a probe, and their timeout is most of a cycle.
    pub fn is_redundant(&self, now: Instant, message: &Message, is_backbone: bool) -> bool {
        let is_busy = self.busy_receivers.contains(&Incarnation(message.to).get_node());
        let is_pending = |transfer: &Transfer| {
            (is_busy || now < transfer.retry_at)
                && (is_backbone || transfer.byte_count >= MIN_BACKOFF_BYTES)
        };
        let first_index = if message.entries.is_empty() { 0 } else { message.index };
        let [first, last] =
            [first_index, message.index].map(|index| (message.to, Content::EntriesAfter(index)));
        message.msg_type == MessageType::MsgAppend
            && self.in_flight.range(first..=last).any(|(_, transfer)| is_pending(transfer))
    }

    /// Returns whether `message` has entries that were not sent to its receiver before.
    pub fn is_first_attempt(&self, message: &Message) -> bool {
        has_entries(message)
            && !self.in_flight.contains_key(&(message.to, Content::EntriesAfter(message.index)))
    }

    /// Starts the timer of a message with entries or a checkpoint. Returns `timeout` with backoff.
    pub fn record_sent(
        &mut self,
        now: Instant,
        message: &Message,
        byte_count: usize,
        timeout: Duration,
    ) -> Duration {
        let content = match message.msg_type {
            MessageType::MsgSnapshot => Content::Checkpoint,
            _ if has_entries(message) => Content::EntriesAfter(message.index),
            _ => return timeout,
        };
        for entry in &message.entries {
            self.throughput.record_entry(now, entry.index, entry.data.len());
        }
        let previous =
            self.in_flight.get(&(message.to, content)).filter(|_| byte_count >= MIN_BACKOFF_BYTES);
        let backoff_factor =
            previous.map_or(1, |previous| (previous.backoff_factor * 2).min(MAX_BACKOFF_FACTOR));
        let retry_at = now + timeout * backoff_factor;
        let to = Incarnation(message.to).get_node().0;
        tracing::debug!(to, ?content, byte_count, backoff_factor, ?timeout, "sent to a follower");
        self.in_flight
            .insert((message.to, content), Transfer { retry_at, backoff_factor, byte_count });
        timeout * backoff_factor
    }

    pub fn record_received(&mut self, now: Instant, message: &Message) {
        if message.msg_type != MessageType::MsgAppendResponse {
            return;
        }
        let [first, last] = [0, message.index].map(|i| (message.from, Content::EntriesAfter(i)));
        if !message.reject {
            self.relay_monitor.record_confirmation(now, message.from, message.index);
            self.finish_transfers(message.from, message.index);
        } else if let Some(rejected) = self.in_flight.remove(&last) {
            // Those entries arrived first, so earlier ones are lost unless they are much larger.
            let earlier = self.in_flight.range_mut(first..last).map(|(_, transfer)| transfer);
            let lost = earlier.filter(|transfer| transfer.byte_count <= 2 * rejected.byte_count);
            lost.for_each(|transfer| transfer.retry_at = now);
        }
    }

    pub fn record_receipt(&mut self, receiver: u64, index: u64) {
        let last_index = self.receipts.entry(receiver).or_default();
        *last_index = index.max(*last_index);
        self.finish_transfers(receiver, index);
    }

    /// Returns the last entry that `receiver` is known to have, whether synced or not.
    pub fn get_received_index(&self, receiver: u64, progress: &Progress) -> u64 {
        self.receipts.get(&receiver).map_or(progress.matched, |&index| index.max(progress.matched))
    }

    fn finish_transfers(&mut self, receiver: u64, index: u64) {
        let [first, last] = [0, index].map(|index| (receiver, Content::EntriesAfter(index)));
        self.in_flight.retain(|key, _| !(first..last).contains(key));
    }

    /// Forgets finished transfers, and tells `node` of checkpoints that timed out.
    pub fn expire_transfers(&mut self, now: Instant, node: &mut RawNode<LogWindow>) {
        if node.raft.state != raft::StateRole::Leader {
            self.in_flight.clear();
            self.receipts.clear();
            self.relay_monitor = RelayMonitor::default();
            self.throughput.clear_measurements();
        } else {
            let followers = node.raft.prs().iter().filter(|&(&id, _)| id != node.raft.id);
            let indexes = followers
                .map(|(&id, progress)| (Incarnation(id), self.get_received_index(id, progress)));
            self.throughput.record_progress(now, &indexes.collect());
        }
        self.receipts.retain(|&receiver, _| node.raft.prs().get(receiver).is_some());
        let first_index = node.raft.raft_log.first_index();
        self.in_flight.retain(|&(receiver, content), transfer| {
            let Some(progress) = node.raft.prs().get(receiver) else { return false };
            if let Content::EntriesAfter(index) = content {
                return index >= progress.matched && index + 1 >= first_index;
            }
            let is_finished = progress.state == ProgressState::Replicate;
            if now >= transfer.retry_at {
                node.report_snapshot(receiver, SnapshotStatus::Failure);
            }
            !is_finished
        });
    }
}

fn has_entries(message: &Message) -> bool {
    message.msg_type == MessageType::MsgAppend && !message.entries.is_empty()
}
