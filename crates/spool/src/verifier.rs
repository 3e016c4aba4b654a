//! Verifies the checksums of the segments of a root, after its start and then daily.

use trackmesh_types::SegmentId;

use crate::store::Store;

const MAX_BYTES_PER_CYCLE: u64 = 32 << 20;
/// A shorter file counts as this long, for its seek.
const MIN_FILE_BYTES: u64 = 256 << 10;
const PAUSE_CYCLES: u32 = 86_400;
/// An operator can replace or delete a damaged file, and a read error can be transient.
const DAMAGE_RETRY_CYCLES: u64 = 10;

#[derive(Default)]
pub struct Verifier {
    /// The segments that remain in this pass.
    queue: Vec<SegmentId>,
    pause_cycles: u32,
    pub has_finished_pass: bool,
}

impl Verifier {
    pub fn verify_segments(&mut self, store: &mut Store, cycle_count: u64) {
        if self.queue.is_empty() {
            if self.pause_cycles == 0 {
                self.queue.extend(store.get_ids());
            } else if cycle_count.is_multiple_of(DAMAGE_RETRY_CYCLES) {
                self.queue.extend(store.get_damaged_ids());
            }
            self.pause_cycles = self.pause_cycles.checked_sub(1).unwrap_or(PAUSE_CYCLES);
        }
        let mut byte_count = 0;
        while byte_count < MAX_BYTES_PER_CYCLE
            && let Some(id) = self.queue.pop()
        {
            byte_count += u64::from(id.byte_count).max(MIN_FILE_BYTES);
            // The store records the outcome.
            let _ = store.read_segment(id);
        }
        self.has_finished_pass |= self.queue.is_empty();
    }
}
