//! Messages longer than one packet: fragments, an end-to-end window, repair and reassembly.

use std::{collections::BTreeMap, ops::Range};

use bytes::Bytes;
use trackmesh_types::NodeId;
use trackmesh_wire::messages::frame::{FragmentHeader, TransferStatus, encode_into};

use super::packet::PacketId;
use crate::{
    Destination, MAX_MESSAGE_BYTES, Priority,
    time::{MILLISECOND, Micros, NEVER, SECOND},
};

pub const MAX_TRANSFER_LIFETIME: Micros = 120 * SECOND;
const MAX_BUFFERED_BYTES: usize = 4 * MAX_MESSAGE_BYTES;
/// Charged for each stored transfer and fragment, so that empty ones count towards the limit too.
const ENTRY_OVERHEAD_BYTES: usize = 64;
const MAX_REPAIR_COUNT: u32 = 6;
/// A repair that follows a confirmed one spans this many times as many fragments.
const REPAIR_GROWTH_FACTOR: u32 = 4;

/// How far a transfer may run ahead of its status, and how long it waits for one.
#[derive(Clone, Copy)]
pub struct TransferLimits {
    pub window_fragments: u32,
    pub status_timeout: Micros,
    /// No repair starts while this node still holds a fragment, which its link repeats by itself.
    pub awaits_first_hop: bool,
}

pub struct OutgoingTransfer {
    /// As the caller gave it.
    pub destination: Destination,
    /// All fragments go to this node.
    pub receiver: NodeId,
    pub priority: Priority,
    pub expires_at: Micros,
    pub payload: Bytes,
    /// Those of the fragments that were sent last.
    pub packet_ids: Range<PacketId>,
    fragment_bytes: usize,
    next_index: u32,
    first_missing: u32,
    received_mask: u64,
    /// Timeouts since the last progress.
    repair_count: u32,
    repair_at: Micros,
    /// The indices that the last repair has spanned.
    repair_range: Range<u32>,
}

impl OutgoingTransfer {
    pub fn new(
        (destination, receiver): (Destination, NodeId),
        priority: Priority,
        expires_at: Micros,
        payload: Bytes,
        fragment_bytes: usize,
    ) -> Self {
        Self {
            destination,
            receiver,
            priority,
            expires_at,
            payload,
            packet_ids: 0..0,
            fragment_bytes,
            next_index: 0,
            first_missing: 0,
            received_mask: 0,
            repair_count: 0,
            repair_at: NEVER,
            repair_range: 0..0,
        }
    }

    fn count_fragments(&self) -> u32 {
        self.payload.len().div_ceil(self.fragment_bytes) as u32
    }

    pub fn is_complete(&self) -> bool {
        self.first_missing >= self.count_fragments()
    }

    pub fn has_progressed(&self) -> bool {
        self.first_missing > 0
    }

    pub fn has_failed(&self) -> bool {
        self.repair_count > MAX_REPAIR_COUNT
    }

    pub fn get_deadline(&self) -> Micros {
        self.repair_at.min(self.expires_at)
    }

    /// Restarts an expired repair timer, if `is_held` is true for one of `packet_ids`.
    pub fn postpone_repair(
        &mut self,
        now: Micros,
        limits: TransferLimits,
        is_held: impl Fn(PacketId) -> bool,
    ) {
        if limits.awaits_first_hop && now >= self.repair_at && self.packet_ids.clone().any(is_held)
        {
            self.repair_at = now + limits.status_timeout;
        }
    }

    pub fn record_status(&mut self, status: &TransferStatus) {
        if status.first_missing > self.next_index || status.first_missing < self.first_missing {
            return;
        }
        if status.first_missing > self.first_missing {
            self.repair_count = 0;
            self.repair_at = NEVER;
        }
        self.first_missing = status.first_missing;
        self.received_mask = status.received_mask;
    }

    /// Returns the sent fragments that the receiver lacks, among `span` from `first_missing` on.
    fn start_repair(&mut self, span: u32) -> Vec<u32> {
        let end_index = self.next_index.min(self.first_missing + span.min(u64::BITS));
        self.repair_range = self.first_missing..end_index;
        let is_missing = |index: &u32| self.received_mask >> (index - self.first_missing) & 1 == 0;
        self.repair_range.clone().filter(is_missing).collect()
    }

