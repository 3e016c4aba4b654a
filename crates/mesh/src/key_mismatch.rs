//! The nodes in reach whose frames no key of this node opens, as after a missed key change.

use std::collections::BTreeMap;

use trackmesh_types::NodeId;

use crate::time::{Micros, SECOND};

/// The sender ID of such a frame is not authenticated, so the table is bounded.
const MAX_SENDER_COUNT: usize = 64;
/// A corrupted frame or two is no mismatch.
const MIN_FRAME_COUNT: u32 = 3;
const ENTRY_LIFETIME: Micros = 10 * SECOND;

#[derive(Default)]
pub struct KeyMismatches(BTreeMap<NodeId, Entry>);

#[derive(Default)]
struct Entry {
    frame_count: u32,
    expiry: Micros,
}

impl KeyMismatches {
    pub fn record_frame(&mut self, now: Micros, sender: NodeId) {
        self.0.retain(|_, entry| entry.expiry > now);
        if self.0.len() < MAX_SENDER_COUNT || self.0.contains_key(&sender) {
            let entry = self.0.entry(sender).or_default();
            entry.frame_count = entry.frame_count.saturating_add(1);
            entry.expiry = now + ENTRY_LIFETIME;
        }
    }

    pub fn list_senders(&self, now: Micros) -> impl Iterator<Item = NodeId> {
        (self.0.iter())
            .filter(move |(_, entry)| entry.frame_count >= MIN_FRAME_COUNT && entry.expiry > now)
            .map(|(&id, _)| id)
    }
}
