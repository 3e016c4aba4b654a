//! The nodes in reach whose frames no key of this node opens, as after a missed key change.

use std::collections::BTreeMap;

use trackmesh_types::{Interface, NodeId};

use crate::time::{Micros, SECOND};

/// The sender ID of such a frame is not authenticated, so the table is bounded.
const MAX_SENDER_COUNT: usize = 64;
/// A corrupted frame or two is no mismatch.
const MIN_FRAME_COUNT: u32 = 3;
const ENTRY_LIFETIME: Micros = 10 * SECOND;

#[derive(Default)]
pub struct KeyMismatches {
    entries: BTreeMap<NodeId, Entry>,
    /// The last sender that has entered the table.
    pub new_sender: Option<(Interface, NodeId)>,
}

#[derive(Default)]
struct Entry {
    frame_count: u32,
    expiry: Micros,
}

impl KeyMismatches {
    pub fn record_frame(&mut self, now: Micros, interface: Interface, sender: NodeId) {
        self.entries.retain(|_, entry| entry.expiry > now);
        if self.entries.len() < MAX_SENDER_COUNT || self.entries.contains_key(&sender) {
            let entry = self.entries.entry(sender).or_default();
            if entry.frame_count == 0 {
                self.new_sender = Some((interface, sender));
            }
            entry.frame_count = entry.frame_count.saturating_add(1);
            entry.expiry = now + ENTRY_LIFETIME;
        }
    }

    pub fn list_senders(&self, now: Micros) -> impl Iterator<Item = NodeId> {
        (self.entries.iter())
            .filter(move |(_, entry)| entry.frame_count >= MIN_FRAME_COUNT && entry.expiry > now)
            .map(|(&id, _)| id)
    }
}
