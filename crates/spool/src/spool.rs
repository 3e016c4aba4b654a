//! The spool of one node: its inputs, and the messages that follow from them.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::Arc,
};

use trackmesh_archive::FileSystem;
use trackmesh_types::{
    Annotations, NodeId, Picture, SegmentId, SpoolContact, SpoolPacket, SpoolStatus,
};
use trackmesh_wire::messages::spool::SpoolMessage;

use crate::{
    expiry::Expiry,
    fetcher::{Fetcher, MAX_QUEUED_COUNT},
    peers::Peers,
    reconciler::{MAX_LISTED_COUNT, answer_query},
    recorder::{MAX_IDLE_CYCLES, MAX_SEGMENT_S, Recorder},
    relay::Relay,
    sender::Sender,
    store::Store,
    verifier::Verifier,
};

/// A radar offers this many of its oldest segments, this often.
const OFFER_COUNT: usize = 16;
const OFFER_PERIOD_CYCLES: u64 = 5;
/// A root that has not fetched for this long is forgotten. Until then a radar serves no other.
const SENDER_TIMEOUT_CYCLES: u32 = 5;
/// A root forgets which other roots hold a segment this often, since a disk can be lost.
const CONFIRMATION_PERIOD_CYCLES: u64 = 10;
/// A root forgets an upload that its radar has not offered for this long.
const UPLOAD_TIMEOUT_CYCLES: u64 = 60;
/// A member reports the segments of another root once no root has reported one for this long, and
/// as long again for each member with a lower ID. So usually only one root reports each segment.
const TAKEOVER_CYCLES: u64 = 5;
/// After a failed write of a segment, a root relays the uploads for this long.
const WRITE_RETRY_CYCLES: u64 = 60;
/// The next root of a partition records its first picture within this time.
pub const MAX_HANDOVER_S: u64 = 15;
/// Bounds the cost of one replay when many partitions are recorded at once.
const MAX_RECENT_COUNT: usize = 8;
/// Bounds `Spool::reported_ids`.
const MAX_REPORTED_COUNT: usize = 4096;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum SpoolRole {
    /// Deletes its oldest segments beyond `limit_bytes`.
    Radar {
        limit_bytes: u64,
    },
    Root,
}

/// A segment that this root holds, and whose radar waits for `SpoolMessage::Saved`.
struct Upload {
    /// Its ID can have changed since it recorded the segment.
    radar: NodeId,
    /// The other members that hold the segment.
    holders: BTreeSet<NodeId>,
    is_reported: bool,
    /// The `cycle_count` of the last offer.
    offer_cycle: u64,
}

/// Every method can block on the disk.
pub struct Spool {
    role: SpoolRole,
    store: Store,
    recorder: Recorder,
    senders: BTreeMap<NodeId, Sender>,
    fetcher: Fetcher,
    contact: SpoolContact,
    peers: Peers,
    verifier: Verifier,
    uploads: BTreeMap<SegmentId, Upload>,
    /// The newest segments whose alarms this process knows to be saved.
    reported_ids: BTreeSet<SegmentId>,
    relay: Relay,
    /// The `cycle_count` from which this root tries again to store the segments of radars.
    write_retry_cycle: u64,
    /// The `cycle_count` at which the wait of `TAKEOVER_CYCLES` began.
    takeover_start_cycle: u64,
    expiry: Expiry,
    /// On a radar with little free space: what its deletions have freed for further pictures.
    freed_bytes: u64,
    cycle_count: u64,
    lost_picture_count: u64,
    outbox: Vec<(Option<NodeId>, SpoolMessage)>,
}

impl Spool {
    pub fn open(node: NodeId, role: SpoolRole, files: Arc<dyn FileSystem>) -> io::Result<Self> {
        let store = Store::open(files)?;
        Ok(Self {
            role,
            recorder: Recorder::open(node, &store, role == SpoolRole::Root)?,
            peers: Peers::open(store.files.as_ref())?,
            expiry: Expiry::open(store.files.as_ref())?,
            store,
            senders: BTreeMap::new(),
            fetcher: Fetcher::default(),
            contact: SpoolContact::default(),
            verifier: Verifier::default(),
            uploads: BTreeMap::new(),
            reported_ids: BTreeSet::new(),
            relay: Relay::default(),
            write_retry_cycle: 0,
            takeover_start_cycle: 0,
            freed_bytes: 0,
            cycle_count: 0,
            lost_picture_count: 0,
            outbox: Vec::new(),
        })
    }

