//! Track numbers: allocated from 0 as a real radar does, and shuffled differently for each boot.

use std::collections::VecDeque;

use trackmesh_types::{Boot, TrackNumber};

use crate::random::mix_key;

/// Identifies a local track independently of the boot.
pub(super) type Slot = u16;

pub(super) struct NumberPool {
    key: u64,
    reuse_delay_steps: u32,
    next_unused: u32,
    /// Each released slot with the step of its release, oldest first.
    released: VecDeque<(u32, Slot)>,
}

impl NumberPool {
    pub fn new(key: u64, reuse_delay_steps: u32) -> Self {
        Self { key, reuse_delay_steps, next_unused: 0, released: VecDeque::new() }
    }

    /// Returns `None` if all 65,536 numbers are in use or were released too recently.
    pub fn allocate_slot(&mut self, step: u32) -> Option<Slot> {
        let is_reusable = |entry: &mut (u32, Slot)| entry.0 + self.reuse_delay_steps <= step;
        if let Some((_, slot)) = self.released.pop_front_if(is_reusable) {
            return Some(slot);
        }
        let slot = Slot::try_from(self.next_unused).ok()?;
        self.next_unused += 1;
        Some(slot)
    }

    pub fn release_slot(&mut self, step: u32, slot: Slot) {
        self.released.push_back((step, slot));
    }

    /// Permutes each block of 256 slots, so that a new boot gives old numbers to other targets.
    pub fn get_number(&self, boot: Boot, slot: Slot) -> TrackNumber {
        let [block, offset] = slot.to_be_bytes();
        let key = mix_key(self.key, u64::from(boot) << 8 | u64::from(block)).to_le_bytes();
        let permuted = (offset ^ key[0]).wrapping_mul(key[1] | 1).rotate_left(4) ^ key[2];
        TrackNumber::from_be_bytes([block, permuted])
    }
}
