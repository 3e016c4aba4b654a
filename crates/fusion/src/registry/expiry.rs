//! Decides which data is past the stale limit.

use std::collections::VecDeque;

use trackmesh_types::Cycle;

/// Cycles without a picture count toward the stale limit only after this many later pictures. The
/// root merge was absent in them, so the radars may still hold their tracks.
const REJOIN_PICTURE_COUNT: u64 = 10;

#[derive(Debug)]
pub struct ExpiryClock {
    stale_limit_cycles: u64,
    /// Of the last pictures, oldest first.
    recent_cycles: VecDeque<Cycle>,
    expiry_cycle: Option<Cycle>,
}

impl ExpiryClock {
    pub fn new(stale_limit_cycles: u64) -> Self {
        Self { stale_limit_cycles, recent_cycles: VecDeque::new(), expiry_cycle: None }
    }

    pub fn record_picture(&mut self, cycle: Cycle) {
        let picture_count = REJOIN_PICTURE_COUNT.min(self.stale_limit_cycles);
        self.recent_cycles.push_back(cycle);
        if self.recent_cycles.len() as u64 > picture_count {
            let counted_cycle = self.recent_cycles.pop_front().map(|cycle| cycle + picture_count);
            self.expiry_cycle = counted_cycle.map(|cycle| cycle - self.stale_limit_cycles);
        }
    }

    /// Returns the oldest cycle whose data the last picture keeps, or `None` in a new root merge.
    pub fn get_expiry_cycle(&self) -> Option<Cycle> {
        self.expiry_cycle
    }
}
