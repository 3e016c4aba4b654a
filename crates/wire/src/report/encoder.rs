//! The sending end of one node's reports, which remembers what each receiver holds.
//!
//! A message counts as held unless the sender learns otherwise: each hop is acknowledged, so that
//! needs no end-to-end acknowledgement. A receiver that lacks a base lists what it does hold.

use std::collections::BTreeMap;

use trackmesh_types::{Cycle, NodeId, TrackId};

use super::{
    base::{BasePart, BaseReference, MAX_BASE_AGE_CYCLES},
    codec::Report,
    decoder::{ReportDecoder, is_retained},
    header::{Header, MessageId, read_message_id},
    split::{EncodedMessage, SenderBase, split_into_messages},
};
use crate::messages::report_receipt::ReportReceipt;

struct SentMessage {
    /// `None` is the sink.
    receiver: Option<NodeId>,
    bytes: Vec<u8>,
    /// Set by `prepare_bases`, which also moves `part` to the mirror.
    labels: Option<Vec<TrackId>>,
    part: Option<BasePart>,
    /// Later messages may refer to it.
    is_base: bool,
    /// The receiver has not taken the message in, and its tracks have been sent again.
    is_replaced: bool,
}

pub struct ReportEncoder<M> {
    sender: NodeId,
    /// The messages of each recent cycle, by sequence number.
    cycles: BTreeMap<Cycle, Vec<SentMessage>>,
    /// Holds the sent messages as the receivers decode them.
    mirror: ReportDecoder<M>,
    /// The newest cycle, until `prepare_bases` has freed the messages that it cannot refer to.
    unpruned_cycle: Option<Cycle>,
}

impl<M: Report> ReportEncoder<M> {
    pub fn new(sender: NodeId) -> Self {
        Self {
            sender,
            cycles: BTreeMap::new(),
            mirror: ReportDecoder::default(),
            unpruned_cycle: None,
        }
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
            self.unpruned_cycle = Some(cycle);
        }
        let sequence = self.cycles.entry(cycle).or_default().len() as u32;
        let id = MessageId { cycle, sender: self.sender, sequence };
        let header = Header { id, replaced_sequence, track_count: 0, references: Vec::new() };
        let base = self.find_base(receiver, cycle);
        let messages = split_into_messages(header, message, &base, max_bytes);
        let sent = self.cycles.entry(cycle).or_default();
        let record_message = |EncodedMessage { bytes, part }| {
            sent.push(SentMessage {
                receiver,
                bytes: bytes.clone(),
                labels: None,
                part,
                is_base: true,
                is_replaced: false,
            });
            bytes
        };
        messages.into_iter().map(record_message).collect()
    }

    /// Does the work that the next cycle's first `encode` would otherwise begin with.
    pub fn prepare_bases(&mut self) {
        if let Some(cycle) = self.unpruned_cycle.take() {
            self.cycles.retain(|&other, _| is_retained(other, cycle));
            self.mirror.remove_old_messages(cycle);
        }
        for (&cycle, messages) in &mut self.cycles {
            for (sequence, sent) in (0..).zip(messages).filter(|(_, sent)| sent.labels.is_none()) {
                let id = MessageId { cycle, sender: self.sender, sequence };
                match sent.part.take() {
                    Some(part) => self.mirror.insert_part(id, part),
                    // Only a message whose base is no longer retained fails, and then is no base itself.
                    None => drop(self.mirror.decode(&sent.bytes)),
                }
                let rows = self.mirror.parts.get(&id).map_or(&[][..], |part| &part.rows);
                sent.labels = Some(rows.iter().map(|row| row.label).collect());
            }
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

    fn find_base(&self, receiver: Option<NodeId>, cycle: Cycle) -> SenderBase<'_> {
        let mut found = SenderBase::default();
        for (&other, messages) in self.cycles.range(cycle - MAX_BASE_AGE_CYCLES..cycle).rev() {
            let age_cycles = cycle.cycles_since(other) as u8;
            let usable = (0..).zip(messages).filter(|(_, m)| m.is_base && m.receiver == receiver);
            for (sequence, sent) in usable {
                let id = MessageId { cycle: other, sender: self.sender, sequence };
                if let (Some(part), Some(labels)) = (self.mirror.parts.get(&id), &sent.labels) {
                    found.base.parts.push((BaseReference { age_cycles, sequence }, part.clone()));
                    found.labels.push(labels);
                }
            }
        }
        found
    }
}

#[cfg(test)]
mod tests;