    /// Returns whether `begin_cycle` has no effect until the next picture.
    pub fn is_idle(&self) -> bool {
        self.role != SpoolRole::Root
            && self.recorder.is_idle()
            && self.store.get_ids().is_empty()
            && self.store.get_damaged_ids().is_empty()
    }

    pub fn get_status(&self) -> SpoolStatus {
        let SpoolContact { other_members, heard_roots, .. } = &self.contact;
        let heard_count = other_members.iter().filter(|node| heard_roots.contains(node)).count();
        SpoolStatus {
            segment_count: self.store.get_ids().len() as u64,
            byte_count: self.store.get_byte_count(),
            lost_picture_count: self.lost_picture_count,
            damaged_count: self.store.get_damaged_ids().len() as u64,
            is_incomplete: self.role == SpoolRole::Root
                && !(self.verifier.has_finished_pass && self.peers.is_complete()),
            awaited_roots: self.peers.list_awaited_nodes(),
            is_behind: self.peers.is_behind(),
            is_cut_off: heard_count < self.contact.count_majority_peers(),
        }
    }

    /// Of the annotations, which are copies of saved ones, it keeps only the corrections, because
    /// they tell which tracks were hidden. Omits the control state.
    pub fn record_picture(&mut self, picture: &Picture) {
        let (revision, corrections) =
            (picture.annotations.revision, picture.annotations.corrections.clone());
        let picture = Arc::new(Picture {
            annotations: Annotations { revision, corrections, ..Annotations::default() },
            ..picture.filter_tracks(|_| true)
        });
        if let Err(error) = self.append_picture(picture) {
            tracing::warn!(%error, "cannot keep a partial picture");
            self.lost_picture_count += 1;
        }
        while let SpoolRole::Radar { limit_bytes } = self.role
            && self.store.get_byte_count() > limit_bytes
        {
            self.drop_oldest_segment();
        }
    }

    /// With little free space a radar exchanges its oldest pictures for `picture`. A root does not,
    /// because its segments are confirmed.
    fn append_picture(&mut self, picture: Arc<Picture>) -> io::Result<()> {
        let mut record = self.recorder.prepare_record(&mut self.store, &picture)?;
        while let Err(error) = self.store.check_free_space() {
            if let Some(rest_bytes) = self.freed_bytes.checked_sub(record.len() as u64) {
                self.freed_bytes = rest_bytes;
                break;
            }
            let has_no_segment = self.store.get_ids().is_empty();
            if self.role == SpoolRole::Root || (has_no_segment && self.recorder.is_idle()) {
                return Err(error);
            }
            if has_no_segment {
                self.recorder.seal_segment(&mut self.store)?;
                record = self.recorder.prepare_record(&mut self.store, &picture)?;
            }
            self.freed_bytes += self.drop_oldest_segment();
        }
        self.recorder.append_record(&self.store, picture, &record)
    }

    /// Returns its length.
    fn drop_oldest_segment(&mut self) -> u64 {
        let Some(&id) = self.store.get_ids().first() else { return 0 };
        self.drop_segment(id);
        id.byte_count.into()
    }

    fn drop_segment(&mut self, id: SegmentId) {
        self.store.remove_segment(id);
        self.lost_picture_count += id.last_time.saturating_sub(id.first_time) + 1;
    }

    /// On a root: deletes the segments before the Unix second `time`.
    pub fn set_expiry_time(&mut self, time: u64) {
        self.expiry.delete_segments_before(&mut self.store, time);
    }

    /// A root fetches the segment `id` again if this fails.
    pub fn read_segment(&mut self, id: SegmentId) -> io::Result<Vec<u8>> {
        self.store.read_segment(id)
    }

    /// On a root: returns the segment that the recording node of `id` sealed just before it.
    pub fn find_previous_segment(&self, id: SegmentId) -> Option<SegmentId> {
        let earlier_ids = self.store.get_ids().range(..id).rev();
        let mut recent_ids =
            earlier_ids.take_while(|it| it.first_time + 2 * MAX_SEGMENT_S >= id.first_time);
        let previous = recent_ids.find(|it| it.node == id.node)?;
        (previous.last_time + u64::from(MAX_IDLE_CYCLES) >= id.first_time).then_some(*previous)
    }

