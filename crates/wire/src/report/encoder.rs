//! The sending end of one node's reports, which remembers what each receiver holds.
//!
//! A message counts as held unless the sender learns otherwise: each hop is acknowledged, so that
//! needs no end-to-end acknowledgement. A receiver that lacks a base lists what it does hold.

use std::collections::BTreeMap;

use trackmesh_types::{Cycle, NodeId};

use super::{
    base::{Base, BaseReference, MAX_BASE_AGE_CYCLES},
    codec::Report,
    decoder::{ReportDecoder, is_retained},
    header::{Header, MessageId, read_message_id},
    split::split_into_messages,
};
use crate::messages::report_receipt::ReportReceipt;

struct SentMessage {
    /// `None` is the sink.
    receiver: Option<NodeId>,
    bytes: Vec<u8>,
    is_decoded: bool,
    /// Later messages may refer to it.
    is_base: bool,
    /// The receiver has not taken the message in, and its tracks have been sent again.
    is_replaced: bool,
}

pub struct ReportEncoder<M> {
    sender: NodeId,
    /// The messages of each recent cycle, by sequence number.
    cycles: BTreeMap<Cycle, Vec<SentMessage>>,
    /// Decodes the sent messages, so that the base is exactly that of the receivers.
    mirror: ReportDecoder<M>,
}

impl<M: Report> ReportEncoder<M> {
    pub fn new(sender: NodeId) -> Self {
        Self { sender, cycles: BTreeMap::new(), mirror: ReportDecoder::default() }
    }

    /// Returns messages of at most `max_bytes` that together hold `message`, for `receiver` or,
    /// if that is `None`, the sink. A single track that exceeds `max_bytes` goes alone.
    pub fn encode(
        &mut self,
        receiver: Option<NodeId>,
        message: &M,
        max_bytes: usize,
    ) -> Vec<Vec<u8>> {
        self.encode_replacement(receiver, message, max_bytes, None)
    }

    /// Like `encode`, and each message names `replaced_sequence` as the message that it retransmits.
    pub fn encode_replacement(
        &mut self,
        receiver: Option<NodeId>,
        message: &M,
        max_bytes: usize,
        replaced_sequence: Option<u32>,
    ) -> Vec<Vec<u8>> {
        let cycle = message.get_cycle();
        if !self.cycles.contains_key(&cycle) {
            self.prepare_bases();
            self.cycles.retain(|&other, _| is_retained(other, cycle));
            self.mirror.remove_old_messages(cycle);
        }
        let base = self.find_base(receiver, cycle);
        let sent = self.cycles.entry(cycle).or_default();
        let id = MessageId { cycle, sender: self.sender, sequence: sent.len() as u32 };
        let header = Header { id, replaced_sequence, track_count: 0, references: Vec::new() };
        let messages = split_into_messages(header, message, &base, max_bytes);
        sent.extend(messages.iter().map(|bytes| SentMessage {
            receiver,
            bytes: bytes.clone(),
            is_decoded: false,
            is_base: true,
            is_replaced: false,
        }));
        messages
    }

    /// Does the work that the next cycle's first `encode` would otherwise begin with.
    pub fn prepare_bases(&mut self) {
        for sent in self.cycles.values_mut().flatten().filter(|sent| !sent.is_decoded) {
            // Only a message whose base is no longer retained fails, and then is no base itself.
            let _ = self.mirror.decode(&sent.bytes);
            sent.is_decoded = true;
        }
    }

    /// Makes later messages to `receiver` independent of those so far, which it may lack.
    pub fn discard_bases(&mut self, receiver: Option<NodeId>) {
        let messages = self.cycles.values_mut().flatten();
        messages.filter(|sent| sent.receiver == receiver).for_each(|sent| sent.is_base = false);
    }

    /// Makes later messages independent of each of `payloads` that is a message of this encoder
    /// from before `cycle`. Pass those that no next hop has acknowledged.
    pub fn exclude_unacknowledged<'a>(
        &mut self,
        cycle: Cycle,
        payloads: impl Iterator<Item = &'a [u8]>,
    ) {
        let reports = payloads.filter(|payload| payload.first() == Some(&M::TAG));
        for id in reports.filter_map(|payload| read_message_id(payload).ok()) {
            if id.sender == self.sender
                && id.cycle < cycle
                && let Some(sent) = self.find_message_mut(id.cycle, id.sequence)
            {
                sent.is_base = false;
            }
        }
    }

    /// Limits the bases for `receiver` to the messages that `receipt` lists, and those sent from now on.
    pub fn apply_receipt(&mut self, receiver: Option<NodeId>, receipt: &ReportReceipt) {
        self.discard_bases(receiver);
        for reference in &receipt.held {
            let cycle = reference.get_cycle(receipt.cycle + 1);
            if let Some(sent) = self.find_message_mut(cycle, reference.sequence) {
                sent.is_base |= sent.receiver == receiver;
            }
        }
    }

    /// Returns the content of a message that its receiver has not taken in, once, and that receiver.
    pub fn take_for_resend(&mut self, cycle: Cycle, sequence: u32) -> Option<(Option<NodeId>, M)> {
        let sent = self.cycles.get_mut(&cycle)?.get_mut(sequence as usize)?;
        sent.is_base = false;
        if std::mem::replace(&mut sent.is_replaced, true) {
            return None;
        }
        Some((sent.receiver, self.mirror.decode(&sent.bytes).ok()?))
    }

    fn find_message_mut(&mut self, cycle: Cycle, sequence: u32) -> Option<&mut SentMessage> {
        self.cycles.get_mut(&cycle)?.get_mut(sequence as usize)
    }

    fn find_base(&self, receiver: Option<NodeId>, cycle: Cycle) -> Base {
        let mut base = Base::default();
        for (&other, messages) in self.cycles.range(cycle - MAX_BASE_AGE_CYCLES..cycle).rev() {
            let age_cycles = cycle.cycles_since(other) as u8;
            let usable = (0..).zip(messages).filter(|(_, m)| m.is_base && m.receiver == receiver);
            base.parts.extend(usable.filter_map(|(sequence, _)| {
                let id = MessageId { cycle: other, sender: self.sender, sequence };
                Some((BaseReference { age_cycles, sequence }, self.mirror.parts.get(&id)?.clone()))
            }));
        }
        base
    }
}
