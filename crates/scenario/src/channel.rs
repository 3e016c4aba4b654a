//! One frequency for all radios, with ideal carrier sense.
//!
//! Each sender records the airtime of its queued frames in a ring that only it writes. A sender
//! finds a gap by reading the rings of the senders that it hears. The table is lock-free, so
//! processes can share it although a fault may stop or kill one of them at any instruction.

use std::{
    ops::Range,
    sync::atomic::{AtomicU64, Ordering::SeqCst},
};

use trackmesh_types::NodeId;

use crate::Scenario;

/// A slot holds the start in microseconds modulo 2^38, above the duration in microseconds.
const DURATION_BITS: u32 = 26;
/// Bounds the memory. Other senders do not hear the oldest frames of a longer queue.
const MAX_SLOT_COUNT: usize = 1024;

/// The table of reservations, as one sender sees it.
#[derive(Clone, Copy)]
pub struct SharedChannel<'a> {
    /// For each node, the number of frames that it has sent and then its ring. Initially zero.
    pub table: &'a [AtomicU64],
    pub node_count: usize,
    pub sender: NodeId,
    /// The nodes whose radios reach `sender`.
    pub audible_senders: &'a [NodeId],
}

impl SharedChannel<'_> {
    /// Returns the length of `table`.
    pub fn count_table_words(scenario: &Scenario) -> usize {
        scenario.list_nodes().len() * (1 + scenario.radio.queue_frames.min(MAX_SLOT_COUNT))
    }

    /// Reserves the first gap of `duration_us` from `earliest_us` on, and returns its start.
    pub(crate) fn reserve_gap(&self, earliest_us: u64, duration_us: u64) -> u64 {
        let (frame_count, slots) = self.get_ring(self.sender);
        let index = frame_count.load(SeqCst);
        let mut start_us = self.find_gap(earliest_us, duration_us);
        loop {
            let duration_bits = duration_us.min((1 << DURATION_BITS) - 1);
            let slot = &slots[index as usize % slots.len()];
            slot.store(start_us << DURATION_BITS | duration_bits, SeqCst);
            frame_count.store(index + 1, SeqCst);
            // Of two processes that chose the same gap, at least one sees the other here.
            let free_us = self.find_gap(start_us, duration_us);
            if free_us == start_us {
                return start_us;
            }
            start_us = free_us;
        }
    }

    fn find_gap(&self, earliest_us: u64, duration_us: u64) -> u64 {
        let senders = self.audible_senders.iter();
        let mut frames: Vec<_> =
            senders.flat_map(|&id| self.list_unfinished_frames(id, earliest_us)).collect();
        frames.sort_unstable_by_key(|frame| frame.start);
        skip_busy_intervals(earliest_us, duration_us, frames)
    }

    /// Yields the airtime of each frame of `sender` that ends after `time_us`, the newest first.
    fn list_unfinished_frames(
        &self,
        sender: NodeId,
        time_us: u64,
    ) -> impl Iterator<Item = Range<u64>> {
        let (frame_count, slots) = self.get_ring(sender);
        let read_slot = move |index: u64| {
            let slot = slots[index as usize % slots.len()].load(SeqCst);
            let offset_us = slot.wrapping_sub(time_us << DURATION_BITS) as i64 >> DURATION_BITS;
            let start_us = time_us.saturating_add_signed(offset_us);
            start_us..start_us + slot % (1 << DURATION_BITS)
        };
        let indices = (0..frame_count.load(SeqCst)).rev().take(slots.len());
        indices.map(read_slot).take_while(move |frame| frame.end > time_us)
    }

    fn get_ring(&self, id: NodeId) -> (&AtomicU64, &[AtomicU64]) {
        let word_count = self.table.len() / self.node_count;
        let words = &self.table[(usize::from(id.0) - 1) * word_count..][..word_count];
        (&words[0], &words[1..])
    }
}

/// Returns the start of the first gap of `duration` from `earliest` on. `intervals` ascend by start.
pub(crate) fn skip_busy_intervals(
    earliest: u64,
    duration: u64,
    intervals: impl IntoIterator<Item = Range<u64>>,
) -> u64 {
    let mut start = earliest;
    for interval in intervals {
        if interval.start >= start.saturating_add(duration) {
            break;
        }
        start = start.max(interval.end);
    }
    start
}