    /// On a root: returns the newest segments that began before `id` and lasted until shortly before
    /// it, in which another root may have led the same partition. It omits those whose alarms are not
    /// known to be saved or pending, since a root of c7adeaa reports none.
    pub fn list_recent_segments(&self, id: SegmentId) -> Vec<SegmentId> {
        let earlier_ids = self.store.get_ids().range(..id).rev().copied();
        earlier_ids
            .take_while(|it| it.first_time + 2 * MAX_SEGMENT_S >= id.first_time)
            .filter(|it| {
                it.first_time < id.first_time && it.last_time + MAX_HANDOVER_S >= id.first_time
            })
            .filter(|it| {
                self.reported_ids.contains(it)
                    || self.uploads.contains_key(it)
                    || self.store.unreported_ids.get_values().contains(it)
            })
            .take(MAX_RECENT_COUNT)
            .collect()
    }

    /// On a root: returns the segments whose alarms it must have saved, in order. No radar deletes
    /// its segment before that.
    pub fn list_unreported_ids(&self) -> BTreeSet<SegmentId> {
        let uploaded_ids = self.uploads.iter().filter(|(_, it)| !it.is_reported).map(|(id, _)| id);
        let node = self.recorder.node;
        let rank = self.contact.other_members.iter().filter(|&&member| member < node).count();
        let is_takeover_due =
            self.cycle_count >= self.takeover_start_cycle + TAKEOVER_CYCLES * (1 + rank as u64);
        let marked_ids = self.store.unreported_ids.get_values().iter();
        uploaded_ids
            .chain(marked_ids.filter(|id| id.node == node || is_takeover_due))
            .copied()
            .filter(|id| self.store.get_ids().contains(id))
            .collect()
    }

    /// The alarms of the segment `id` are saved.
    pub fn finish_report(&mut self, id: SegmentId) {
        self.uploads.entry(id).and_modify(|upload| upload.is_reported = true);
        if self.mark_reported(id) {
            let nodes = self.peers.reconcilers.keys();
            self.outbox.extend(nodes.map(|&node| (Some(node), SpoolMessage::Saved(vec![id]))));
        }
        self.confirm_segments();
    }

    /// Returns whether `id` had the marker of an unreported segment.
    fn mark_reported(&mut self, id: SegmentId) -> bool {
        if self.reported_ids.len() >= MAX_REPORTED_COUNT {
            self.reported_ids.pop_first();
        }
        self.reported_ids.insert(id);
        self.store.unreported_ids.remove_value(self.store.files.as_ref(), id)
    }

    pub fn begin_cycle(&mut self, contact: SpoolContact) {
        self.cycle_count += 1;
        if let Err(error) = self.recorder.finish_cycle(&mut self.store) {
            tracing::warn!(%error, "cannot seal a segment of the spool");
        }
        self.contact = contact;
        self.senders.retain(|&node, sender| {
            sender.begin_cycle(get_budget_bytes(&self.contact, node));
            sender.idle_cycles <= SENDER_TIMEOUT_CYCLES
        });
        if self.role == SpoolRole::Root {
            return self.begin_root_cycle();
        }
        for id in self.store.get_damaged_ids().clone() {
            if self.store.read_segment(id).is_err_and(|it| it.kind() == io::ErrorKind::InvalidData)
            {
                self.drop_segment(id);
            }
        }
        let ids = Vec::from_iter(self.store.get_ids().iter().copied().take(OFFER_COUNT));
        if self.contact.is_global
            && self.cycle_count.is_multiple_of(OFFER_PERIOD_CYCLES)
            && !ids.is_empty()
        {
            self.outbox.push((None, SpoolMessage::Offer(ids)));
        }
    }

    fn begin_root_cycle(&mut self) {
        self.fetcher.begin_cycle();
        let can_store =
            self.cycle_count >= self.write_retry_cycle && self.store.check_free_space().is_ok();
        self.relay.begin_cycle(&self.contact, can_store);
        if !self.contact.is_global {
            self.takeover_start_cycle = self.cycle_count;
        }
        if self.cycle_count.is_multiple_of(CONFIRMATION_PERIOD_CYCLES) {
            self.uploads.retain(|_, upload| {
                upload.holders.clear();
                self.cycle_count <= upload.offer_cycle + UPLOAD_TIMEOUT_CYCLES
            });
            if let Some(time) = self.contact.saved_time.filter(|_| self.contact.is_global)
                && let Err(error) = self.expiry.record_receipts(&self.store, time)
            {
                tracing::warn!(%error, "cannot record the receipt of a segment");
            }
        }
        self.verifier.verify_segments(&mut self.store, self.cycle_count);
        self.handle_lost_segments();
        self.peers.begin_cycle(&self.contact);
        for node in Vec::from_iter(self.peers.reconcilers.keys().copied()) {
            self.send_query(node);
        }
    }