    /// Returns the payloads of the packets that are due: repairs, and what the window allows.
    pub fn take_fragments(
        &mut self,
        now: Micros,
        transfer: u32,
        limits: TransferLimits,
    ) -> Vec<Bytes> {
        let mut indices = Vec::new();
        if now >= self.repair_at {
            // Without a sign of a gap, the fragments may just be slow: one of them asks again.
            let span = u64::BITS - self.received_mask.leading_zeros();
            indices = self.start_repair(span.max(1 << self.repair_count));
            self.repair_count += 1;
            self.repair_at = NEVER;
        } else if self.first_missing == self.repair_range.end && !self.repair_range.is_empty() {
            // The repair has arrived and the next fragment has not, although it left earlier.
            indices = self.start_repair(REPAIR_GROWTH_FACTOR * self.repair_range.len() as u32);
        }
        let repair_count = indices.len();
        let end_index = self.count_fragments().min(self.first_missing + limits.window_fragments);
        indices.extend(self.next_index..end_index);
        self.next_index = self.next_index.max(end_index);
        self.repair_at =
            self.repair_at.min(now + limits.status_timeout * Micros::from(1 + self.repair_count));
        let status_interval = (limits.window_fragments / 4).max(1);
        let lifetime_ms = ((self.expires_at - now) / MILLISECOND) as u32;
        let count = self.count_fragments();
        let mut bytes =
            Vec::with_capacity(indices.len() * (self.fragment_bytes + FragmentHeader::MAX_BYTES));
        let append_fragment = |(position, &index): (usize, &u32)| {
            let requests_status = position < repair_count || (index + 1) % status_interval == 0;
            let (offset, start) = (bytes.len(), index as usize * self.fragment_bytes);
            encode_into(
                &mut bytes,
                &FragmentHeader { transfer, index, count, lifetime_ms, requests_status },
            );
            bytes.extend(&self.payload[start..self.payload.len().min(start + self.fragment_bytes)]);
            offset..bytes.len()
        };
        let ranges = Vec::from_iter(indices.iter().enumerate().map(append_fragment));
        let bytes = Bytes::from(bytes);
        ranges.into_iter().map(|range| bytes.slice(range)).collect()
    }
}

#[derive(Default)]
pub struct OutgoingTransfers {
    pub transfers: BTreeMap<u32, OutgoingTransfer>,
}

impl OutgoingTransfers {
    pub fn has_room(&self, byte_count: usize) -> bool {
        let buffered_bytes: usize =
            self.transfers.values().map(|transfer| transfer.payload.len()).sum();
        self.transfers.len() < 4096 && buffered_bytes + byte_count <= MAX_BUFFERED_BYTES
    }

    pub fn get_next_deadline(&self) -> Micros {
        self.transfers.values().map(OutgoingTransfer::get_deadline).min().unwrap_or(NEVER)
    }
}

struct IncomingTransfer {
    count: u32,
    expires_at: Micros,
    /// The fragments before `first_missing`. Empty once the message is delivered.
    prefix: Vec<u8>,
    first_missing: u32,
    later_fragments: BTreeMap<u32, Vec<u8>>,
    byte_count: usize,
}

#[derive(Default)]
pub struct Reassembler {
    transfers: BTreeMap<(NodeId, u32), IncomingTransfer>,
    buffered_bytes: usize,
}

#[derive(Default)]
pub struct ReassemblyResult {
    pub status: Option<TransferStatus>,
    pub message: Option<Vec<u8>>,
}

impl Reassembler {
    pub fn add_fragment(
        &mut self,
        now: Micros,
        origin: NodeId,
        header: FragmentHeader,
        data: &[u8],
    ) -> ReassemblyResult {
        let charged_bytes = data.len() + ENTRY_OVERHEAD_BYTES;
        if header.index >= header.count || self.buffered_bytes + charged_bytes > MAX_BUFFERED_BYTES
        {
            return ReassemblyResult::default();
        }
        let transfer = self.transfers.entry((origin, header.transfer)).or_insert_with(|| {
            self.buffered_bytes += ENTRY_OVERHEAD_BYTES;
            // A delivered transfer is remembered until no fragment of it can arrive.
            let lifetime =
                (Micros::from(header.lifetime_ms) * MILLISECOND).min(MAX_TRANSFER_LIFETIME);
            IncomingTransfer {
                count: header.count,
                expires_at: now + lifetime + 2 * SECOND,
                prefix: Vec::new(),
                first_missing: 0,
                later_fragments: BTreeMap::new(),
                byte_count: 0,
            }
        });
        let is_new = (transfer.first_missing..transfer.count).contains(&header.index)
            && !transfer.later_fragments.contains_key(&header.index);
        let previous_first_missing = transfer.first_missing;
        if is_new {
            if header.index == transfer.first_missing {
                transfer.prefix.extend_from_slice(data);
                transfer.first_missing += 1;
            } else {
                transfer.later_fragments.insert(header.index, data.to_vec());
            }
            transfer.byte_count += charged_bytes;
            self.buffered_bytes += charged_bytes;
            while let Some(fragment) = transfer.later_fragments.remove(&transfer.first_missing) {
                transfer.prefix.extend(fragment);
                transfer.first_missing += 1;
            }
        }
        let message = (is_new && transfer.first_missing == transfer.count).then(|| {
            self.buffered_bytes -= std::mem::take(&mut transfer.byte_count);
            std::mem::take(&mut transfer.prefix)
        });
        // A gap that has held up the window is reported as soon as it closes.
        let has_closed_gap = transfer.first_missing - previous_first_missing > 8;
        let status = (header.requests_status || has_closed_gap || message.is_some()).then(|| {
            let offsets =
                transfer.later_fragments.keys().map(|index| index - transfer.first_missing);
            let received_mask =
                offsets.take_while(|&offset| offset < u64::BITS).map(|offset| 1 << offset).sum();
            TransferStatus {
                transfer: header.transfer,
                first_missing: transfer.first_missing,
                received_mask,
            }
        });
        ReassemblyResult { status, message }
    }

    pub fn remove_expired(&mut self, now: Micros) {
        self.transfers.retain(|_, transfer| {
            let is_live = now < transfer.expires_at;
            if !is_live {
                self.buffered_bytes -= transfer.byte_count + ENTRY_OVERHEAD_BYTES;
            }
            is_live
        });
    }
}
