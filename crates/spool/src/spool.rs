//! The spool of one node: its inputs, and the messages that follow from them.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::Arc,
};

use trackmesh_archive::FileSystem;
use trackmesh_types::{NodeId, Picture, SegmentId, SpoolContact, SpoolPacket, SpoolStatus};
use trackmesh_wire::messages::spool::SpoolMessage;

use crate::{
    fetcher::{Fetcher, MAX_QUEUED_COUNT},
    reconciler::{MAX_LISTED_COUNT, Reconciler, answer_query},
    recorder::Recorder,
    sender::Sender,
    store::Store,
};

/// A radar offers this many of its oldest segments, this often.
const OFFER_COUNT: usize = 16;
const OFFER_PERIOD_CYCLES: u64 = 5;
/// A root that has not fetched for this long is forgotten. Until then a radar serves no other.
const SENDER_TIMEOUT_CYCLES: u32 = 5;
/// A root forgets which other roots hold a segment this often, since a disk can be lost.
const CONFIRMATION_PERIOD_CYCLES: u64 = 10;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum SpoolRole {
    /// Deletes its oldest segments beyond `limit_bytes`.
    Radar {
        limit_bytes: u64,
    },
    Root,
}

/// Every method can block on the disk.
pub struct Spool {
    role: SpoolRole,
    store: Store,
    recorder: Recorder,
    senders: BTreeMap<NodeId, Sender>,
    fetcher: Fetcher,
    contact: SpoolContact,
    /// By the ID of each other member of the tier.
    reconcilers: BTreeMap<NodeId, Reconciler>,
    /// The other roots that hold each segment whose radar waits for a majority.
    confirmations: BTreeMap<SegmentId, BTreeSet<NodeId>>,
    expiry_time: u64,
    cycle_count: u64,
    lost_picture_count: u64,
    outbox: Vec<(Option<NodeId>, SpoolMessage)>,
}

impl Spool {
    pub fn open(node: NodeId, role: SpoolRole, files: Arc<dyn FileSystem>) -> io::Result<Self> {
        let store = Store::open(files)?;
        Ok(Self {
            role,
            recorder: Recorder::open(node, &store)?,
            store,
            senders: BTreeMap::new(),
            fetcher: Fetcher::default(),
            contact: SpoolContact::default(),
            reconcilers: BTreeMap::new(),
            confirmations: BTreeMap::new(),
            expiry_time: 0,
            cycle_count: 0,
            lost_picture_count: 0,
            outbox: Vec::new(),
        })
    }

    /// Returns whether `begin_cycle` has no effect until the next picture.
    pub fn is_idle(&self) -> bool {
        self.role != SpoolRole::Root && self.recorder.is_idle() && self.store.get_ids().is_empty()
    }

    pub fn get_status(&self) -> SpoolStatus {
        SpoolStatus {
            segment_count: self.store.get_ids().len() as u64,
            byte_count: self.store.get_byte_count(),
            lost_picture_count: self.lost_picture_count,
        }
    }

    /// Omits the annotations, which in a partition are copies of saved ones, and the control state.
    pub fn record_picture(&mut self, picture: &Picture) {
        let picture = Arc::new(Picture {
            annotations: Default::default(),
            ..picture.filter_tracks(|_| true)
        });
        if let Err(error) = self.recorder.record_picture(&mut self.store, picture) {
            tracing::warn!(%error, "cannot keep a partial picture");
            self.lost_picture_count += 1;
        }
        while let SpoolRole::Radar { limit_bytes } = self.role
            && self.store.get_byte_count() > limit_bytes
            && let Some(&oldest) = self.store.get_ids().first()
        {
            self.store.remove_segment(oldest);
            self.lost_picture_count += oldest.last_time - oldest.first_time + 1;
        }
    }

    /// On a root: deletes the segments before the Unix second `time`, unless their time is unconfirmed.
    pub fn set_expiry_time(&mut self, time: u64) {
        self.expiry_time = time;
        let old_ids = self.store.get_ids().iter().copied().take_while(|id| id.first_time < time);
        for id in Vec::from_iter(old_ids.filter(|id| self.is_expired(id))) {
            self.store.remove_segment(id);
        }
    }