    fn handle_lost_segments(&mut self) {
        for id in std::mem::take(&mut self.store.lost_ids) {
            self.uploads.remove(&id);
            self.peers.restart_comparisons();
        }
    }

    fn send_query(&mut self, node: NodeId) {
        if self.fetcher.count_queued(node) + MAX_LISTED_COUNT <= MAX_QUEUED_COUNT {
            let is_heard = self.contact.heard_roots.contains(&node);
            let query = self.peers.reconcilers[&node].build_query(&self.store, is_heard);
            self.outbox.extend(query.map(|query| (Some(node), query)));
        }
    }

    pub fn handle_message(&mut self, origin: NodeId, bytes: &[u8]) {
        let Ok(message) = SpoolMessage::decode(bytes) else { return };
        match (message, self.role) {
            (SpoolMessage::Fetch { id, offset }, role) => {
                if role == SpoolRole::Root || self.senders.keys().all(|&node| node == origin) {
                    self.senders.entry(origin).or_default().handle_fetch(id, offset);
                }
            }
            (SpoolMessage::Saved(ids), SpoolRole::Radar { .. }) => {
                ids.into_iter().for_each(|id| self.store.remove_segment(id))
            }
            (message @ (SpoolMessage::Offer(_) | SpoolMessage::Chunk { .. }), SpoolRole::Root)
                if !self.peers.reconcilers.contains_key(&origin) =>
            {
                match self.relay.route_direct_message(origin) {
                    Some(member) => {
                        let message =
                            SpoolMessage::FromRadar { radar: origin, bytes: bytes.to_vec() };
                        self.outbox.push((Some(member), message));
                    }
                    None => self.handle_root_message(origin, message),
                }
            }
            (message, SpoolRole::Root) => self.handle_root_message(origin, message),
            (_, SpoolRole::Radar { .. }) => {}
        }
    }

    fn handle_root_message(&mut self, origin: NodeId, message: SpoolMessage) {
        let is_replica = self.peers.reconcilers.contains_key(&origin);
        match message {
            SpoolMessage::Offer(ids) => {
                let (expired_ids, ids) = ids.into_iter().partition(|id| self.expiry.is_expired(id));
                let held_ids = self.fetch_missing(origin, ids);
                if is_replica {
                    self.send_list(origin, SpoolMessage::Held, held_ids);
                } else {
                    self.send_list(origin, SpoolMessage::Saved, expired_ids);
                    self.request_confirmations(origin, held_ids);
                }
            }
            SpoolMessage::Held(ids) if self.contact.other_members.contains(&origin) => {
                for &id in &ids {
                    self.uploads.entry(id).and_modify(|upload| _ = upload.holders.insert(origin));
                }
                self.confirm_segments();
            }
            SpoolMessage::Chunk { id, offset, bytes, is_unreported } => {
                // The replay of a segment needs the preceding one.
                let first_id = self.store.unreported_ids.get_values().first();
                if is_unreported && first_id.is_none_or(|&first| id < first) {
                    self.takeover_start_cycle = self.cycle_count;
                }
                let Some(bytes) = self.fetcher.handle_chunk(origin, (id, offset), &bytes) else {
                    return;
                };
                match self.store.write_segment(id, &bytes, is_unreported) {
                    Err(error) => {
                        tracing::warn!(%error, "cannot store a segment of partial pictures");
                        self.write_retry_cycle = self.cycle_count + WRITE_RETRY_CYCLES;
                    }
                    Ok(()) if is_replica => self.send_list(origin, SpoolMessage::Held, vec![id]),
                    Ok(()) => self.request_confirmations(origin, vec![id]),
                }
            }
            SpoolMessage::Query { range, digest, must_seal } => {
                if must_seal && let Err(error) = self.recorder.seal_segment(&mut self.store) {
                    tracing::warn!(%error, "cannot seal a segment of the spool");
                }
                self.outbox.push((Some(origin), answer_query(&self.store, range, digest)))
            }
            SpoolMessage::Listing { range, mut ids, bounds } => {
                let reconciler = self.peers.reconcilers.get_mut(&origin);
                ids.retain(|id| !self.expiry.is_expired(id));
                if reconciler.is_some_and(|it| it.handle_listing(range, &ids, &bounds)) {
                    self.fetch_missing(origin, ids);
                    self.send_query(origin);
                }
            }
            SpoolMessage::Saved(ids) if is_replica => {
                for id in ids {
                    if self.mark_reported(id) {
                        self.takeover_start_cycle = self.cycle_count;
                    }
                }
            }
            SpoolMessage::FromRadar { radar, bytes }
                if is_replica && !self.peers.reconcilers.contains_key(&radar) =>
            {
                if let Ok(message @ (SpoolMessage::Offer(_) | SpoolMessage::Chunk { .. })) =
                    SpoolMessage::decode(&bytes)
                {
                    self.relay.set_gateway(radar, origin);
                    self.handle_root_message(radar, message);
                }
            }
            SpoolMessage::ToRadar { radar, bytes } if is_replica => {
                self.relay.record_answer(origin);
                self.outbox.extend(SpoolMessage::decode(&bytes).map(|it| (Some(radar), it)));
            }
            SpoolMessage::Held(_)
            | SpoolMessage::Saved(_)
            | SpoolMessage::Fetch { .. }
            | SpoolMessage::FromRadar { .. }
            | SpoolMessage::ToRadar { .. } => {}
        }
    }

