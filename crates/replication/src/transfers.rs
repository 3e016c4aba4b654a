//! Limits how often a leader sends the same entries or a checkpoint.
//!
//! The Raft library repeats unacknowledged entries after each heartbeat. On a radio an entry takes
//! longer than a heartbeat interval to arrive, so the copies would congest the link.

use std::{collections::BTreeMap, time::Duration};

use raft::{
    ProgressState, RawNode, SnapshotStatus,
    eraftpb::{Message, MessageType},
};
use trackmesh_types::Instant;

use crate::window::LogWindow;

/// Four followers share the link of the leader, and relays are half duplex.
const LINK_SHARING_FACTOR: f64 = 8.0;
const MAX_BACKOFF_FACTOR: u32 = 8;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Content {
    EntriesAfter(u64),
    Checkpoint,
}

struct Transfer {
    retry_at: Instant,
    backoff_factor: u32,
}

pub struct Transfers {
    link_rate_bit_s: f64,
    /// By the Raft ID of the receiver.
    in_flight: BTreeMap<(u64, Content), Transfer>,
}

impl Transfers {
    pub fn new(link_rate_bit_s: f64) -> Self {
        Self { link_rate_bit_s, in_flight: BTreeMap::new() }
    }

    pub fn is_duplicate(&self, now: Instant, message: &Message) -> bool {
        let key = (message.to, Content::EntriesAfter(message.index));
        has_entries(message) && self.in_flight.get(&key).is_some_and(|sent| now < sent.retry_at)
    }

    pub fn record_sent(
        &mut self,
        now: Instant,
        message: &Message,
        byte_count: usize,
        latency_allowance: Duration,
    ) {
        let content = match message.msg_type {
            MessageType::MsgSnapshot => Content::Checkpoint,
            _ if has_entries(message) => Content::EntriesAfter(message.index),
            _ => return,
        };
        let previous = self.in_flight.get(&(message.to, content));
        let backoff_factor =
            previous.map_or(1, |previous| (previous.backoff_factor * 2).min(MAX_BACKOFF_FACTOR));
        let airtime_s = byte_count as f64 * 8.0 * LINK_SHARING_FACTOR / self.link_rate_bit_s;
        let timeout = latency_allowance + Duration::from_secs_f64(airtime_s);
        let retry_at = now + timeout * backoff_factor;
        self.in_flight.insert((message.to, content), Transfer { retry_at, backoff_factor });
    }

    /// A rejection shows that the entries arrived and were dropped, so they may be sent again.
    pub fn record_received(&mut self, message: &Message) {
        if message.msg_type == MessageType::MsgAppendResponse && message.reject {
            self.in_flight.remove(&(message.from, Content::EntriesAfter(message.index)));
        }
    }

    /// Forgets finished transfers, and tells `node` of checkpoints that timed out.
    pub fn expire_transfers(&mut self, now: Instant, node: &mut RawNode<LogWindow>) {
        if node.raft.state != raft::StateRole::Leader {
            self.in_flight.clear();
        }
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
