//! Sends a long message in chunks, a few at a time, so that no limit of the mesh bounds its length.
//!
//! The loss of a chunk loses the message, which Raft or the refill then repeats.

use std::{collections::VecDeque, time::Duration};

use bytes::Bytes;
use trackmesh_types::{Instant, NodeId};

/// A longer message is split. The usual entry of 300,000 tracks is half as long.
pub const CHUNK_BYTES: usize = 3 << 20;
/// The chunks that are sent ahead of the acknowledgements.
const WINDOW_CHUNK_COUNT: usize = 2;
/// Enough for a checkpoint of about 10 million tracks.
const MAX_CHUNK_COUNT: usize = 128;
/// In each direction. A further message displaces the oldest.
const MAX_MESSAGE_COUNT: usize = 16;
/// A message that has got no chunk for this long is dropped. No chunk lives as long in the mesh.
const REASSEMBLY_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Debug)]
pub struct Chunk {
    pub message_id: u64,
    pub index: usize,
    pub count: usize,
    pub bytes: Bytes,
}

/// How the mesh is to send a message, and so each of its chunks.
#[derive(Clone, Copy)]
pub struct Delivery {
    pub to: NodeId,
    pub is_bulk: bool,
    pub lifetime: Duration,
}

struct OutgoingMessage {
    id: u64,
    delivery: Delivery,
    bytes: Bytes,
    sent_count: usize,
    acknowledged_count: usize,
    /// Set while chunks are on their way.
    expires_at: Option<Instant>,
}

struct IncomingMessage {
    key: (NodeId, u64),
    chunks: Vec<Option<Bytes>>,
    expires_at: Instant,
}

pub struct Chunks {
    next_id: u64,
    outgoing: VecDeque<OutgoingMessage>,
    incoming: VecDeque<IncomingMessage>,
}

impl Chunks {
    /// `first_id` must differ at each start.
    pub fn new(first_id: u64) -> Self {
        Self { next_id: first_id, outgoing: VecDeque::new(), incoming: VecDeque::new() }
    }

    pub fn push_message(&mut self, delivery: Delivery, bytes: Vec<u8>) {
        self.outgoing.drain(..self.outgoing.len().saturating_sub(MAX_MESSAGE_COUNT - 1));
        self.next_id = self.next_id.wrapping_add(1);
        self.outgoing.push_back(OutgoingMessage {
            id: self.next_id,
            delivery,
            bytes: bytes.into(),
            sent_count: 0,
            acknowledged_count: 0,
            expires_at: None,
        });
    }

    /// Returns the next chunk that a window has room for.
    pub fn poll_chunk(&mut self, now: Instant) -> Option<(Delivery, Chunk)> {
        self.incoming.retain(|message| now < message.expires_at);
        self.outgoing.retain(|message| {
            message.sent_count * CHUNK_BYTES < message.bytes.len()
                && message.expires_at.is_none_or(|expires_at| now < expires_at)
        });
        let has_room = |message: &&mut OutgoingMessage| {
            message.sent_count < message.acknowledged_count + WINDOW_CHUNK_COUNT
        };
        let message = self.outgoing.iter_mut().find(has_room)?;
        let (index, length) = (message.sent_count, message.bytes.len());
        let bytes = message.bytes.slice(index * CHUNK_BYTES..length.min((index + 1) * CHUNK_BYTES));
        message.sent_count += 1;
        message.expires_at = Some(now + message.delivery.lifetime);
        let count = length.div_ceil(CHUNK_BYTES);
        Some((message.delivery, Chunk { message_id: message.id, index, count, bytes }))
    }

    pub fn handle_acknowledgement(&mut self, from: NodeId, message_id: u64, chunk_count: usize) {
        let is_meant =
            |sent: &&mut OutgoingMessage| (sent.delivery.to, sent.id) == (from, message_id);
        if let Some(message) = self.outgoing.iter_mut().find(is_meant) {
            message.acknowledged_count =
                chunk_count.clamp(message.acknowledged_count, message.sent_count);
        }
    }

    /// Returns how many chunks of the message have arrived, and the message once all have.
    pub fn add_chunk(
        &mut self,
        now: Instant,
        from: NodeId,
        chunk: Chunk,
    ) -> Option<(usize, Option<Vec<u8>>)> {
        let Chunk { message_id, index, count, bytes } = chunk;
        (index < count && count <= MAX_CHUNK_COUNT && bytes.len() <= CHUNK_BYTES).then_some(())?;
        let key = (from, message_id);
        let known = self.incoming.iter().position(|message| message.key == key);
        let known = known.and_then(|position| self.incoming.remove(position));
        let mut chunks = known.map_or_else(|| vec![None; count], |message| message.chunks);
        *chunks.get_mut(index)? = Some(bytes);
        let arrived: Vec<&[u8]> = chunks.iter().flatten().map(Bytes::as_ref).collect();
        let arrived_count = arrived.len();
        if arrived_count == chunks.len() {
            return Some((arrived_count, Some(arrived.concat())));
        }
        self.incoming.drain(..self.incoming.len().saturating_sub(MAX_MESSAGE_COUNT - 1));
        self.incoming.push_back(IncomingMessage {
            key,
            chunks,
            expires_at: now + REASSEMBLY_TIMEOUT,
        });
        Some((arrived_count, None))
    }
}
