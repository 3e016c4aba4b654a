//! Fetches the offered segments on a root. The root asks, so the airtime of the uploads does not grow
//! with the number of radars that rejoin.

use std::collections::{BTreeMap, VecDeque};

use trackmesh_types::{NodeId, SegmentId};
use trackmesh_wire::messages::spool::SpoolMessage;

use crate::{files::is_intact, store::Store};

const MAX_ACTIVE_RADAR_COUNT: usize = 2;
/// Of one source. It offers the others again.
pub const MAX_QUEUED_COUNT: usize = 256;
/// Longer segments are refused. Suspended transfers hold at most this much together.
const MAX_BUFFER_BYTES: usize = 64 << 20;
const RETRY_CYCLES: u32 = 2;
/// A source that sends nothing for this long is suspended until its next offer.
const TIMEOUT_CYCLES: u32 = 10;

#[derive(Default)]
struct Source {
    ids: VecDeque<SegmentId>,
    /// A prefix of the first of `ids`.
    bytes: Vec<u8>,
    is_replica: bool,
    /// The cycles since the last progress, while it is being asked.
    idle_cycles: Option<u32>,
}

impl Source {
    fn skip_segment(&mut self) {
        self.ids.pop_front();
        self.bytes = Vec::new();
    }
}

#[derive(Default)]
pub struct Fetcher {
    sources: BTreeMap<NodeId, Source>,
    /// The sources that wait to be asked. A radar goes to the end after each segment.
    queue: VecDeque<NodeId>,
    pub outbox: Vec<(NodeId, SpoolMessage)>,
}

impl Fetcher {
    pub fn count_queued(&self, node: NodeId) -> usize {
        self.sources.get(&node).map_or(0, |source| source.ids.len())
    }

    pub fn add_offer(&mut self, node: NodeId, is_replica: bool, ids: Vec<SegmentId>) {
        let source = self.sources.entry(node).or_default();
        source.is_replica = is_replica;
        for id in ids.into_iter().filter(|id| id.byte_count as usize <= MAX_BUFFER_BYTES) {
            if source.ids.len() < MAX_QUEUED_COUNT && !source.ids.contains(&id) {
                source.ids.push_back(id);
            }
        }
        if source.idle_cycles.is_none() && !self.queue.contains(&node) {
            self.queue.push_back(node);
        }
    }

    /// Returns the segment that `bytes` completes, if that is intact.
    pub fn handle_chunk(
        &mut self,
        node: NodeId,
        (id, offset): (SegmentId, u32),
        bytes: &[u8],
    ) -> Option<Vec<u8>> {
        let source = self.sources.get_mut(&node)?;
        if (source.ids.front(), source.bytes.len()) != (Some(&id), offset as usize) {
            return None;
        }
        source.bytes.extend(bytes);
        if !bytes.is_empty() && source.bytes.len() < id.byte_count as usize {
            if source.idle_cycles.is_some() {
                source.idle_cycles = Some(0);
                let offset = source.bytes.len() as u32;
                self.outbox.push((node, SpoolMessage::Fetch { id, offset }));
            }
            return None;
        }
        let bytes = std::mem::take(&mut source.bytes);
        source.skip_segment();
        self.queue.extend(source.idle_cycles.take().map(|_| node));
        is_intact(id, &bytes).then_some(bytes)
    }

    pub fn begin_cycle(&mut self) {
        for (&node, source) in &mut self.sources {
            source.idle_cycles =
                source.idle_cycles.map(|count| count + 1).filter(|&count| count <= TIMEOUT_CYCLES);
            if let (Some(idle_cycles), Some(&id)) = (source.idle_cycles, source.ids.front())
                && idle_cycles.is_multiple_of(RETRY_CYCLES)
            {
                let offset = source.bytes.len() as u32;
                self.outbox.push((node, SpoolMessage::Fetch { id, offset }));
            }
        }
        let mut suspended_bytes = 0;
        self.sources.retain(|node, source| {
            source.idle_cycles.is_some() || self.queue.contains(node) || {
                source.ids.truncate(1);
                suspended_bytes += source.bytes.len();
                !source.bytes.is_empty() && suspended_bytes <= MAX_BUFFER_BYTES
            }
        });
    }

    pub fn start_transfers(&mut self, store: &Store) {
        if self.queue.is_empty() || store.check_free_space().is_err() {
            return;
        }
        let is_active_radar = |source: &&Source| !source.is_replica && source.idle_cycles.is_some();
        let mut radar_count = self.sources.values().filter(is_active_radar).count();
        self.queue.retain(|node| {
            let Some(source) = self.sources.get_mut(node) else { return false };
            while source.ids.front().is_some_and(|id| store.get_ids().contains(id)) {
                source.skip_segment();
            }
            let Some(&id) = source.ids.front() else { return false };
            if !source.is_replica && radar_count >= MAX_ACTIVE_RADAR_COUNT {
                return true;
            }
            radar_count += usize::from(!source.is_replica);
            source.idle_cycles = Some(0);
            self.outbox
                .push((*node, SpoolMessage::Fetch { id, offset: source.bytes.len() as u32 }));
            false
        });
    }
}
