//! Answers the fetches of one root, within the budget of each cycle.

use trackmesh_types::SegmentId;
use trackmesh_wire::messages::spool::SpoolMessage;

use crate::store::Store;

const MAX_CHUNK_BYTES: usize = 1 << 20;

#[derive(Default)]
pub struct Sender {
    /// The last fetch, until it is answered.
    request: Option<(SegmentId, u32)>,
    /// The segment that is being sent.
    cache: Option<(SegmentId, Vec<u8>)>,
    budget_bytes: usize,
    /// The cycles since the last fetch.
    pub idle_cycles: u32,
}

impl Sender {
    pub fn begin_cycle(&mut self, budget_bytes: usize) {
        self.budget_bytes = budget_bytes;
        self.idle_cycles += 1;
    }

    pub fn handle_fetch(&mut self, id: SegmentId, offset: u32) {
        (self.request, self.idle_cycles) = (Some((id, offset)), 0);
    }

    pub fn take_chunk(&mut self, store: &mut Store) -> Option<SpoolMessage> {
        let (id, offset) = self.request.take_if(|_| self.budget_bytes > 0)?;
        if self.cache.as_ref().is_none_or(|(cached_id, _)| *cached_id != id) {
            self.cache = store.read_segment(id).ok().map(|bytes| (id, bytes));
        }
        let rest = self.cache.as_ref().and_then(|(_, bytes)| bytes.get(offset as usize..));
        let rest = rest.unwrap_or_default();
        let bytes = rest[..rest.len().min(self.budget_bytes).min(MAX_CHUNK_BYTES)].to_vec();
        self.budget_bytes -= bytes.len();
        let is_unreported = store.unreported_ids.get_values().contains(&id);
        Some(SpoolMessage::Chunk { id, offset, bytes, is_unreported })
    }
}