    /// Returns those of `ids` that this root holds.
    fn fetch_missing(&mut self, node: NodeId, ids: Vec<SegmentId>) -> Vec<SegmentId> {
        let (held_ids, missing_ids) =
            ids.into_iter().partition(|id| self.store.get_ids().contains(id));
        self.fetcher.add_offer(node, self.peers.reconcilers.contains_key(&node), missing_ids);
        held_ids
    }

    fn request_confirmations(&mut self, radar: NodeId, ids: Vec<SegmentId>) {
        // Only a root in a majority knows the members.
        if self.contact.is_global {
            let offer_cycle = self.cycle_count;
            for &id in &ids {
                let upload = self.uploads.entry(id).or_insert_with(|| Upload {
                    radar,
                    holders: BTreeSet::new(),
                    is_reported: false,
                    offer_cycle,
                });
                (upload.radar, upload.offer_cycle) = (radar, offer_cycle);
            }
            for node in self.contact.other_members.clone() {
                self.send_list(node, SpoolMessage::Offer, ids.clone());
            }
            self.confirm_segments();
        }
    }

    fn confirm_segments(&mut self) {
        let contact = &self.contact;
        let saved = self.uploads.extract_if(.., |_, Upload { holders, is_reported, .. }| {
            let holder_count =
                contact.other_members.iter().filter(|it| holders.contains(it)).count();
            *is_reported && holder_count >= contact.count_majority_peers()
        });
        self.outbox.extend(saved.map(|(id, it)| (Some(it.radar), SpoolMessage::Saved(vec![id]))));
    }

    fn send_list(
        &mut self,
        node: NodeId,
        build: fn(Vec<SegmentId>) -> SpoolMessage,
        ids: Vec<SegmentId>,
    ) {
        self.outbox.extend((!ids.is_empty()).then(|| (Some(node), build(ids))));
    }

    /// Call it after each other method.
    pub fn take_packets(&mut self) -> Vec<SpoolPacket> {
        self.fetcher.start_transfers(&self.store);
        let chunks = self
            .senders
            .iter_mut()
            .filter_map(|(&node, sender)| Some((node, sender.take_chunk(&mut self.store)?)));
        let messages = chunks
            .chain(self.fetcher.outbox.drain(..))
            .map(|(node, message)| (Some(node), message));
        let packets = (messages.chain(self.outbox.drain(..)))
            .map(|(destination, message)| self.relay.wrap_message(destination, message))
            .map(|(destination, message)| SpoolPacket { destination, bytes: message.encode() })
            .collect();
        self.handle_lost_segments();
        self.peers.update_completeness(self.store.files.as_ref(), &self.contact, |id| {
            !self.store.get_ids().contains(id) && !self.expiry.is_expired(id)
        });
        packets
    }
}

fn get_budget_bytes(contact: &SpoolContact, node: NodeId) -> usize {
    let budget = contact.replica_budgets.iter().find(|&&(replica, _)| replica == node);
    budget.map_or(contact.radio_budget_bytes, |&(_, byte_count)| byte_count)
}
