//! What the root merge asks of each receiver: descriptions, pauses, and the labels that it holds.

use trackmesh_types::{Cycle, NodeId, ReportedFix, TrackId, TransponderId, TransponderReply};

use super::{Transponders, transmitter::Transmitter};
use crate::{
    registry::{pin::TransmitterKey, store::Store},
    transponder::compute_description_digest,
};

/// A description is asked for again after this long.
const REQUEST_CYCLES: u64 = 3;
/// A reply takes about one frame of labels, or enough to renew all those of its node in this time.
const MIN_LABELS_PER_REPLY: usize = 100;
const LABEL_ROUND_CYCLES: usize = 50;
/// It bounds the size of a reply. The rest follow in the next cycles.
const MAX_RESUMED_COUNT: usize = 4000;
/// A fix is late once it is this much older than its interval, which allows for its way here.
pub const LATE_MARGIN_S: f64 = 1.5;

impl Transponders {
    /// Asks `node` for a description that is unknown, and pauses it if another node reports the address.
    pub(super) fn instruct_receiver(
        &mut self,
        key: TransmitterKey,
        node: NodeId,
        cycle: Cycle,
        reported: &ReportedFix,
        reply: &mut TransponderReply,
    ) {
        let ReportedFix { id, description_digest, .. } = *reported;
        let is_needed = self.request_description(key, node, cycle, id, description_digest, reply);
        let transmitter = &self.transmitters[key];
        // A receiver of one address of an aircraft need not hear the other.
        let is_chosen = transmitter.receiver == Some(node) || transmitter.other_address.is_some();
        if !is_chosen
            && !is_needed
            && self.keys.get(&id).is_some_and(|keys| keys.len() == 1)
            && !self.needs_other_receiver(key, cycle)
        {
            reply.paused.push(id);
        }
    }

    /// Returns whether the description of `id` that `node` holds is needed, and then asks for it.
    pub(super) fn request_description(
        &mut self,
        key: TransmitterKey,
        node: NodeId,
        cycle: Cycle,
        id: TransponderId,
        description_digest: u16,
        reply: &mut TransponderReply,
    ) -> bool {
        let transmitter_count = self.keys.get(&id).map_or(0, |keys| keys.len());
        let transmitter = &mut self.transmitters[key];
        let is_equal =
            description_digest == compute_description_digest(&transmitter.description.fields);
        transmitter.is_description_restored &= !is_equal;
        let is_known = is_equal
            || description_digest == 0
            || transmitter.known_digests.contains(&description_digest);
        let is_contested = transmitter.has_hidden_field && description_digest != 0;
        let is_needed =
            (!is_known || is_contested) && may_describe(transmitter, node, transmitter_count);
        let (request_cycle, requested_digest) = transmitter.request;
        if is_needed
            && (request_cycle + REQUEST_CYCLES <= cycle || requested_digest != description_digest)
        {
            transmitter.request = (cycle, description_digest);
            reply.requested_descriptions.push(id);
        }
        is_needed
    }

    /// Returns the addresses that `node` has paused, and that no other node reports in time.
    pub(super) fn list_resumed_addresses(
        &mut self,
        node: NodeId,
        cycle: Cycle,
    ) -> Vec<TransponderId> {
        let Some(receiver) = self.receivers.get_mut(&node) else { return Vec::new() };
        receiver.paused.retain(|_, end_cycle| *end_cycle > cycle);
        let is_needed = |id: &&TransponderId| {
            let keys = self.keys.get(id).map_or(&[][..], |keys| keys);
            keys.len() != 1 || self.needs_other_receiver(keys[0], cycle)
        };
        self.receivers[&node]
            .paused
            .keys()
            .filter(is_needed)
            .take(MAX_RESUMED_COUNT)
            .copied()
            .collect()
    }

    /// Adds the labels that `node` lacks to `reply`. Its next fix reveals a lost reply.
    pub(super) fn add_label_changes(
        &mut self,
        store: &Store,
        node: NodeId,
        reply: &mut TransponderReply,
    ) {
        let Some(receiver) = self.receivers.get_mut(&node) else { return };
        let mut labels = std::mem::take(&mut receiver.labels);
        labels.retain(|id, _| self.keys.contains_key(id));
        let max_count = MIN_LABELS_PER_REPLY.max(labels.len() / LABEL_ROUND_CYCLES);
        let changes = labels.iter_mut().filter_map(|(&id, label)| {
            *label = self.find_label(store, id).filter(|expected| expected != label)?;
            Some((id, *label))
        });
        reply.labels = changes.take(max_count).collect();
        self.receivers.entry(node).and_modify(|receiver| receiver.labels = labels);
    }

    /// Returns the label that a node should hold for `id`, or `None` if it may keep the one it has.
    fn find_label(&self, store: &Store, id: TransponderId) -> Option<Option<TrackId>> {
        let keys = self.keys.get(&id)?;
        let mut tracked = keys.iter().filter_map(|&key| {
            let track = &store.tracks[store.tracks.find_pinned_track(key)?];
            Some((&self.transmitters[key], track.id.filter(|_| track.is_published)?))
        });
        let (transmitter, track_id) = tracked.next()?;
        let label = (tracked.next().is_none() && !transmitter.disagrees()).then_some(track_id);
        // Beside a wild position the label stays, but the node may hold only that position.
        (keys.len() == 1 || label.is_none()).then_some(label)
    }

    /// Returns whether the fix of the transmitter is late, or its receiver is out of contact.
    pub(super) fn needs_other_receiver(&self, key: TransmitterKey, cycle: Cycle) -> bool {
        let transmitter = &self.transmitters[key];
        let receiver = transmitter.receiver.and_then(|id| self.receivers.get(&id));
        transmitter.compute_age_s(cycle) > f64::from(transmitter.fix.interval_s) + LATE_MARGIN_S
            || !receiver.is_some_and(|receiver| receiver.is_in_contact(cycle))
    }
}

/// A description has no position, so among several transmitters of an address it is of the node's own.
pub fn may_describe(transmitter: &Transmitter, node: NodeId, transmitter_count: usize) -> bool {
    transmitter_count == 1
        || transmitter.receiver == Some(node)
        || transmitter.description.fields.is_empty()
}