    fn is_expired(&self, id: &SegmentId) -> bool {
        id.is_time_confirmed && id.last_time < self.expiry_time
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
        if self.cycle_count.is_multiple_of(CONFIRMATION_PERIOD_CYCLES) {
            self.confirmations.clear();
        }
        let mut previous = std::mem::take(&mut self.reconcilers);
        for (node, _) in self.contact.replica_budgets.clone() {
            let mut reconciler = previous.remove(&node).unwrap_or_default();
            reconciler.begin_cycle();
            self.reconcilers.insert(node, reconciler);
            self.send_query(node);
        }
    }

    fn send_query(&mut self, node: NodeId) {
        if self.fetcher.count_queued(node) + MAX_LISTED_COUNT <= MAX_QUEUED_COUNT {
            let query = self.reconcilers[&node].build_query(&self.store);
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
            (message, SpoolRole::Root) => self.handle_root_message(origin, message),
            (_, SpoolRole::Radar { .. }) => {}
        }
    }

    fn handle_root_message(&mut self, origin: NodeId, message: SpoolMessage) {
        let is_replica = self.reconcilers.contains_key(&origin);
        match message {
            SpoolMessage::Offer(ids) => {
                let (expired_ids, ids) = ids.into_iter().partition(|id| self.is_expired(id));
                let held_ids = self.fetch_missing(origin, ids);
                if is_replica {
                    self.send_list(origin, SpoolMessage::Held, held_ids);
                } else {
                    self.send_list(origin, SpoolMessage::Saved, expired_ids);
                    self.request_confirmations(held_ids);
                }
            }
            SpoolMessage::Held(ids) if is_replica => {
                for &id in &ids {
                    self.confirmations.entry(id).and_modify(|nodes| _ = nodes.insert(origin));
                }
                self.confirm_segments();
            }
            SpoolMessage::Chunk { id, offset, bytes } => {
                let Some(bytes) = self.fetcher.handle_chunk(origin, (id, offset), &bytes) else {
                    return;
                };
                match self.store.write_segment(id, &bytes) {
                    Err(error) => {
                        tracing::warn!(%error, "cannot store a segment of partial pictures")
                    }
                    Ok(()) if is_replica => self.send_list(origin, SpoolMessage::Held, vec![id]),
                    Ok(()) => self.request_confirmations(vec![id]),
                }
            }
            SpoolMessage::Query { range, digest } => {
                self.outbox.push((Some(origin), answer_query(&self.store, range, digest)))
            }
            SpoolMessage::Listing { range, mut ids, bounds } => {
                let reconciler = self.reconcilers.get_mut(&origin);
                if reconciler.is_some_and(|reconciler| reconciler.handle_listing(range, &bounds)) {
                    ids.retain(|id| !self.is_expired(id));
                    self.fetch_missing(origin, ids);
                    self.send_query(origin);
                }
            }
            SpoolMessage::Held(_) | SpoolMessage::Saved(_) | SpoolMessage::Fetch { .. } => {}
        }
    }

    /// Returns those of `ids` that this root holds.
    fn fetch_missing(&mut self, node: NodeId, ids: Vec<SegmentId>) -> Vec<SegmentId> {
        let (held_ids, missing_ids) =
            ids.into_iter().partition(|id| self.store.get_ids().contains(id));
        self.fetcher.add_offer(node, self.reconcilers.contains_key(&node), missing_ids);
        held_ids
    }

    fn request_confirmations(&mut self, ids: Vec<SegmentId>) {
        // Only a root in a majority knows the members.
        if self.contact.is_global {
            ids.iter().for_each(|&id| _ = self.confirmations.entry(id).or_default());
            for (node, _) in self.contact.replica_budgets.clone() {
                self.send_list(node, SpoolMessage::Offer, ids.clone());
            }
            self.confirm_segments();
        }
    }

    fn confirm_segments(&mut self) {
        let required_count = self.reconcilers.len().div_ceil(2);
        let saved = self.confirmations.extract_if(.., |_, nodes| nodes.len() >= required_count);
        self.outbox.extend(saved.map(|(id, _)| (Some(id.node), SpoolMessage::Saved(vec![id]))));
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
        (messages.chain(self.outbox.drain(..)))
            .map(|(destination, message)| SpoolPacket { destination, bytes: message.encode() })
            .collect()
    }
}

fn get_budget_bytes(contact: &SpoolContact, node: NodeId) -> usize {
    let budget = contact.replica_budgets.iter().find(|&&(replica, _)| replica == node);
    budget.map_or(contact.radio_budget_bytes, |&(_, byte_count)| byte_count)
}
